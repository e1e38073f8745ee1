package s3

import (
	"slices"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// GetRestoredAttributes returns the extended attributes with which a Put of the same bytes at wallTime
// keeps the ETag and the checksum of the object that info describes.
func GetRestoredAttributes(info *clientcore.Info, wallTime int64) []clientcore.ExtendedAttribute {
	record, found := decodeContentRecord(info)
	if !found || !record.appliesTo(info) {
		return info.Extended
	}
	restored := clientcore.Attributes{Extended: info.Extended}
	var changes []clientcore.ExtendedAttribute
	if record.isFormat1 {
		changes = record.trackDescriptions(info.Extended)[len(info.Extended):]
	}
	record.restoreTime = wallTime
	changes = append(slices.Clip(changes), clientcore.ExtendedAttribute{Name: contentAttributeName, Value: string(codec.Append(nil, &record))})
	restored.Merge(&clientcore.Attributes{Extended: changes}, 0)
	if restored.GetExtendedSize() > object.MaxAttributesSize {
		// The object gets an ETag that derives from its version.
		return info.Extended
	}
	return restored.Extended
}
