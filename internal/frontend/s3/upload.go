package s3

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

// A multipart upload is the object uploadPrefix + hex(BUCKET/KEY) + "." + ID,
// with the metadata as its attributes, and each part is the object
// partPrefix + ID + "." + NUMBER. Hexadecimal keeps order and prefixes, and
// creates no parent directories. Any endpoint can therefore continue an upload.
const (
	uploadPrefix = internalPrefix + "uploads/"
	partPrefix   = internalPrefix + "parts/"

	// bucketAttributeName holds the FileID of an upload's bucket. Uploads of earlier releases lack it.
	bucketAttributeName = "s3.bucket"

	uploadFormatVersion = 1
	uploadIDLength      = 32
	maxPartNumber       = 10000
)

// upload is a multipart upload in progress.
type upload struct {
	checksumAlgorithmName, checksumType string
	// The other fields are not encoded.
	id, uploadKey string
	bucketID      uint64
	metadata      []clientcore.ExtendedAttribute
}

func (u *upload) Code(c *codec.Coder) {
	codec.FormatVersion(c, "multipart upload", uploadFormatVersion)
	codec.String(c, &u.checksumAlgorithmName)
	codec.String(c, &u.checksumType)
}

func getUploadPrefix(storeKeyPrefix string) string {
	return uploadPrefix + hex.EncodeToString([]byte(storeKeyPrefix))
}

func getUploadKey(storeKey, uploadID string) string {
	return getUploadPrefix(storeKey) + "." + uploadID
}

// parseUploadKey is the inverse of getUploadKey.
func parseUploadKey(uploadKey string) (storeKey, uploadID string, err error) {
	encoded, uploadID, _ := strings.Cut(strings.TrimPrefix(uploadKey, uploadPrefix), ".")
	decoded, err := hex.DecodeString(encoded)
	return string(decoded), uploadID, err
}

func getPartPrefix(uploadID string) string { return partPrefix + uploadID + "." }

func getPartKey(uploadID string, partNumber int) string {
	return fmt.Sprintf("%s%05d", getPartPrefix(uploadID), partNumber)
}

// storedPart is an uploaded part.
type storedPart struct {
	number int
	size   int64
	s3record.Record
	entry *clientcore.ListEntry
}

func newStoredPart(entry *clientcore.ListEntry) storedPart {
	number, _ := strconv.Atoi(entry.Key[strings.LastIndexByte(entry.Key, '.')+1:]) // getPartKey wrote it.
	return storedPart{number: number, size: entry.Size, Record: s3record.GetRecord(&entry.Info), entry: entry}
}

func (r *request) parsePartNumber() (int, error) {
	partNumber, err := strconv.Atoi(r.query.Get("partNumber"))
	if err != nil || partNumber < 1 || partNumber > maxPartNumber {
		return 0, newError(codeInvalidArgument, "partNumber is %q, expected 1 to %d", r.query.Get("partNumber"), maxPartNumber)
	}
	return partNumber, nil
}

func isUploadOfBucket(info *clientcore.Info, bucketID uint64) bool {
	value, found := info.GetExtended(bucketAttributeName)
	return !found || value == strconv.FormatUint(bucketID, 16)
}

// readUpload returns the upload that the request names.
func (r *request) readUpload() (*upload, error) {
	bucketID, err := r.getBucketID(r.bucket)
	if err != nil {
		return nil, err
	}
	u := &upload{id: r.query.Get("uploadId"), bucketID: bucketID}
	u.uploadKey = getUploadKey(r.getStoreKey(), u.id)
	stored, err := clientcore.Object{}, clientcore.ErrNotFound
	if len(u.id) == uploadIDLength && len(u.uploadKey) <= clientcore.MaxKeyLength {
		stored, err = r.store.Get(r.Context(), u.uploadKey)
	}
	if errors.Is(err, clientcore.ErrNotFound) || err == nil && !isUploadOfBucket(&stored.Info, bucketID) {
		return nil, newError(codeNoSuchUpload, "upload %q of key %q does not exist", u.id, r.key)
	} else if err != nil {
		return nil, err
	}
	u.metadata = selectMetadata(stored.Extended)
	return u, codec.Decode(stored.Data, u)
}

