package s3

import (
	"net/http"
	"net/url"
	"strings"
	"unicode/utf8"

	"tierstore.example/tierstore/client"
)

const (
	// maxKeyLength applies to keys that S3 creates. It can read longer ones.
	maxKeyLength     = 1024
	copySourceHeader = "X-Amz-Copy-Source"
)

// parseNewObject validates the key of a new object and returns its metadata.
func (r *request) parseNewObject() ([]client.ExtendedAttribute, error) {
	switch {
	case len(r.key) > maxKeyLength:
		return nil, newError(codeKeyTooLong, "the key has %d bytes, limit %d", len(r.key), maxKeyLength)
	case !utf8.ValidString(r.key):
		return nil, newError(codeInvalidURI, "key %q is not UTF-8", r.key)
	}
	return parseMetadata(r.Header)
}

func (r *request) putObject() error {
	metadata, err := r.parseNewObject()
	switch {
	case err != nil:
		return err
	case r.query.Has("partNumber"):
		return newError(codeInvalidArgument, "the request has partNumber without uploadId")
	case r.Header[copySourceHeader] != nil:
		r.operationName = "CopyObject"
		return retryOnConflict(func() error { return r.copyObject(metadata) })
	}
	value, record, err := r.receiveContent("", func() error {
		if _, err := r.checkWritePreconditions(); err != nil {
			return err
		}
		return r.checkBucketExists(r.bucket)
	})
	if err != nil {
		return err
	}
	if err := retryOnConflict(func() error { return r.commitObject(newPutTransaction(r.getStoreKey(), value, metadata, record)) }); err != nil {
		return err
	}
	r.writeContentHeaders(&record)
	return nil
}

func (r *request) writeContentHeaders(record *contentRecord) {
	r.setETag(record.etag)
	record.checksum.setHeaders(r.writer.Header())
	r.writeHeader(http.StatusOK)
}

// readCopySource returns the description of the object that x-amz-copy-source
// names, if the access key covers it and its preconditions hold.
func (r *request) readCopySource() (source client.Object, err error) {
	escapedPath, versionID, _ := strings.Cut(r.Header.Get(copySourceHeader), "?versionId=")
	if err := validateVersionID(versionID); err != nil {
		return source, err
	}
	path, unescapeErr := url.PathUnescape(escapedPath)
	bucket, key, err := splitPath(strings.TrimPrefix(path, "/"))
	if unescapeErr != nil || err != nil || key == "" {
		return source, newError(codeInvalidArgument, "x-amz-copy-source is %q, expected BUCKET/KEY", escapedPath)
	}
	if err := r.authorize(bucket+"/"+key, false); err != nil {
		return source, err
	}
	if source, err = r.readObject(bucket, key, client.ReadRequest{}); err != nil {
		return source, err
	}
	return source, checkReadPreconditions(r.Header, copySourceHeader+"-", &source.Info, getContentRecord(&source.Info).etag, codePreconditionFailed)
}

// copyObject shares the source's blocks, so its cost does not depend on the size.
func (r *request) copyObject(metadata []client.ExtendedAttribute) error {
	source, err := r.readCopySource()
	if err != nil {
		return err
	}
	switch directive := r.Header.Get("X-Amz-Metadata-Directive"); {
	case directive == "REPLACE":
	case directive != "" && directive != "COPY":
		return newError(codeInvalidArgument, "x-amz-metadata-directive is %q, expected COPY or REPLACE", directive)
	case source.Key == r.getStoreKey():
		return newError(codeInvalidRequest, "copying an object onto itself needs x-amz-metadata-directive: REPLACE")
	default:
		metadata = getMetadata(&source.Info)
	}
	record := getContentRecord(&source.Info)
	record.uploadID = ""
	transaction := newPutTransaction(r.getStoreKey(), client.CopyOf(source.Key, source.Info), metadata, record)
	transaction.Conditions = []client.Condition{client.IfVersion(source.Key, source.Version)}
	if err := r.commitObject(transaction); err != nil {
		return err
	}
	return r.writeCopyResult("CopyObjectResult", &record, transaction.WallTime)
}

func (r *request) writeCopyResult(name string, record *contentRecord, modifyTime int64) error {
	return r.writeResult(name, struct {
		ETag, LastModified string
		Checksum           *checksumElement
	}{quoteETag(record.etag), formatXMLTime(modifyTime), record.checksum.getElement()})
}
