package mount

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// entry is a file or directory. The key of a directory ends in a slash, except
// that the root of the whole store has the empty key.
type entry struct {
	tree tree
	key  string
	// ancestors is used only in the volume.
	ancestors *ancestry
	clientcore.Info
	isUnlinked bool
	// writeBuffer, if not nil, identifies the uncommitted changes that Info includes.
	writeBuffer *writeBuffer
}

func (e *entry) getAddress() address { return address{e.key, e.FileID, e.ancestors} }

// change is an update of attributes or size.
type change struct {
	attributes clientcore.Attributes
	mask       clientcore.AttributeMask
	isResize   bool
	size       int64
	// isConditional says that the change is valid only for the version that it
	// was computed from.
	isConditional bool
}

// keepsOwnerAndMode reports whether c only repeats the owner or mode that current
// has, as cp -a and tar do. Its commit would change nothing but the ChangeTime.
func (c *change) keepsOwnerAndMode(current *entry) bool {
	const ownerAndMode = clientcore.SetUID | clientcore.SetGID | clientcore.SetMode
	if c.mask == 0 || c.mask&^ownerAndMode != 0 || c.isResize || len(c.attributes.Extended) > 0 {
		return false
	}
	merged := clientcore.Attributes{Mode: current.Mode, UID: current.UID, GID: current.GID}
	merged.Merge(&c.attributes, c.mask)
	return merged.Mode == current.Mode && merged.UID == current.UID && merged.GID == current.GID
}

// editor checks permissions against the current state and returns the change.
type editor func(*entry) (change, error)

// listing is one page of a directory's children in key order.
type listing struct {
	// key is that of the directory.
	key     string
	entries []clientcore.ListEntry
	// next is the position after which the next page starts; it is empty on the last page.
	next string
}

// tree is a namespace: the volume, one transaction's view of it, or the
// directory of the views. A method that takes an address acts on the object with that
// identity, wherever it has moved, and returns ENOENT if it is gone. lookup, create and add
// take the address of a name, without a fileID.
type tree interface {
	// lookup returns the file of a name, or else the directory. isProbablyFile
	// selects the cheapest requests and changes no result.
	lookup(r *request, at address, isProbablyFile bool) (entry, error)
	// getDirectory is for permission checks.
	getDirectory(r *request, at address) (entry, error)
	// stat returns attributes that the caller will see.
	stat(r *request, at address) (entry, error)
	// list returns the children whose names, with the final slash of a directory, follow after.
	list(r *request, at address, after string, limit int) (listing, error)
	open(r *request, at address, flags uint32) (descriptor, entry, error)
	// create opens a file that was absent at its lookup.
	create(r *request, at address, attributes clientcore.Attributes, flags uint32) (descriptor, entry, error)
	// add creates an object, or returns EEXIST.
	add(r *request, at address, attributes clientcore.Attributes, content []byte) (entry, error)
	readLink(r *request, at address) ([]byte, error)
	update(r *request, at address, edit editor) (entry, error)
	// remove and rename return clientcore.ErrConflict if the entries are outdated.
	remove(r *request, target *entry) error
	// rename moves source to target, whose Info is zero if it is absent.
	rename(r *request, source, target *entry, c *contention) error
}

// descriptor is an open file of a tree.
type descriptor interface {
	// read sets r.Data.
	read(r *request, input *fuse.ReadIn) error
	write(r *request, input *fuse.WriteIn, data []byte) error
	stat(r *request) (entry, error)
	update(r *request, edit editor) (entry, error)
	// flush is called on every close of a writable descriptor.
	flush(r *request, lockOwner uint64) error
	sync(r *request) error
	release()
}

func (e *entry) getMode() uint32 { return getMode(e.key, &e.Info) }

// newInfo describes an object that has not been committed.
func newInfo(attributes clientcore.Attributes) clientcore.Info {
	now := time.Now().UnixNano()
	attributes.AccessTime, attributes.ModifyTime, attributes.ChangeTime = now, now, now
	return clientcore.Info{FileID: rand.Uint64() | 1, Attributes: attributes}
}

// getOtherTypeKey returns the directory key for a file key and the reverse.
func getOtherTypeKey(key string) string {
	if path, isDirectory := strings.CutSuffix(key, "/"); isDirectory {
		return path
	}
	return key + "/"
}

// newListing converts a page of the directory at key, and merges the uncommitted
// entries that fall inside it. An uncommitted entry without a FileID is a deletion.
func newListing(key, after string, page clientcore.ListPage, uncommitted []clientcore.ListEntry) listing {
	result := listing{key: key, entries: page.Entries}
	if page.HasMore && len(page.Entries) > 0 {
		result.next = page.Entries[len(page.Entries)-1].Key
	}
	for _, local := range uncommitted {
		if object.GetParent(local.Key) != key || local.Key <= after || result.next != "" && local.Key > result.next {
			continue
		}
		index, found := slices.BinarySearchFunc(result.entries, local.Key, func(entry clientcore.ListEntry, key string) int {
			return strings.Compare(entry.Key, key)
		})
		if found {
			result.entries = slices.Delete(result.entries, index, index+1)
		}
		if local.FileID != 0 {
			result.entries = slices.Insert(result.entries, index, local)
		}
	}
	return result
}

// getRange returns the part of [offset, offset+length) that lies inside data.
func getRange(data []byte, offset, length int64) []byte {
	size := int64(len(data))
	return data[min(offset, size):min(offset+length, size)]
}

func checkFileSize(size uint64) error {
	if size > clientcore.MaxObjectSize {
		return unix.EFBIG
	}
	return nil
}