// readUploadOfPart is readUpload, and refuses a checksum type or algorithm that the part would not have.
func (r *request) readUploadOfPart() (*upload, error) {
	u, err := r.readUpload()
	if err != nil {
		return nil, err
	}
	expectedType := cmp.Or(u.checksumType, s3record.ChecksumTypeFullObject)
	if declared := r.Header.Get(checksumTypeHeader); declared != "" && declared != expectedType {
		return nil, newError(codeInvalidRequest, "x-amz-checksum-type is %q, expected the upload's %s", declared, expectedType)
	}
	if r.operationName == "UploadPartCopy" {
		// The body of any other part decides its algorithm.
		return u, r.requireChecksumAlgorithm(u.checksumAlgorithmName)
	}
	return u, nil
}

// requireChecksumAlgorithm refuses an x-amz-checksum-algorithm other than expected, which is empty for no checksum.
func (r *request) requireChecksumAlgorithm(expected string) error {
	if declared := r.Header.Get(checksumAlgorithmHeader); declared != "" && !strings.EqualFold(declared, expected) {
		return newError(codeInvalidRequest, "x-amz-checksum-algorithm is %q, but the upload has the algorithm %q", declared, expected)
	}
	return nil
}

// parseUploadChecksum returns an upload with the requested algorithm and type.
func parseUploadChecksum(header http.Header) (*upload, error) {
	u := &upload{checksumType: header.Get(checksumTypeHeader)}
	name := header.Get(checksumAlgorithmHeader)
	if name == "" && u.checksumType != "" {
		return nil, newError(codeInvalidRequest, "x-amz-checksum-type=%s needs x-amz-checksum-algorithm", u.checksumType)
	} else if name == "" {
		return u, nil
	}
	algorithm, err := findChecksumAlgorithm(name)
	if err != nil {
		return nil, err
	}
	u.checksumAlgorithmName = algorithm.name
	switch {
	case u.checksumType == "" && algorithm.name == "CRC64NVME":
		u.checksumType = s3record.ChecksumTypeFullObject
	case u.checksumType == "":
		u.checksumType = s3record.ChecksumTypeComposite
	}
	return u, algorithm.checkType(u.checksumType)
}

func (r *request) createMultipartUpload() error {
	metadata, err := r.parseNewObject()
	if err != nil {
		return err
	}
	u, err := parseUploadChecksum(r.Header)
	if err != nil {
		return err
	}
	bucketID, err := r.getBucketID(r.bucket)
	if err != nil {
		return err
	}
	metadata = append(metadata, clientcore.ExtendedAttribute{Name: bucketAttributeName, Value: strconv.FormatUint(bucketID, 16)})
	// The time orders the uploads of one key in listings.
	u.id = fmt.Sprintf("%016x%s", time.Now().UnixNano(), rand.Text())[:uploadIDLength]
	mutation := clientcore.Put(getUploadKey(r.getStoreKey(), u.id), clientcore.Bytes(codec.Append(nil, u)))
	mutation = mutation.WithAttributes(clientcore.Attributes{Extended: metadata}, 0)
	r.receipt.UploadID = u.id
	err = r.applyOnce(func() error {
		return r.commitInBucket(clientcore.Transaction{Mutations: []clientcore.Mutation{mutation}})
	})
	if err != nil {
		return err
	}
	if u.checksumAlgorithmName != "" {
		r.writer.Header().Set(checksumAlgorithmHeader, u.checksumAlgorithmName)
		r.writer.Header().Set(checksumTypeHeader, u.checksumType)
	}
	return r.writeResult("InitiateMultipartUploadResult", struct {
		Bucket, Key string `xml:",omitempty"`
		UploadID    string `xml:"UploadId"`
	}{echoKey(r.bucket), echoKey(r.key), r.receipt.UploadID})
}

