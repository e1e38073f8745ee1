package s3record

import (
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/object"
)

// A description is metadata that is true only of the bytes that it was stored with, such as
// rclone's x-amz-meta-md5chksum. S3 clients rely on the two changing together, but the other
// interfaces keep extended attributes when they write.

// EncodingAttributeName holds Content-Encoding.
const EncodingAttributeName = HeaderAttributePrefix + "Content-Encoding"

// descriptionPattern matches the names of user metadata for a digest, size or modification time.
var descriptionPattern = regexp.MustCompile(
	`md5|sha-?\d|crc-?\d|blake\d|xxh|checksum|mtime|s3cmd-attrs|^mc-attrs$|` +
		`(^|[-_.]|content|file|last)(hash|digest|etag|sha|crc|size|length|modified)($|[-_.](millis|time|at)$)`)

// isSyncState reports whether rclone, s3cmd or mc skips a file on the evidence of attribute.
func isSyncState(attribute object.ExtendedAttribute) bool {
	name, isUser := strings.CutPrefix(attribute.Name, UserAttributePrefix)
	return isUser && slices.Contains([]string{"mtime", "md5chksum", "s3cmd-attrs", "mc-attrs"}, name)
}

func isDescription(attribute object.ExtendedAttribute) bool {
	name, isUser := strings.CutPrefix(attribute.Name, UserAttributePrefix)
	return isUser && descriptionPattern.MatchString(name) || attribute.Name == EncodingAttributeName
}

func hashAttribute(attribute object.ExtendedAttribute) uint64 {
	return xxh3.HashString(attribute.Name + "\x00" + attribute.Value)
}

// TrackDescriptions records the descriptions in attributes, and returns the attributes to store.
func (record *Record) TrackDescriptions(attributes []object.ExtendedAttribute) []object.ExtendedAttribute {
	record.descriptionHashes = nil
	for _, attribute := range attributes {
		if isDescription(attribute) {
			record.descriptionHashes = append(record.descriptionHashes, hashAttribute(attribute))
		}
	}
	if len(record.descriptionHashes) == 0 {
		return attributes
	}
	return append(slices.Clip(attributes), object.ExtendedAttribute{Name: object.UnmodifiedAttribute})
}

// GetCurrentAttributes returns the extended attributes of info, without the descriptions
// that an S3 request stored with earlier content.
func GetCurrentAttributes(info *object.Info) []object.ExtendedAttribute {
	record, found := DecodeRecord(info)
	if !found && slices.ContainsFunc(info.Extended, isSyncState) {
		// No S3 request has stored this file, so `cp -a` or an editor has copied the state from another.
		return slices.DeleteFunc(slices.Clone(info.Extended), isSyncState)
	}
	if !found || record.AppliesTo(info) {
		return info.Extended
	}
	hasSameTime := info.ModifyTime == record.ChangeTime
	_, isUnmodified := info.GetExtended(object.UnmodifiedAttribute)
	return slices.DeleteFunc(slices.Clone(info.Extended), func(attribute object.ExtendedAttribute) bool {
		if record.IsFormat1 {
			// readCurrentAttributes decides on the encoding.
			return !hasSameTime && isDescription(attribute) && attribute.Name != EncodingAttributeName
		}
		if !slices.Contains(record.descriptionHashes, hashAttribute(attribute)) {
			// As in a file without a record, only a copy can have set this.
			return isSyncState(attribute)
		}
		// A writer can copy the mark to new content. Only the encoding must outlast a touch.
		isCurrent := isUnmodified && (hasSameTime || attribute.Name == EncodingAttributeName)
		return !isCurrent
	})
}
