// Package clientcore implements the public package client, and has the further calls
// that the mount, the S3 gateway and the commands need.
package clientcore

import (
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// The errors that callers distinguish with errors.Is. A write that fails with
// any error but ErrUnknownOutcome has changed nothing.
var (
	// ErrNotFound means that the key does not exist.
	ErrNotFound = object.ErrNotFound
	// ErrConflict means that a condition failed. See ConflictError.
	ErrConflict = object.ErrConflict
	// ErrOverloaded means that the request was rejected and may be retried later.
	ErrOverloaded = object.ErrOverloaded
	// ErrUnavailable means that no node could serve the request in time.
	ErrUnavailable = object.ErrUnavailable
	// ErrUnknownOutcome means that a write applies once or not at all.
	ErrUnknownOutcome = object.ErrUnknownOutcome
	// ErrInvalid means that the request can never succeed as given.
	ErrInvalid = object.ErrInvalid
	// ErrTooLarge means that the request exceeds a size limit.
	ErrTooLarge = object.ErrTooLarge
	// ErrExpired means that a snapshot, version or upload is no longer retained.
	ErrExpired = object.ErrExpired
	// ErrPermission means that the credential does not allow the request.
	ErrPermission = object.ErrPermission
	// ErrCorrupt means that every reachable copy failed its checksum.
	ErrCorrupt = object.ErrCorrupt
	// ErrNoSpace means that the cluster's disks are full. Reads and deletes still work.
	ErrNoSpace = object.ErrNoSpace
)

type (
	// Version is a position in the order of all transactions. Zero is the
	// version of an absent key.
	Version = object.Timestamp
	// Info describes one version of an object.
	Info = object.Info
	// Attributes holds an object's mode, owner, times and extended attributes.
	Attributes = object.Attributes
	// ExtendedAttribute is a named value attached to an object.
	ExtendedAttribute = object.ExtendedAttribute
	// AttributeMask selects fields of Attributes.
	AttributeMask = object.AttributeMask
	// ConflictError names the condition that failed. It matches ErrConflict.
	ConflictError = object.ConflictError
	// Tier is the farthest source of the bytes of a read.
	Tier = object.Tier
	// ListRequest selects one page of keys. A zero Limit means DefaultListLimit.
	ListRequest = object.ListRequest
	// ListPage is one consistent page of a listing.
	ListPage = object.ListPage
	// ListEntry is an object or a common prefix.
	ListEntry = object.ListEntry
	// Usage is an amount of stored data.
	Usage = object.Usage
)

// The bits of an AttributeMask.
const (
	SetMode       = object.SetMode
	SetUID        = object.SetUID
	SetGID        = object.SetGID
	SetAccessTime = object.SetAccessTime
	SetModifyTime = object.SetModifyTime
	SetAll        = SetMode | SetUID | SetGID | SetAccessTime | SetModifyTime
)

// The tiers, from nearest to farthest.
const (
	TierMemory   = object.TierMemory
	TierDisk     = object.TierDisk
	TierNeighbor = object.TierNeighbor
	TierRemote   = object.TierRemote
	TierDurable  = object.TierDurable
	TierCount    = object.TierCount
)

// Limits.
const (
	MaxKeyLength      = object.MaxKeyLength
	MaxObjectSize     = object.MaxObjectSize
	MaxAttributesSize = object.MaxAttributesSize
	MaxOperationCount = object.MaxOperationCount
	MaxListLimit      = object.MaxListLimit
	DefaultListLimit  = 1000
)

// ReservedPrefix starts the keys of internal objects, which adapters hide from
// listings. Such a key has the form ReservedPrefix + AREA + "/" + name, and a
// credential that is limited to a prefix may use it if name has that prefix.
const ReservedPrefix = clientwire.ReservedPrefix
