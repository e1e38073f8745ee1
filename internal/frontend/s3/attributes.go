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
	"tierstore.example/tierstore/internal/frontend/s3record"
	"tierstore.example/tierstore/internal/namespace"
)

const (
	userHeaderPrefix = "x-amz-meta-"
	maxMetadataSize  = 16 << 10
)

// storedHeaders are the standard headers that an object retains.
var storedHeaders = []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires"}

// newPutTransaction returns a transaction that replaces storeKey by value, with
// the attributes in metadata and a valid record.
func newPutTransaction(storeKey string, value clientcore.Value, attributes clientcore.Attributes, record s3record.Record) clientcore.Transaction {
	record.ChangeTime, record.RestoreTime = time.Now().UnixNano(), 0
	attributes.Extended = record.TrackDescriptions(attributes.Extended)
	attributes.Extended = append(slices.Clip(attributes.Extended),
		clientcore.ExtendedAttribute{Name: s3record.AttributeName, Value: string(codec.Append(nil, &record))})
	return clientcore.Transaction{WallTime: record.ChangeTime, Mutations: []clientcore.Mutation{clientcore.Put(storeKey, value).WithAttributes(attributes, 0)}}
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
			attribute.Name = s3record.UserAttributePrefix + suffix
		} else if slices.Contains(storedHeaders, name) {
			attribute.Name = s3record.HeaderAttributePrefix + name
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

// selectMetadata returns those of attributes that parseNewObject can produce.
func selectMetadata(attributes []clientcore.ExtendedAttribute) []clientcore.ExtendedAttribute {
	return slices.DeleteFunc(slices.Clone(attributes), func(attribute clientcore.ExtendedAttribute) bool {
		return !strings.HasPrefix(attribute.Name, s3record.UserAttributePrefix) && !strings.HasPrefix(attribute.Name, s3record.HeaderAttributePrefix) &&
			!isTagsAttribute(attribute)
	})
}

// setMetadataHeaders is the inverse of parseMetadata. It counts the attributes
// from other interfaces that HTTP cannot carry in x-amz-missing-meta.
func setMetadataHeaders(header http.Header, attributes []clientcore.ExtendedAttribute) {
	header.Set("Content-Type", "application/octet-stream")
	missingCount := 0
	for _, attribute := range attributes {
		name, isStored := strings.CutPrefix(attribute.Name, s3record.HeaderAttributePrefix)
		if suffix, found := strings.CutPrefix(attribute.Name, s3record.UserAttributePrefix); found {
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
