package s3record

import (
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// TagsAttributeName holds an object's tags as a URL query.
	TagsAttributeName = "s3.tags"
	// validatorsAttributeName holds validators.
	validatorsAttributeName = "s3.validators"
	validatorsFormatVersion = 1
)

// validators are the ETag and the Last-Modified that an object had before its tags changed. At Amazon
// that changes neither, and sync tools would take a later time for newer content. Like a Record,
// they apply only while changeTime is the object's ChangeTime.
type validators struct {
	changeTime, commitSecond int64
	etag                     string
}

func (v *validators) Code(c *codec.Coder) {
	codec.FormatVersion(c, "S3 validators", validatorsFormatVersion)
	codec.Int(c, &v.changeTime)
	codec.Int(c, &v.commitSecond)
	codec.String(c, &v.etag)
}

// findValidators returns nil unless the last change of the object was one of its tags.
func findValidators(info *object.Info) *validators {
	encoded, found := info.GetExtended(validatorsAttributeName)
	if !found {
		return nil
	}
	kept := new(validators)
	if codec.Decode([]byte(encoded), kept) != nil || kept.changeTime != info.ChangeTime {
		return nil
	}
	return kept
}

// GetLastModifiedSecond returns the Unix time of the last change of the object, other than one of its tags.
func GetLastModifiedSecond(info *object.Info) int64 {
	if kept := findValidators(info); kept != nil {
		return kept.commitSecond
	}
	return info.GetCommitSecond()
}

// NewTagsTransaction replaces the tags of the version of key that info describes, at wallTime. Empty tags remove them.
func NewTagsTransaction(key string, info *object.Info, tags string, wallTime int64) clientcore.Transaction {
	kept := validators{changeTime: wallTime, commitSecond: GetLastModifiedSecond(info), etag: GetRecord(info).ETag}
	changes := append(GetChangedAttributes(&info.Attributes, GetRestoredAttributes(info, wallTime)),
		object.ExtendedAttribute{Name: TagsAttributeName, Value: tags, Remove: tags == ""},
		object.ExtendedAttribute{Name: validatorsAttributeName, Value: string(codec.Append(nil, &kept))})
	return clientcore.Transaction{
		WallTime: wallTime, Conditions: []clientcore.Condition{clientcore.IfVersion(key, info.Version)},
		Mutations: []clientcore.Mutation{clientcore.SetAttributes(key, clientcore.Attributes{Extended: changes}, 0)},
	}
}