func (r *request) uploadPart() error {
	partNumber, err := r.parsePartNumber()
	if err != nil {
		return err
	}
	if r.Header[copySourceHeader] != nil {
		if err := r.applyOnce(func() error { return r.copyPart(partNumber) }); err != nil {
			return err
		}
		return r.writeCopyResult("CopyPartResult")
	}
	// The API specifies for UploadPart that a checksum's value overrides the name of an algorithm.
	if declared, _ := parseChecksumHeader(r.Header); declared.Value != "" { // receiveContent reports the error.
		r.Header.Del(sdkChecksumAlgorithmHeader)
	}
	u, err := r.readUploadOfPart()
	if err != nil {
		if err := r.resolveRefusal(err); err != nil {
			return err
		}
		return r.repeatPartResponse()
	}
	value, record, err := r.receiveContent(u.checksumAlgorithmName, func() error { return nil })
	if err != nil {
		return err
	}
	if u.checksumAlgorithmName != "" && record.Checksum.AlgorithmName != u.checksumAlgorithmName {
		return newError(codeInvalidRequest, "the part has a %s checksum, expected the upload's %s", record.Checksum.AlgorithmName, u.checksumAlgorithmName)
	}
	transaction := newPutTransaction(getPartKey(u.id, partNumber), value, clientcore.Attributes{}, record)
	if err := r.resolveRefusal(r.commitPart(u, transaction, record)); err != nil {
		return err
	}
	return r.writeStoredContentHeaders(&record)
}

// repeatPartResponse answers the retry of a part that was stored before its upload ended.
func (r *request) repeatPartResponse() error {
	b, err := r.openBody(true, r.receipt.Checksum.AlgorithmName)
	if err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, b); err != nil {
		return err
	}
	return r.writeStoredContentHeaders(new(b.getRecord()))
}

// commitPart never leaves a part behind an upload that has ended.
func (r *request) commitPart(u *upload, transaction clientcore.Transaction, record s3record.Record) error {
	r.setReceiptContent(&transaction, record)
	transaction.Conditions = append(transaction.Conditions, clientcore.IfExists(u.uploadKey))
	_, err := r.commitWithReceipt(transaction)
	if isConflictOnKey(err, u.uploadKey) {
		return newError(codeNoSuchUpload, "upload %q of key %q has ended", u.id, r.key)
	}
	return err
}

func (r *request) copyPart(partNumber int) error {
	u, err := r.readUploadOfPart()
	if err != nil {
		return err
	}
	source, err := r.readCopySource()
	if err != nil {
		return err
	}
	offset, length := int64(0), source.Size
	if text := r.Header.Get(copySourceHeader + "-Range"); text != "" {
		requested, isValid := parseByteRange(text)
		if !isValid || requested.first < 0 || requested.last < 0 {
			return newError(codeInvalidArgument, "x-amz-copy-source-range is %q, expected bytes=FIRST-LAST", text)
		}
		if requested.last >= source.Size {
			return newError(codeInvalidRange, "range %q is outside the source's %d bytes", text, source.Size)
		}
		offset, length = requested.resolve(source.Size)
	}
	record, err := r.digestCopySource(&source, offset, length, u.checksumAlgorithmName, true)
	if err != nil {
		return err
	}
	access, err := r.getPrivateAccess(&source)
	if err != nil {
		return err
	}
	transaction := newPutTransaction(getPartKey(u.id, partNumber), clientcore.CopyOf(source.Key, source.Info).Slice(offset, length), access, record)
	transaction.Conditions = []clientcore.Condition{clientcore.IfVersion(source.Key, source.Version)}
	return r.commitPart(u, transaction, record)
}

// planUploadRemoval returns the parts of u in order, and a transaction that
// deletes them and u unless one of them changes first.
func (s *Server) planUploadRemoval(ctx context.Context, u *upload) (parts []storedPart, removal clientcore.Transaction, err error) {
	removal.Mutations = []clientcore.Mutation{clientcore.Delete(u.uploadKey)}
	timestamp, err := s.scanSnapshot(ctx, clientcore.ListRequest{Prefix: getPartPrefix(u.id), Limit: maxPartNumber}, func(entry *clientcore.ListEntry) bool {
		parts = append(parts, newStoredPart(entry))
		removal.Mutations = append(removal.Mutations, clientcore.Delete(entry.Key))
		return true
	})
	removal.Conditions = []clientcore.Condition{clientcore.IfExists(u.uploadKey), clientcore.IfPrefixUnchanged(getPartPrefix(u.id), timestamp)}
	return parts, removal, err
}

func (r *request) abortMultipartUpload() error {
	err := r.applyOnce(func() error {
		u, err := r.readUpload()
		if err != nil {
			return err
		}
		_, removal, err := r.planUploadRemoval(r.Context(), u)
		if err == nil {
			_, err = r.commitWithReceipt(removal)
		}
		return err
	})
	if err != nil {
		return err
	}
	r.writeHeader(http.StatusNoContent)
	return nil
}
