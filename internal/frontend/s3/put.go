package s3

import (
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

const (
	// maxKeyLength applies to keys that S3 creates. It can read longer ones.
	maxKeyLength     = 1024
	copySourceHeader = "X-Amz-Copy-Source"
)

// parseNewObject validates the key of a new object and returns its metadata and tags.
func (r *request) parseNewObject() ([]clientcore.ExtendedAttribute, error) {
	switch {
	case len(r.key) > maxKeyLength:
		return nil, newError(codeKeyTooLong, "the key has %d bytes, limit %d", len(r.key), maxKeyLength)
	case !strings.HasSuffix(r.URL.Path, escapeKey(r.key)):
		return nil, newError(codeInvalidURI, "key %q is not UTF-8, or escapes bytes that are", r.key)
	}
	metadata, err := parseMetadata(r.Header)
	tags, tagsErr := r.parseTaggingHeader()
	return replaceTags(metadata, tags), cmp.Or(err, tagsErr)
}

func (r *request) putObject() error {
	metadata, err := r.parseNewObject()
	switch {
	case err != nil:
		return err
	case r.Header[copySourceHeader] != nil:
		if err := r.applyOnce(func() error { return r.copyObject(metadata) }); err != nil {
			return err
		}
		return r.writeCopyResult("CopyObjectResult")
	}
	record, err := r.storeBody(metadata)
	if err != nil {
		return err
	}
	return r.writeStoredContentHeaders(&record)
}

// storeBody commits the body as the request's object.
func (r *request) storeBody(metadata []clientcore.ExtendedAttribute) (s3record.Record, error) {
	value, record, err := r.receiveContent("", func() error {
		_, err := r.checkWritePreconditions()
		if err == nil {
			err = r.checkBucketExists(r.bucket)
		}
		return r.resolveRefusal(err)
	})
	if err != nil {
		return record, err
	}
	return record, r.applyOnce(func() error {
		return r.commitObject(newPutTransaction(r.getStoreKey(), value, clientcore.Attributes{Extended: metadata}, record), record)
	})
}

// writeStoredContentHeaders answers an upload of record, which this attempt or an earlier one has stored.
func (r *request) writeStoredContentHeaders(record *s3record.Record) error {
	if r.receipt.ETag != record.ETag {
		return newError(codeInvalidRequest, "a request with the same amz-sdk-invocation-id has stored other content")
	}
	r.writeContentHeaders(record)
	return nil
}

func (r *request) writeContentHeaders(record *s3record.Record) {
	r.setETag(record.ETag)
	setChecksumHeaders(r.writer.Header(), record.Checksum)
	r.writeHeader(http.StatusOK)
}

// readCopySource returns the description of the object that x-amz-copy-source
// names, if the access key covers it and its preconditions hold.
func (r *request) readCopySource() (source clientcore.Object, err error) {
	escapedPath, versionID, _ := strings.Cut(r.Header.Get(copySourceHeader), "?versionId=")
	if err := cmp.Or(validateVersionID(versionID), validateCopyPreconditions(r.Header)); err != nil {
		return source, err
	}
	// As at Amazon, a plus sign is a space.
	path, unescapeErr := url.QueryUnescape(escapedPath)
	bucket, key, err := splitPath(strings.TrimPrefix(path, "/"))
	if unescapeErr != nil || err != nil || key == "" {
		return source, newError(codeInvalidArgument, "x-amz-copy-source is %q, expected BUCKET/KEY", escapedPath)
	}
	if err := r.authorize(bucket+"/"+key, false); err != nil {
		return source, err
	}
	source, err = r.readObject(bucket, key, clientcore.ReadRequest{})
	if err != nil {
		return source, err
	}
	return source, checkReadPreconditions(r.Header, copySourceHeader+"-", &source.Info, s3record.GetRecord(&source.Info).ETag, codePreconditionFailed)
}

// copyObject shares the source's blocks, and reads them only for a checksum that it lacks.
func (r *request) copyObject(metadata []clientcore.ExtendedAttribute) error {
	source, err := r.readCopySource()
	if err != nil {
		return err
	}
	algorithmName := r.Header.Get(checksumAlgorithmHeader)
	switch directive := r.Header.Get("X-Amz-Metadata-Directive"); {
	case directive == "REPLACE":
	case directive != "" && directive != "COPY":
		return newError(codeInvalidArgument, "x-amz-metadata-directive is %q, expected COPY or REPLACE", directive)
	case source.Key == r.getStoreKey() && algorithmName == "" && r.Header.Get(storageClassHeader) == "" && r.Header.Get(taggingDirectiveHeader) != "REPLACE":
		return newError(codeInvalidRequest, "copying an object onto itself needs x-amz-metadata-directive: REPLACE")
	default:
		current, err := r.readCurrentAttributes(&source)
		if err != nil {
			return err
		}
		metadata = selectMetadata(addContentType(current, &source))
	}
	metadata, err = r.selectCopyTags(metadata, &source.Info)
	if err != nil {
		return err
	}
	record := s3record.GetRecord(&source.Info)
	record.UploadID = ""
	if algorithmName != "" {
		digested, err := r.digestCopySource(&source, 0, source.Size, algorithmName, false)
		if err != nil {
			return err
		}
		record.Checksum = digested.Checksum
	} else if digests, found := source.GetExtended(partDigestsAttributeName); found && record.Checksum.Value != "" {
		metadata = append(slices.Clip(metadata), clientcore.ExtendedAttribute{Name: partDigestsAttributeName, Value: digests})
	}
	access, err := r.getPrivateAccess(&source)
	if err != nil {
		return err
	}
	attributes, conditions, err := r.planCopyAccess(access)
	if err != nil {
		return err
	}
	if source.Key == r.getStoreKey() && !source.PassesOnAccess() {
		// A change of metadata keeps a symbolic link.
		attributes = getAccess(&source.Info)
	}
	attributes.Extended = metadata
	transaction := newPutTransaction(r.getStoreKey(), clientcore.CopyOf(source.Key, source.Info), attributes, record)
	transaction.Conditions = append([]clientcore.Condition{clientcore.IfVersion(source.Key, source.Version)}, conditions...)
	return r.commitObject(transaction, record)
}

// digestCopySource returns the checksum of a range of source unless algorithmName is empty, and
// its MD5 as the ETag if needsMD5. It reads the bytes only for a digest that source lacks.
func (r *request) digestCopySource(source *clientcore.Object, offset, length int64, algorithmName string, needsMD5 bool) (record s3record.Record, _ error) {
	stored, isWhole := s3record.GetRecord(&source.Info), length == source.Size
	var md5Hash, checksumHash hash.Hash
	var hashes []io.Writer
	if isWhole && !strings.Contains(stored.ETag, "-") {
		record.ETag = stored.ETag
	} else if needsMD5 {
		md5Hash = md5.New()
		hashes = append(hashes, md5Hash)
	}
	if algorithmName != "" {
		algorithm, err := findChecksumAlgorithm(algorithmName)
		if err != nil {
			return record, err
		}
		record.Checksum = s3record.Checksum{AlgorithmName: algorithm.name, Value: stored.Checksum.Value}
		if !isWhole || record.Checksum != stored.Checksum || stored.Checksum.GetType() != s3record.ChecksumTypeFullObject {
			checksumHash = algorithm.newHash()
			hashes = append(hashes, checksumHash)
		}
	}
	if len(hashes) == 0 {
		return record, nil
	}
	err := r.readCopyRange(io.MultiWriter(hashes...), source, offset, length)
	if md5Hash != nil {
		record.ETag = hex.EncodeToString(md5Hash.Sum(nil))
	}
	if checksumHash != nil {
		record.Checksum.Value = base64.StdEncoding.EncodeToString(checksumHash.Sum(nil))
	}
	return record, err
}

func (r *request) readCopyRange(writer io.Writer, source *clientcore.Object, offset, length int64) error {
	defer r.excludeFromAge(time.Now())
	pinned, err := r.store.Read(r.Context(), clientcore.ReadRequest{Key: source.Key, Pin: true})
	if err != nil {
		return err
	}
	if pinned.Version != source.Version {
		return &clientcore.ConflictError{Key: source.Key}
	}
	return r.streamRange(writer, &pinned, offset, length)
}

// writeCopyResult answers a copy from r.receipt.
func (r *request) writeCopyResult(name string) error {
	result := struct {
		ETag, LastModified string
		Checksum           *xmlElement
		ChecksumType       string `xml:",omitempty"`
	}{ETag: quoteETag(r.receipt.ETag), LastModified: formatXMLTime(r.receipt.ChangeTime), Checksum: newChecksumElement(r.receipt.Checksum)}
	if r.operationName == "CopyObject" {
		result.ChecksumType, result.LastModified = r.receipt.Checksum.GetType(), formatXMLTime(r.getCopyTime())
	}
	return r.writeResult(name, result)
}
