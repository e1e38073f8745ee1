package object

import (
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/codec"
)

// ExtendedAttribute is a named value attached to an object.
type ExtendedAttribute struct {
	Name  string
	Value string
	// Remove, in a mutation, deletes the attribute.
	Remove bool
}

// Code implements codec.Message.
func (a *ExtendedAttribute) Code(c *codec.Coder) {
	codec.String(c, &a.Name)
	codec.String(c, &a.Value)
	codec.Bool(c, &a.Remove)
}

// Attributes is the metadata that writers choose.
type Attributes struct {
	// Mode is a Unix st_mode with its type bits. Zero means the default for a
	// regular file, or for a directory if the key ends in a slash.
	Mode, UID, GID uint32
	// The times are wall-clock nanoseconds since 1970, as the writer gave them.
	AccessTime, ModifyTime, ChangeTime int64
	// Extended is sorted by name in a record.
	Extended []ExtendedAttribute
	// Fields, in a mutation, replace those with the same tags.
	Fields codec.Fields
}

// Code implements codec.Message.
func (a *Attributes) Code(c *codec.Coder) {
	a.Fields.Code(c)
	codec.Uint(c, &a.Mode)
	codec.Uint(c, &a.UID)
	codec.Uint(c, &a.GID)
	codec.Int(c, &a.ModifyTime)
	// The other times usually equal ModifyTime, and then take one byte each.
	accessDelta, changeDelta := a.AccessTime-a.ModifyTime, a.ChangeTime-a.ModifyTime
	codec.Int(c, &accessDelta)
	codec.Int(c, &changeDelta)
	if c.IsDecoding() {
		a.AccessTime, a.ChangeTime = a.ModifyTime+accessDelta, a.ModifyTime+changeDelta
	}
	codec.Messages(c, &a.Extended)
}

// GetExtended returns the value of the extended attribute name.
func (a *Attributes) GetExtended(name string) (string, bool) {
	if index, found := a.findExtended(name); found {
		return a.Extended[index].Value, true
	}
	return "", false
}

func (a *Attributes) findExtended(name string) (int, bool) {
	return slices.BinarySearchFunc(a.Extended, name, func(attribute ExtendedAttribute, name string) int {
		return strings.Compare(attribute.Name, name)
	})
}

// GetExtendedSize returns the bytes that count toward MaxAttributesSize.
func (a *Attributes) GetExtendedSize() (size int) {
	for _, attribute := range a.Extended {
		size += len(attribute.Name) + len(attribute.Value) + 1
	}
	return size
}

// AttributeMask selects fields of Attributes.
type AttributeMask uint8

// The bits of an AttributeMask.
const (
	SetMode AttributeMask = 1 << iota
	SetUID
	SetGID
	SetAccessTime
	SetModifyTime
	// ClearPrivileges applies DropPrivileges to the resulting mode.
	ClearPrivileges
	// IgnoreAttributeCount exempts a mutation from MaxAttributeCount. It is for the copy of
	// an object that a release without that limit has written.
	IgnoreAttributeCount
)

// GetCopyMask returns the mask of a Put that gives its object all of the attributes.
func (a *Attributes) GetCopyMask() AttributeMask {
	mask := SetAccess | SetAccessTime | SetModifyTime
	if len(a.Extended) > MaxAttributeCount {
		mask |= IgnoreAttributeCount
	}
	return mask
}

// Merge copies the fields in mask and applies the extended attributes of changes.
func (a *Attributes) Merge(changes *Attributes, mask AttributeMask) {
	if mask&SetMode != 0 {
		a.Mode = changes.Mode
	}
	if mask&ClearPrivileges != 0 {
		a.Mode = DropPrivileges(a.Mode)
	}
	if mask&SetUID != 0 {
		a.UID = changes.UID
	}
	if mask&SetGID != 0 {
		a.GID = changes.GID
	}
	if mask&SetAccessTime != 0 {
		a.AccessTime = changes.AccessTime
	}
	if mask&SetModifyTime != 0 {
		a.ModifyTime = changes.ModifyTime
	}
	if len(changes.Extended) > 0 {
		a.mergeExtended(changes.Extended)
	}
	for tag, value := range changes.Fields.All() {
		a.Fields = a.Fields.With(tag, value)
	}
}

func compareNames(a, b ExtendedAttribute) int { return strings.Compare(a.Name, b.Name) }

