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
	record.restoreTime = wallTime
	return replaceContentRecord(info, record)
}

// replaceContentRecord returns the extended attributes of info with record, if that fits.
func replaceContentRecord(info *clientcore.Info, record contentRecord) []clientcore.ExtendedAttribute {
	restored := clientcore.Attributes{Extended: info.Extended}
	var changes []clientcore.ExtendedAttribute
	if record.isFormat1 {
		changes = record.trackDescriptions(info.Extended)[len(info.Extended):]
	}
	changes = append(slices.Clip(changes), clientcore.ExtendedAttribute{Name: contentAttributeName, Value: string(codec.Append(nil, &record))})
	restored.Merge(&clientcore.Attributes{Extended: changes}, 0)
	if restored.GetExtendedSize() > object.MaxAttributesSize {
		// The object gets an ETag that derives from its version.
		return info.Extended
	}
	return restored.Extended
}

// NewModifyTimeMutation sets modifyTime on key in a commit at wallTime, and keeps the ETag and metadata that attributes have.
func NewModifyTimeMutation(key string, attributes *clientcore.Attributes, modifyTime, wallTime int64) clientcore.Mutation {
	changes := clientcore.Attributes{ModifyTime: modifyTime}
	times := clientcore.Attributes{ModifyTime: modifyTime, ChangeTime: wallTime}
	for _, attribute := range GetAttributesWithTimes(&clientcore.Info{Attributes: *attributes}, &times) {
		if value, _ := attributes.GetExtended(attribute.Name); value != attribute.Value {
			changes.Extended = append(changes.Extended, attribute)
		}
	}
	return clientcore.SetAttributes(key, changes, clientcore.SetModifyTime)
}

// GetAttributesWithTimes returns the extended attributes with which the object that info describes
// shows the same ETag and metadata once it has the ModifyTime and the ChangeTime of times.
func GetAttributesWithTimes(info *clientcore.Info, times *clientcore.Attributes) []clientcore.ExtendedAttribute {
	changed := *info
	changed.Extended = GetRestoredAttributes(info, times.ChangeTime)
	record, found := decodeContentRecord(&changed)
	_, isUnmodified := changed.GetExtended(object.UnmodifiedAttribute)
	if !found || info.ModifyTime != record.changeTime || !isUnmodified && !record.isFormat1 {
		return changed.Extended
	}
	record.changeTime = times.ModifyTime
	return replaceContentRecord(&changed, record)
}
