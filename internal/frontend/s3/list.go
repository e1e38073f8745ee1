package s3

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"strconv"
	"strings"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

const (
	maxKeysPerPage     = 1000
	storageClass       = "STANDARD"
	storageClassHeader = "X-Amz-Storage-Class"
	ownerElement       = "<Owner><ID>" + ownerName + "</ID><DisplayName>" + ownerName + "</DisplayName></Owner>"
)

type prefixElement struct{ Prefix string }

// listingElements are the elements that every kind of listing returns.
type listingElements struct {
	Prefix         string
	Delimiter      string `xml:",omitempty"`
	EncodingType   string `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []prefixElement
}

// parseListing authorizes the prefix of a listing in an existing bucket.
func (r *request) parseListing() (listingElements, error) {
	elements := listingElements{
		Prefix: r.encodeKey(r.getKeyParameter("prefix")), Delimiter: r.encodeKey(r.getKeyParameter("delimiter")), EncodingType: r.query.Get("encoding-type"),
	}
	if elements.EncodingType != "" && elements.EncodingType != "url" {
		return elements, newError(codeInvalidArgument, "encoding-type is %q, expected \"url\"", elements.EncodingType)
	}
	return elements, r.authorize(r.getBucketKey()+r.getKeyParameter("prefix"), false)
}

// encodeKey takes a stored key and applies encoding-type, without which XML cannot carry every key.
func (r *request) encodeKey(key string) string {
	key = escapeKey(key)
	if r.query.Get("encoding-type") == "url" {
		return escapePath(key)
	}
	// encoding/xml would write U+FFFD, which names another key and moves the next page.
	if strings.ContainsFunc(key, isForbiddenInXML) {
		r.encodingErr = newError(codeInvalidArgument, "XML cannot carry the key %q; list with encoding-type=url (rclone: --s3-list-url-encode=true)", key)
	}
	return key
}

// echoKey returns the S3 form of a stored key that the request has named, or "" if XML cannot carry it.
func echoKey(key string) string {
	if key = escapeKey(key); !strings.ContainsFunc(key, isForbiddenInXML) {
		return key
	}
	return ""
}

func isForbiddenInXML(character rune) bool {
	return character < ' ' && !strings.ContainsRune("\t\n\r", character) || character == 0xFFFE || character == 0xFFFF
}

// objectPage is one page of a bucket's objects.
type objectPage struct {
	Name    string
	MaxKeys int
	listingElements
	// Objects holds encoded elements, because encoding/xml takes 7 µs for each.
	Objects     []byte `xml:",innerxml"`
	objectCount int
	// nextMarker is the last key or common prefix of a truncated page, unencoded.
	nextMarker string
}

// readObjectPage encodes each object as elementName, ending with constantElements.
func (r *request) readObjectPage(marker, elementName, constantElements string) (page objectPage, err error) {
	page.Name = echoKey(r.bucket)
	page.listingElements, err = r.parseListing()
	if err != nil {
		return page, err
	}
	page.MaxKeys, err = r.parseCount("max-keys", maxKeysPerPage, maxKeysPerPage)
	if err != nil {
		return page, err
	}
	bucketKey := r.getBucketKey()
	entries, isTruncated, err := r.listVisibleEntries(clientcore.ListRequest{
		Prefix: bucketKey + r.getKeyParameter("prefix"), After: bucketKey + marker, Delimiter: r.getKeyParameter("delimiter"), Limit: page.MaxKeys,
	}, r.selectListedEntries)
	if err == nil && len(entries) == 0 {
		err = r.checkBucketExists(r.bucket)
	}
	const typicalElementSize = 256
	objects := bytes.NewBuffer(make([]byte, 0, len(entries)*typicalElementSize))
	for index := range entries {
		entry := &entries[index]
		key := entry.Key[len(bucketKey):]
		if isTruncated {
			page.nextMarker = key
		}
		if entry.IsPrefix {
			page.CommonPrefixes = append(page.CommonPrefixes, prefixElement{r.encodeKey(key)})
			continue
		}
		page.objectCount++
		writeObjectElement(objects, elementName, r.encodeKey(key), &entry.Info, constantElements)
	}
	page.IsTruncated, page.Objects = isTruncated, objects.Bytes()
	return page, err
}

// selectListedEntries is selectObjectsAndPrefixes without the extended attributes that a
// listing does not return, which can take 64 times listEntryCost.
func (r *request) selectListedEntries(page *clientcore.ListPage) ([]clientcore.ListEntry, error) {
	entries, err := r.selectObjectsAndPrefixes(page)
	for index := range entries {
		entries[index].Extended = s3record.SelectListedAttributes(entries[index].Extended)
	}
	return entries, err
}

func writeObjectElement(buffer *bytes.Buffer, name, key string, info *clientcore.Info, constantElements string) {
	writeAll := func(texts ...string) {
		for _, text := range texts {
			buffer.WriteString(text)
		}
	}
	// A bytes.Buffer never fails. Any writer can set the attribute that holds the ETag.
	writeAll("<", name, "><Key>")
	_ = xml.EscapeText(buffer, []byte(key))
	writeAll("</Key><ETag>")
	record := s3record.GetRecord(info)
	_ = xml.EscapeText(buffer, []byte(quoteETag(record.ETag)))
	writeAll("</ETag>")
	if record.Checksum.Value != "" {
		writeAll("<ChecksumAlgorithm>")
		_ = xml.EscapeText(buffer, []byte(record.Checksum.AlgorithmName))
		writeAll("</ChecksumAlgorithm><ChecksumType>", record.Checksum.GetType(), "</ChecksumType>")
	}
	writeAll("<LastModified>", formatXMLTime(getLastModified(info)), "</LastModified><Size>", strconv.FormatInt(info.Size, 10),
		"</Size><StorageClass>", storageClass, "</StorageClass>", constantElements, "</", name, ">")
}

func (r *request) listObjects() error {
	page, err := r.readObjectPage(r.getKeyParameter("marker"), "Contents", ownerElement)
	if err != nil {
		return err
	}
	// Amazon S3 does not encode this element in version 1, and SDKs do not decode it.
	page.Prefix = cmp.Or(echoKey(r.getKeyParameter("prefix")), page.Prefix)
	return r.writeResult("ListBucketResult", struct {
		objectPage
		Marker     string
		NextMarker string `xml:",omitempty"`
	}{page, r.encodeKey(r.getKeyParameter("marker")), r.encodeKey(page.nextMarker)})
}

func (r *request) listObjectsV2() error {
	marker, token := r.getKeyParameter("start-after"), r.query.Get("continuation-token")
	if token != "" {
		decoded, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return newError(codeInvalidArgument, "continuation-token %q is not from a listing", token)
		}
		marker = string(decoded)
	}
	constantElements := ""
	if strings.EqualFold(r.query.Get("fetch-owner"), "true") {
		constantElements = ownerElement
	}
	page, err := r.readObjectPage(marker, "Contents", constantElements)
	if err != nil {
		return err
	}
	return r.writeResult("ListBucketResult", struct {
		objectPage
		KeyCount              int
		ContinuationToken     []string
		NextContinuationToken string `xml:",omitempty"`
		StartAfter            string `xml:",omitempty"`
	}{
		page, page.objectCount + len(page.CommonPrefixes), r.query["continuation-token"],
		base64.RawURLEncoding.EncodeToString([]byte(page.nextMarker)), r.encodeKey(r.getKeyParameter("start-after")),
	})
}

// listObjectVersions reports each object as its only version, "null".
func (r *request) listObjectVersions() error {
	page, err := r.readObjectPage(r.getKeyParameter("key-marker"), "Version", "<VersionId>null</VersionId><IsLatest>true</IsLatest>"+ownerElement)
	if err != nil {
		return err
	}
	result := struct {
		objectPage
		KeyMarker           string
		VersionIDMarker     string `xml:"VersionIdMarker"`
		NextKeyMarker       string `xml:",omitempty"`
		NextVersionIDMarker string `xml:"NextVersionIdMarker,omitempty"`
	}{objectPage: page, KeyMarker: r.encodeKey(r.getKeyParameter("key-marker")), NextKeyMarker: r.encodeKey(page.nextMarker)}
	result.VersionIDMarker = r.query.Get("version-id-marker")
	if page.IsTruncated {
		result.NextVersionIDMarker = "null"
	}
	return r.writeResult("ListVersionsResult", result)
}