// mergeExtended applies changes in one pass, to a new array. The last change of a name wins.
func (a *Attributes) mergeExtended(changes []ExtendedAttribute) {
	if !slices.IsSortedFunc(changes, compareNames) {
		changes = slices.Clone(changes)
		slices.SortStableFunc(changes, compareNames)
	}
	merged := make([]ExtendedAttribute, 0, len(a.Extended)+len(changes))
	for index, change := range changes {
		if index+1 < len(changes) && changes[index+1].Name == change.Name {
			continue
		}
		count, found := a.findExtended(change.Name)
		merged = append(merged, a.Extended[:count]...)
		if found {
			count++
		}
		a.Extended = a.Extended[count:]
		if !change.Remove {
			merged = append(merged, change)
		}
	}
	merged = append(merged, a.Extended...)
	a.Extended = merged
}

// Info describes one version of an object, without its content.
type Info struct {
	// Version is the log position of the last change to content or attributes.
	Version Timestamp
	// Generation is the version that created the object or last replaced its
	// whole content. In-place writes and renames keep it.
	Generation Timestamp
	// FileID identifies the file across in-place writes and renames.
	FileID uint64
	Size   int64
	// Fields holds what executors record about the version. It hides the Fields of Attributes.
	Fields codec.Fields
	Attributes
}

// Code implements codec.Message.
func (i *Info) Code(c *codec.Coder) {
	i.Fields.Code(c)
	codec.Uint(c, &i.Version)
	codec.Uint(c, &i.Generation)
	codec.Fixed64(c, &i.FileID)
	codec.Int(c, &i.Size)
	i.Attributes.Code(c)
}

// Record is one version of an object. A nil *Record is an absent key. Records
// are shared between goroutines and never modified.
type Record struct {
	Info
	// Revision is the log position of the last change of any kind. Destaging
	// and compaction raise it and keep Version.
	Revision Timestamp
	// Value is the content, and is empty if Tree is set. See ReadExtents.
	Value Value
	// Tree is the content of an object with many extents or inline bytes. Only the
	// executor that holds it can read its pages.
	Tree *ExtentTree
}

// NewSingleExtentRecord returns an empty record whose Value has capacity for one extent
// in the same allocation. That saves a cache miss for each use, and an object for each
// garbage collection.
func NewSingleExtentRecord() *Record {
	packed := new(struct {
		record  Record
		extents [1]Extent
	})
	packed.record.Value = packed.extents[:0]
	return &packed.record
}

// Code implements codec.Message.
func (r *Record) Code(c *codec.Coder) {
	r.Info.Code(c)
	codec.Uint(c, &r.Revision)
	r.Value.Code(c)
	if len(r.Value) == 0 && r.Size > 0 {
		codec.Optional(c, &r.Tree)
	}
}

// GetVersion returns the version, or zero for an absent key.
func (r *Record) GetVersion() Timestamp {
	if r == nil {
		return 0
	}
	return r.Version
}

// GetRevision returns the revision, or zero for an absent key.
func (r *Record) GetRevision() Timestamp {
	if r == nil {
		return 0
	}
	return r.Revision
}

// GetInlineSize returns the inline bytes, or zero for an absent key.
func (r *Record) GetInlineSize() int64 {
	if r == nil {
		return 0
	}
	if r.Tree != nil {
		return r.Tree.inlineSize
	}
	return r.Value.GetInlineSize()
}

// GetExtentCount returns the number of extents of the content.
func (r *Record) GetExtentCount() int {
	if r.Tree != nil {
		return r.Tree.extentCount
	}
	return len(r.Value)
}

// GetTree returns Tree, or nil for an absent key.
func (r *Record) GetTree() *ExtentTree {
	if r == nil {
		return nil
	}
	return r.Tree
}

// GetMemorySize estimates the heap bytes that the record keeps alive, without the
// pages that it shares with earlier revisions.
func (r *Record) GetMemorySize() int {
	const recordOverhead, attributeOverhead = 192, 40
	if r == nil {
		return recordOverhead
	}
	size := recordOverhead + r.Value.getMemorySize() + attributeOverhead*len(r.Extended) + r.GetExtendedSize()
	size += len(r.Fields) + len(r.Attributes.Fields)
	if r.Tree != nil && r.Tree.revision == r.Revision {
		size += r.Tree.addedSize
	}
	return size
}

// KeyedRecord is a key with its record, which is nil if the key is absent.
type KeyedRecord struct {
	Key    string
	Record *Record
}

// Code implements codec.Message.
func (k *KeyedRecord) Code(c *codec.Coder) {
	codec.String(c, &k.Key)
	codec.Optional(c, &k.Record)
}
