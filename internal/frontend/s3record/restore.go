package s3record

import (
	"slices"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// GetRestoredAttributes returns the extended attributes with which a Put of the same bytes at wallTime
// keeps the ETag and the checksum of the object that info describes.
func GetRestoredAttributes(info *clientcore.Info, wallTime int64) []clientcore.ExtendedAttribute {
	record, found := DecodeRecord(info)
	if !found || !record.AppliesTo(info) {
		return info.Extended
	}
	record.RestoreTime = wallTime
	return replaceContentRecord(info, record)
}

// replaceContentRecord returns the extended attributes of info with record, if that fits.
func replaceContentRecord(info *clientcore.Info, record Record) []clientcore.ExtendedAttribute {
	restored := clientcore.Attributes{Extended: info.Extended}
	var changes []clientcore.ExtendedAttribute
	if record.IsFormat1 {
		changes = record.TrackDescriptions(info.Extended)[len(info.Extended):]
	}
	changes = append(slices.Clip(changes), clientcore.ExtendedAttribute{Name: AttributeName, Value: string(codec.Append(nil, &record))})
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
	changes.Extended = GetChangedAttributes(attributes, GetAttributesWithTimes(&clientcore.Info{Attributes: *attributes}, &times))
	return clientcore.SetAttributes(key, changes, clientcore.SetModifyTime)
}

// GetChangedAttributes returns those of extended that attributes lack, or have with another value.
func GetChangedAttributes(attributes *clientcore.Attributes, extended []clientcore.ExtendedAttribute) (changed []clientcore.ExtendedAttribute) {
	for _, attribute := range extended {
		if value, isSet := attributes.GetExtended(attribute.Name); value != attribute.Value || !isSet {
			changed = append(changed, attribute)
		}
	}
	return changed
}

// GetAttributesWithTimes returns the extended attributes with which the object that info describes
// shows the same ETag and metadata once it has the ModifyTime and the ChangeTime of times.
func GetAttributesWithTimes(info *clientcore.Info, times *clientcore.Attributes) []clientcore.ExtendedAttribute {
	changed := *info
	changed.Extended = GetRestoredAttributes(info, times.ChangeTime)
	record, found := DecodeRecord(&changed)
	_, isUnmodified := changed.GetExtended(object.UnmodifiedAttribute)
	if !found || info.ModifyTime != record.ChangeTime || !isUnmodified && !record.IsFormat1 {
		return changed.Extended
	}
	record.ChangeTime = times.ModifyTime
	return replaceContentRecord(&changed, record)
}
