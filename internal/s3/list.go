package s3

import (
	"encoding/base64"

	"tierstore.example/tierstore/client"
)

const (
	maxKeysPerPage = 1000
	storageClass   = "STANDARD"
)

type objectElement struct {
	Key                string
	VersionID          string `xml:"VersionId,omitempty"`
	IsLatest           bool   `xml:",omitempty"`
	LastModified, ETag string
	Size               int64
	Owner              *owner
	StorageClass       string
}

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
		Prefix: r.encodeKey(r.query.Get("prefix")), Delimiter: r.encodeKey(r.query.Get("delimiter")), EncodingType: r.query.Get("encoding-type"),
	}
	if elements.EncodingType != "" && elements.EncodingType != "url" {
		return elements, newError(codeInvalidArgument, "encoding-type is %q, expected \"url\"", elements.EncodingType)
	}
	return elements, r.authorize(r.getBucketKey()+r.query.Get("prefix"), false)
}

// encodeKey applies encoding-type, without which XML cannot carry every key.
func (r *request) encodeKey(key string) string {
	if r.query.Get("encoding-type") == "url" {
		return escapePath(key)
	}
	return key
}

// objectPage is one page of a bucket's objects.
type objectPage struct {
	Name    string
	MaxKeys int
	listingElements
	objects []objectElement
	// nextMarker is the last key or common prefix of a truncated page, unencoded.
	nextMarker string
}

func (r *request) readObjectPage(marker string, objectOwner *owner) (page objectPage, err error) {
	page.Name = r.bucket
	if page.listingElements, err = r.parseListing(); err != nil {
		return page, err
	}
	if page.MaxKeys, err = r.parseCount("max-keys", maxKeysPerPage, maxKeysPerPage); err != nil {
		return page, err
	}
	bucketKey := r.getBucketKey()
	entries, isTruncated, err := r.listVisibleEntries(client.ListRequest{
		Prefix: bucketKey + r.query.Get("prefix"), After: bucketKey + marker, Delimiter: r.query.Get("delimiter"), Limit: page.MaxKeys,
	}, func(entry *client.ListEntry) bool {
		return entry.IsPrefix || !isImplicitDirectory(entry.Key, &entry.Info)
	})
	if err == nil && len(entries) == 0 {
		err = r.checkBucketExists(r.bucket)
	}
	page.IsTruncated, page.objects = isTruncated, make([]objectElement, 0, len(entries))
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
		page.objects = append(page.objects, objectElement{
			Key: r.encodeKey(key), LastModified: formatXMLTime(entry.ModifyTime), ETag: quoteETag(getContentRecord(&entry.Info).etag),
			Size: entry.Size, Owner: objectOwner, StorageClass: storageClass,
		})
	}
	return page, err
}

func (r *request) listObjects() error {
	page, err := r.readObjectPage(r.query.Get("marker"), clusterOwner)
	if err != nil {
		return err
	}
	// Amazon S3 does not encode this element in version 1, and SDKs do not decode it.
	page.Prefix = r.query.Get("prefix")
	return r.writeResult("ListBucketResult", struct {
		objectPage
		Marker     string
		NextMarker string `xml:",omitempty"`
		Contents   []objectElement
	}{page, r.encodeKey(r.query.Get("marker")), r.encodeKey(page.nextMarker), page.objects})
}

func (r *request) listObjectsV2() error {
	marker, token := r.query.Get("start-after"), r.query.Get("continuation-token")
	if token != "" {
		decoded, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return newError(codeInvalidArgument, "continuation-token %q is not from a listing", token)
		}
		marker = string(decoded)
	}
	var objectOwner *owner
	if r.query.Get("fetch-owner") == "true" {
		objectOwner = clusterOwner
	}
	page, err := r.readObjectPage(marker, objectOwner)
	if err != nil {
		return err
	}
	return r.writeResult("ListBucketResult", struct {
		objectPage
		KeyCount              int
		ContinuationToken     []string
		NextContinuationToken string `xml:",omitempty"`
		StartAfter            string `xml:",omitempty"`
		Contents              []objectElement
	}{
		page, len(page.objects) + len(page.CommonPrefixes), r.query["continuation-token"],
		base64.RawURLEncoding.EncodeToString([]byte(page.nextMarker)), r.encodeKey(r.query.Get("start-after")), page.objects,
	})
}

// listObjectVersions reports each object as its only version, "null".
func (r *request) listObjectVersions() error {
	page, err := r.readObjectPage(r.query.Get("key-marker"), clusterOwner)
	if err != nil {
		return err
	}
	for index := range page.objects {
		page.objects[index].VersionID, page.objects[index].IsLatest = "null", true
	}
	result := struct {
		objectPage
		KeyMarker           string
		NextKeyMarker       string `xml:",omitempty"`
		NextVersionIDMarker string `xml:"NextVersionIdMarker,omitempty"`
		Version             []objectElement
	}{objectPage: page, KeyMarker: r.encodeKey(r.query.Get("key-marker")), NextKeyMarker: r.encodeKey(page.nextMarker), Version: page.objects}
	if page.IsTruncated {
		result.NextVersionIDMarker = "null"
	}
	return r.writeResult("ListVersionsResult", result)
}
