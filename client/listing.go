package client

import (
	"context"

	"tierstore.example/tierstore/internal/clientcore"
)

// ListRequest selects one page of keys in byte order.
type ListRequest struct {
	Prefix string
	// After excludes the keys and common prefixes up to and including it.
	After string
	// Delimiter, if set, folds the keys that contain it after Prefix into one
	// entry for their common prefix.
	Delimiter string
	// Limit is the largest number of entries, at most MaxListLimit. Zero means DefaultListLimit.
	Limit int
	// At is a snapshot to read; zero reads the current state.
	At Version
}

// ListEntry is an object or a common prefix.
type ListEntry struct {
	Key string
	// IsPrefix marks a common prefix. Info then describes the object with that
	// exact key, such as a directory marker, and is zero if there is none.
	IsPrefix bool
	Info
}

// ListPage is one consistent page of a listing.
type ListPage struct {
	Entries []ListEntry
	// HasMore says that a request after the last entry may return more.
	HasMore bool
	// Timestamp is the snapshot that was read, for IfPrefixUnchanged and ListRequest.At.
	Timestamp Version
}

// DirectoryTimes holds the times of a directory, which change when an entry is
// added, removed or renamed.
type DirectoryTimes clientcore.DirectoryTimes

// ApplyTo puts the times into attributes, which are those of the directory's marker.
func (d *DirectoryTimes) ApplyTo(attributes *Attributes) {
	(*clientcore.DirectoryTimes)(d).ApplyTo(convert[*clientcore.Attributes](attributes))
}

// GetDirectoryTimes returns the current times of directories, each a key that ends in
// a slash, or "" for the root. Unlike Stat, it asks every partition.
func (c *Client) GetDirectoryTimes(ctx context.Context, directories ...string) ([]DirectoryTimes, error) {
	return convertResult[[]DirectoryTimes](c.getCore().GetDirectoryTimes(ctx, directories...))
}

// Scan visits every object under prefix as of one snapshot, which it returns, in
// no particular order and for as long as that takes. NewReader gives an object's
// content; none of it is collected meanwhile. It outlasts the loss of any node, unless the
// cluster's upgrade is not finalized and the records exceed 1 GiB or a quarter of the free space in os.TempDir.
func (c *Client) Scan(ctx context.Context, prefix string, visit func(Object) error) (Version, error) {
	return c.getCore().Scan(ctx, prefix, func(object clientcore.Object) error {
		return visit(convert[Object](object))
	})
}
