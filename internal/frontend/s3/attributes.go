package s3

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/namespace"
)

const (
	contentAttributeName  = "s3.content"
	headerAttributePrefix = "s3.header."
	// userAttributePrefix makes user metadata an extended attribute in the mount.
	userAttributePrefix  = "user."
	userHeaderPrefix     = "x-amz-meta-"
	contentFormatVersion = 2
	maxMetadataSize      = 16 << 10
)

// storedHeaders are the standard headers that an object retains.
var storedHeaders = []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires"}

// partRun is a sequence of parts of equal size.
type partRun struct{ size, count int64 }

func (p *partRun) Code(c *codec.Coder) {
	codec.Int(c, &p.size)
	codec.Int(c, &p.count)
}

// contentRecord describes the bytes that an S3 request wrote.
//
// Invariant: it applies only while changeTime or restoreTime equals the object's ChangeTime.
// Other interfaces keep extended attributes when they write, and no caller can
// choose a file's ChangeTime, so a stale ETag never satisfies If-Match.
type contentRecord struct {
	changeTime int64
	etag       string
	checksum   checksum
	// uploadID and partRuns are set by CompleteMultipartUpload.
	uploadID string
	partRuns []partRun
	// descriptionHashes identifies the attributes of the same request that describe the bytes.
	descriptionHashes []uint64
	// restoreTime is the ChangeTime that a restore or refreshLastModified has given the same bytes, or zero.
	restoreTime int64
	// isFormat1 marks a record that was stored without descriptionHashes.
	isFormat1 bool
}

func (record *contentRecord) Code(c *codec.Coder) {
	codec.FormatVersion(c, "S3 content record", contentFormatVersion, 1)
	codec.Int(c, &record.changeTime)
	codec.String(c, &record.etag)
	codec.String(c, &record.checksum.algorithmName)
	codec.String(c, &record.checksum.value)
	codec.String(c, &record.uploadID)
	codec.Messages(c, &record.partRuns)
	record.isFormat1 = c.IsDecoding() && c.IsAtEnd()
	if !record.isFormat1 {
		codec.Slice(c, &record.descriptionHashes, codec.Fixed64)
		codec.Int(c, &record.restoreTime)
	}
}

func (record *contentRecord) appliesTo(info *clientcore.Info) bool {
	return record.changeTime == info.ChangeTime || record.restoreTime != 0 && record.restoreTime == info.ChangeTime
}

// getContentRecord returns the valid record of info. Without one it derives an
// ETag from the version, with a suffix that tells clients that it is no MD5.
func getContentRecord(info *clientcore.Info) contentRecord {
	if record, found := decodeContentRecord(info); found && record.appliesTo(info) {
		return record
	}
	return contentRecord{etag: fmt.Sprintf("%016x%016x-1", uint64(info.Version), info.FileID)}
}

// decodeContentRecord returns the record of the last S3 write, which may no longer apply.
func decodeContentRecord(info *clientcore.Info) (record contentRecord, found bool) {
	encoded, found := info.GetExtended(contentAttributeName)
	found = found && codec.Decode([]byte(encoded), &record) == nil
	return record, found
}

// getLastModified returns the time at which the key got this version. ModifyTime can be
// older than that of the previous version, as after a rename or cp -p.
func getLastModified(info *clientcore.Info) int64 { return info.ChangeTime }

// newPutTransaction returns a transaction that replaces storeKey by value, with
// the attributes in metadata and a valid record.
func newPutTransaction(storeKey string, value clientcore.Value, attributes clientcore.Attributes, record contentRecord) clientcore.Transaction {
	record.changeTime, record.restoreTime = time.Now().UnixNano(), 0
	attributes.Extended = record.trackDescriptions(attributes.Extended)
	attributes.Extended = append(slices.Clip(attributes.Extended),
		clientcore.ExtendedAttribute{Name: contentAttributeName, Value: string(codec.Append(nil, &record))})
	return clientcore.Transaction{WallTime: record.changeTime, Mutations: []clientcore.Mutation{clientcore.Put(storeKey, value).WithAttributes(attributes, 0)}}
}

// isVisibleObject reports whether info, which is zero for an absent key, is an S3 object.
func isVisibleObject(storeKey string, info *clientcore.Info) bool {
	return info.Version != 0 && !namespace.IsImplicit(storeKey, info)
}

// parseMetadata returns the stored headers and user metadata as attributes.
func parseMetadata(header http.Header) (metadata []clientcore.ExtendedAttribute, err error) {
	size := 0
	for name, values := range header {
		attribute := clientcore.ExtendedAttribute{Value: strings.Join(values, ",")}
		if suffix, found := strings.CutPrefix(strings.ToLower(name), userHeaderPrefix); found {
			attribute.Name = userAttributePrefix + suffix
		} else if slices.Contains(storedHeaders, name) {
			attribute.Name = headerAttributePrefix + name
			if name == "Content-Encoding" {
				attribute.Value = removeChunkedEncoding(attribute.Value)
			}
			if attribute.Value == "" {
				continue
			}
		} else {
			continue
		}
		size += len(attribute.Name) + len(attribute.Value)
		metadata = append(metadata, attribute)
	}
	if size > maxMetadataSize {
		return nil, newError(codeMetadataTooLarge, "the metadata has %d bytes, limit %d", size, maxMetadataSize)
	}
	return metadata, nil
}

func removeChunkedEncoding(encodings string) string {
	return strings.TrimSpace(strings.Join(slices.DeleteFunc(strings.Split(encodings, ","), func(encoding string) bool {
		return strings.TrimSpace(encoding) == "aws-chunked"
	}), ","))
}

// selectMetadata returns those of attributes that parseMetadata can produce.
func selectMetadata(attributes []clientcore.ExtendedAttribute) []clientcore.ExtendedAttribute {
	return slices.DeleteFunc(slices.Clone(attributes), func(attribute clientcore.ExtendedAttribute) bool {
		return !strings.HasPrefix(attribute.Name, userAttributePrefix) && !strings.HasPrefix(attribute.Name, headerAttributePrefix)
	})
}

// setMetadataHeaders is the inverse of parseMetadata. It counts the attributes
// from other interfaces that HTTP cannot carry in x-amz-missing-meta.
func setMetadataHeaders(header http.Header, attributes []clientcore.ExtendedAttribute) {
	header.Set("Content-Type", "application/octet-stream")
	missingCount := 0
	for _, attribute := range attributes {
		name, isStored := strings.CutPrefix(attribute.Name, headerAttributePrefix)
		if suffix, found := strings.CutPrefix(attribute.Name, userAttributePrefix); found {
			name = userHeaderPrefix + strings.ToLower(suffix)
		} else if !isStored || !slices.Contains(storedHeaders, name) {
			continue
		}
		if httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(attribute.Value) {
			header[name] = []string{attribute.Value}
		} else {
			missingCount++
		}
	}
	if missingCount > 0 {
		header.Set("X-Amz-Missing-Meta", fmt.Sprint(missingCount))
	}
}
