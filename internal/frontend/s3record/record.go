// Package s3record defines the extended attributes in which S3 keeps an object's ETag, checksum and
// metadata. The interfaces that copy or restore an object use it to keep them valid.
package s3record

import (
	"fmt"
	"iter"
	"strings"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// AttributeName holds a Record.
	AttributeName = "s3.content"
	// HeaderAttributePrefix precedes the name of a standard header.
	HeaderAttributePrefix = "s3.header."
	// UserAttributePrefix makes user metadata an extended attribute in the mount.
	UserAttributePrefix = "user."

	contentFormatVersion = 2
)

// The results of Checksum.GetType.
const (
	ChecksumTypeFullObject = "FULL_OBJECT"
	ChecksumTypeComposite  = "COMPOSITE"
)

// Checksum is the value of an x-amz-checksum-* header. The zero value is none.
type Checksum struct {
	AlgorithmName string
	// Value is base64, followed by "-" and the part count if it is composite.
	Value string
}

// GetType returns ChecksumTypeFullObject, ChecksumTypeComposite, or "" if there is no checksum.
func (c Checksum) GetType() string {
	switch {
	case c.Value == "":
		return ""
	case strings.Contains(c.Value, "-"):
		return ChecksumTypeComposite
	}
	return ChecksumTypeFullObject
}

// PartRun is a sequence of parts of equal size.
type PartRun struct{ Size, Count int64 }

// Code implements codec.Message.
func (p *PartRun) Code(c *codec.Coder) {
	codec.Int(c, &p.Size)
	codec.Int(c, &p.Count)
}

// Record describes the bytes that an S3 request wrote.
//
// Invariant: it applies only while ChangeTime or RestoreTime equals the object's ChangeTime.
// Other interfaces keep extended attributes when they write, and no caller can
// choose a file's ChangeTime, so a stale ETag never satisfies If-Match.
type Record struct {
	ChangeTime int64
	ETag       string
	Checksum   Checksum
	// UploadID and PartRuns are set by CompleteMultipartUpload.
	UploadID string
	PartRuns []PartRun
	// descriptionHashes identifies the attributes of the same request that describe the bytes.
	descriptionHashes []uint64
	// RestoreTime is the ChangeTime that a restore or a second commit of the request has given the same bytes, or zero.
	RestoreTime int64
	// IsFormat1 marks a record that was stored without descriptionHashes.
	IsFormat1 bool
}

// Code implements codec.Message.
func (record *Record) Code(c *codec.Coder) {
	codec.FormatVersion(c, "S3 content record", contentFormatVersion, 1)
	codec.Int(c, &record.ChangeTime)
	codec.String(c, &record.ETag)
	codec.String(c, &record.Checksum.AlgorithmName)
	codec.String(c, &record.Checksum.Value)
	codec.String(c, &record.UploadID)
	codec.Messages(c, &record.PartRuns)
	record.IsFormat1 = c.IsDecoding() && c.IsAtEnd()
	if !record.IsFormat1 {
		codec.Slice(c, &record.descriptionHashes, codec.Fixed64)
		codec.Int(c, &record.RestoreTime)
	}
}

// AppliesTo reports whether the record describes the version that info does.
func (record *Record) AppliesTo(info *object.Info) bool {
	return record.ChangeTime == info.ChangeTime || record.RestoreTime != 0 && record.RestoreTime == info.ChangeTime
}

// GetRecord returns the valid record of info. Without one it derives an
// ETag from the version, with a suffix that tells clients that it is no MD5.
func GetRecord(info *object.Info) Record {
	if record, found := DecodeRecord(info); found && record.AppliesTo(info) {
		return record
	}
	if kept := findValidators(info); kept != nil {
		return Record{ETag: kept.etag}
	}
	return Record{ETag: fmt.Sprintf("%016x%016x-1", uint64(info.GetOriginalVersion()), info.GetOriginalFileID())}
}

// SelectListedAttributes returns those of attributes that GetRecord and GetLastModifiedSecond read. The result keeps no other one in memory.
func SelectListedAttributes(attributes []object.ExtendedAttribute) (selected []object.ExtendedAttribute) {
	for _, attribute := range attributes {
		if attribute.Name == AttributeName || attribute.Name == validatorsAttributeName {
			selected = append(selected, attribute)
		}
	}
	return selected
}

// DecodeRecord returns the record of the last S3 write, which may no longer apply.
func DecodeRecord(info *object.Info) (record Record, found bool) {
	encoded, found := info.GetExtended(AttributeName)
	found = found && codec.Decode([]byte(encoded), &record) == nil
	return record, found
}

// Part is a part of a completed multipart object.
type Part struct {
	Number, Offset, Size int64
}

// CountParts returns zero for an object that is not multipart.
func (record *Record) CountParts() (count int64) {
	for _, run := range record.PartRuns {
		count += run.Count
	}
	return count
}

// IterateParts yields the parts that follow the part with number after.
func (record *Record) IterateParts(after int64) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		var number, offset int64
		for _, run := range record.PartRuns {
			for index := max(0, after-number); index < run.Count; index++ {
				if !yield(Part{number + index + 1, offset + index*run.Size, run.Size}) {
					return
				}
			}
			number, offset = number+run.Count, offset+run.Count*run.Size
		}
	}
}
