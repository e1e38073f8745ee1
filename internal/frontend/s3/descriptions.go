package s3

import (
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// A description is metadata that is true only of the bytes that it was stored with, such as
// rclone's x-amz-meta-md5chksum. S3 clients rely on the two changing together, but the other
// interfaces keep extended attributes when they write.

const encodingAttributeName = headerAttributePrefix + "Content-Encoding"

// descriptionPattern matches the names of user metadata for a digest, size or modification time.
var descriptionPattern = regexp.MustCompile(
	`md5|sha-?\d|crc-?\d|blake\d|xxh|checksum|mtime|s3cmd-attrs|^mc-attrs$|` +
		`(^|[-_.]|content|file|last)(hash|digest|etag|sha|crc|size|length|modified)($|[-_.](millis|time|at)$)`)

// isSyncState reports whether rclone, s3cmd or mc skips a file on the evidence of attribute.
func isSyncState(attribute clientcore.ExtendedAttribute) bool {
	name, isUser := strings.CutPrefix(attribute.Name, userAttributePrefix)
	return isUser && slices.Contains([]string{"mtime", "md5chksum", "s3cmd-attrs", "mc-attrs"}, name)
}

func isDescription(attribute clientcore.ExtendedAttribute) bool {
	name, isUser := strings.CutPrefix(attribute.Name, userAttributePrefix)
	return isUser && descriptionPattern.MatchString(name) || attribute.Name == encodingAttributeName
}

func hashAttribute(attribute clientcore.ExtendedAttribute) uint64 {
	return xxh3.HashString(attribute.Name + "\x00" + attribute.Value)
}

// trackDescriptions records the descriptions in attributes, and returns the attributes to store.
func (record *contentRecord) trackDescriptions(attributes []clientcore.ExtendedAttribute) []clientcore.ExtendedAttribute {
	record.descriptionHashes = nil
	for _, attribute := range attributes {
		if isDescription(attribute) {
			record.descriptionHashes = append(record.descriptionHashes, hashAttribute(attribute))
		}
	}
	if len(record.descriptionHashes) == 0 {
		return attributes
	}
	return append(slices.Clip(attributes), clientcore.ExtendedAttribute{Name: object.UnmodifiedAttribute})
}

// getCurrentAttributes returns the extended attributes of info, without the descriptions
// that an S3 request stored with earlier content.
func getCurrentAttributes(info *clientcore.Info) []clientcore.ExtendedAttribute {
	record, found := decodeContentRecord(info)
	if !found && slices.ContainsFunc(info.Extended, isSyncState) {
		// No S3 request has stored this file, so `cp -a` or an editor has copied the state from another.
		return slices.DeleteFunc(slices.Clone(info.Extended), isSyncState)
	}
	if !found || record.appliesTo(info) {
		return info.Extended
	}
	hasSameTime := info.ModifyTime == record.changeTime
	_, isUnmodified := info.GetExtended(object.UnmodifiedAttribute)
	return slices.DeleteFunc(slices.Clone(info.Extended), func(attribute clientcore.ExtendedAttribute) bool {
		if record.isFormat1 {
			// readCurrentAttributes decides on the encoding.
			return !hasSameTime && isDescription(attribute) && attribute.Name != encodingAttributeName
		}
		// A writer can copy the mark to new content. Only the encoding must outlast a touch.
		isCurrent := isUnmodified && (hasSameTime || attribute.Name == encodingAttributeName)
		return !isCurrent && slices.Contains(record.descriptionHashes, hashAttribute(attribute))
	})
}
