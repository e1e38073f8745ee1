package s3

import (
	"encoding/base64"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// maxKeyLength applies to keys that S3 creates. It can read longer ones.
	maxKeyLength     = 1024
	copySourceHeader = "X-Amz-Copy-Source"
)

// parseNewObject validates the key of a new object and returns its metadata.
func (r *request) parseNewObject() ([]clientcore.ExtendedAttribute, error) {
	switch {
	case len(r.key) > maxKeyLength:
		return nil, newError(codeKeyTooLong, "the key has %d bytes, limit %d", len(r.key), maxKeyLength)
	case !strings.HasSuffix(r.URL.Path, escapeKey(r.key)):
		return nil, newError(codeInvalidURI, "key %q is not UTF-8, or escapes bytes that are", r.key)
	}
	return parseMetadata(r.Header)
}

func (r *request) putObject() error {
	metadata, err := r.parseNewObject()
	switch {
	case err != nil:
		return err
	case r.Header[copySourceHeader] != nil:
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
	err = retryOnConflict(func() error {
		return r.commitObject(newPutTransaction(r.getStoreKey(), value, clientcore.Attributes{Extended: metadata}, record))
	})
	if err != nil {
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
func (r *request) readCopySource() (source clientcore.Object, err error) {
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
	source, err = r.readObject(bucket, key, clientcore.ReadRequest{})
	if err != nil {
		return source, err
	}
	return source, checkReadPreconditions(r.Header, copySourceHeader+"-", &source.Info, getContentRecord(&source.Info).etag, codePreconditionFailed)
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
	case source.Key == r.getStoreKey() && algorithmName == "":
		return newError(codeInvalidRequest, "copying an object onto itself needs x-amz-metadata-directive: REPLACE")
	default:
		metadata = getMetadata(&source.Info)
	}
	record := getContentRecord(&source.Info)
	record.uploadID = ""
	if algorithmName != "" {
		record.checksum, err = r.computeCopyChecksum(&source, 0, source.Size, algorithmName)
		if err != nil {
			return err
		}
	}
	access, err := r.getPrivateAccess(&source)
	if err != nil {
		return err
	}
	attributes, conditions, err := r.planCopyAccess(access)
	if err != nil {
		return err
	}
	attributes.Extended = metadata
	transaction := newPutTransaction(r.getStoreKey(), clientcore.CopyOf(source.Key, source.Info), attributes, record)
	transaction.Conditions = append([]clientcore.Condition{clientcore.IfVersion(source.Key, source.Version)}, conditions...)
	if err := r.commitObject(transaction); err != nil {
		return err
	}
	return r.writeCopyResult("CopyObjectResult", &record, transaction.WallTime)
}

// computeCopyChecksum returns the checksum of a range of source, or none if algorithmName is empty.
func (r *request) computeCopyChecksum(source *clientcore.Object, offset, length int64, algorithmName string) (checksum, error) {
	if algorithmName == "" {
		return checksum{}, nil
	}
	algorithm, err := findChecksumAlgorithm(algorithmName)
	if err != nil {
		return checksum{}, err
	}
	stored := getContentRecord(&source.Info).checksum
	if length == source.Size && stored.algorithmName == algorithm.name && stored.getType() == checksumTypeFullObject {
		return stored, nil
	}
	if length > maxBufferedSize {
		release, err := r.acquireTransferSlot()
		if err != nil {
			return checksum{}, err
		}
		defer release()
	}
	defer r.excludeFromAge(time.Now())
	reader, err := r.store.OpenReader(r.Context(), source.Key)
	if err != nil {
		return checksum{}, err
	}
	defer reader.Close()
	if reader.Version != source.Version {
		return checksum{}, &clientcore.ConflictError{Key: source.Key}
	}
	digest := algorithm.newHash()
	_, err = reader.Seek(offset, io.SeekStart)
	if err == nil {
		_, err = io.CopyN(digest, reader, length)
	}
	return checksum{algorithm.name, base64.StdEncoding.EncodeToString(digest.Sum(nil))}, err
}

func (r *request) writeCopyResult(name string, record *contentRecord, modifyTime int64) error {
	return r.writeResult(name, struct {
		ETag, LastModified string
		Checksum           *checksumElement
	}{quoteETag(record.etag), formatXMLTime(modifyTime), record.checksum.getElement()})
}
