package client

import (
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
)

// Limits.
const (
	MaxKeyLength      = clientcore.MaxKeyLength
	MaxObjectSize     = clientcore.MaxObjectSize
	MaxAttributesSize = clientcore.MaxAttributesSize
	MaxOperationCount = clientcore.MaxOperationCount
	MaxListLimit      = clientcore.MaxListLimit
	DefaultListLimit  = clientcore.DefaultListLimit
)

// ReservedPrefix starts the keys of internal objects, which adapters hide from
// listings. Such a key has the form ReservedPrefix + AREA + "/" + name, and a
// credential that is limited to a prefix may use it if name has that prefix.
const ReservedPrefix = clientcore.ReservedPrefix

// Version is a position in the order of all transactions, an unsigned 64-bit integer.
// Zero is the version of an absent key.
type Version = clientcore.Version

// Tier is the farthest source of the bytes of a read. It is a fmt.Stringer.
type Tier = clientcore.Tier

// The tiers, from nearest to farthest.
const (
	TierMemory   = clientcore.TierMemory
	TierDisk     = clientcore.TierDisk
	TierNeighbor = clientcore.TierNeighbor
	TierRemote   = clientcore.TierRemote
	TierDurable  = clientcore.TierDurable
	TierCount    = clientcore.TierCount
)

// AttributeMask selects fields of Attributes.
type AttributeMask = clientcore.AttributeMask

// The bits of an AttributeMask.
const (
	SetMode       = clientcore.SetMode
	SetUID        = clientcore.SetUID
	SetGID        = clientcore.SetGID
	SetAccessTime = clientcore.SetAccessTime
	SetModifyTime = clientcore.SetModifyTime
	SetAll        = clientcore.SetAll
)

// ExtendedAttribute is a named value attached to an object.
type ExtendedAttribute struct {
	Name  string
	Value string
	// Remove, in a mutation, deletes the attribute.
	Remove bool
}

// Attributes holds an object's mode, owner, times and extended attributes.
type Attributes struct {
	// Mode is a Unix st_mode with its type bits. If it is zero, the mode and the
	// owner are inherited: see Client.InheritAccess.
	Mode, UID, GID uint32
	// The times are nanoseconds since 1970, as the writer gave them.
	AccessTime, ModifyTime, ChangeTime int64
	// Extended is sorted by name in the result of a read.
	Extended []ExtendedAttribute
	fields   codec.Fields //nolint:unused // The type that convert makes of this one uses it.
}

// GetExtended returns the value of the extended attribute name, and whether it exists.
func (a *Attributes) GetExtended(name string) (string, bool) {
	return convert[*clientcore.Attributes](a).GetExtended(name)
}

// Info describes one version of an object, without its content.
type Info struct {
	// Version is that of the last change to content or attributes.
	Version Version
	// Generation is the version that created the object or last replaced its
	// whole content. In-place writes and renames keep it.
	Generation Version
	// FileID identifies the file across in-place writes and renames.
	FileID uint64
	Size   int64
	fields codec.Fields //nolint:unused // The type that convert makes of this one uses it.
	Attributes
}

// Object is one version of an object with a range of its content.
type Object struct {
	Key string
	// Info is zero if the key is absent.
	Info
	// Data is the part of the requested range that lies inside the object.
	Data        []byte
	Tier        Tier
	IsUnchanged bool
	// ValidUntil, unless zero, is the CLOCK_BOOTTIME before which no later version
	// of the key becomes visible anywhere. See ReadRequest.NeedsValidity.
	ValidUntil time.Duration

	contentState clientcore.ContentState //nolint:unused // Only clientcore accesses it.
}

func (o *Object) getCore() *clientcore.Object { return convert[*clientcore.Object](o) }

// Exists reports whether the key was found.
func (o *Object) Exists() bool { return o.getCore().Exists() }

// IsPinned reports whether the object can back a Reader without another lookup.
func (o *Object) IsPinned() bool { return o.getCore().IsPinned() }

// IsFresh reports whether the object, or its absence, is certainly still current,
// so that it answers a read that began before this call.
func (o *Object) IsFresh() bool { return o.getCore().IsFresh() }
