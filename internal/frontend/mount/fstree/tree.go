package fstree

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

// Entry is a file or directory. The key of a directory ends in a slash, except
// that the root of the whole store has the empty key.
type Entry struct {
	Tree Tree
	Key  string
	// Ancestors is used only in the volume.
	Ancestors *Ancestry
	clientcore.Info
	IsUnlinked bool
	// WriteBuffer, if not nil, identifies the uncommitted changes that Info includes. It is only compared.
	WriteBuffer any
}

// GetAddress returns the identity and the position of e.
func (e *Entry) GetAddress() Address { return Address{e.Key, e.FileID, e.Ancestors} }

// ResolveAccess completes an entry that its tree has returned.
func (e *Entry) ResolveAccess(r *request) (err error) {
	if e.Mode != 0 || e.Tree == nil {
		return nil
	}
	e.Attributes, err = e.Tree.CompleteAccess(r, e.GetAddress(), e.Attributes)
	return err
}

// Change is an update of attributes or size.
type Change struct {
	Attributes clientcore.Attributes
	Mask       clientcore.AttributeMask
	IsResize   bool
	Size       int64
	// IsConditional says that the change is valid only for the version that it
	// was computed from.
	IsConditional bool
}

// KeepsOwnerAndMode reports whether c only repeats the owner or mode that current
// has, as cp -a and tar do. Its commit would change nothing but the ChangeTime.
func (c *Change) KeepsOwnerAndMode(current *Entry) bool {
	const ownerAndMode = clientcore.SetUID | clientcore.SetGID | clientcore.SetMode
	if c.Mask == 0 || c.Mask&^ownerAndMode != 0 || c.IsResize || len(c.Attributes.Extended) > 0 {
		return false
	}
	merged := clientcore.Attributes{Mode: current.Mode, UID: current.UID, GID: current.GID}
	merged.Merge(&c.Attributes, c.Mask)
	return merged.Mode == current.Mode && merged.UID == current.UID && merged.GID == current.GID
}

// Editor checks permissions against the current state and returns the change.
type Editor func(*Entry) (Change, error)

// Listing is one page of a directory's children in key order.
type Listing struct {
	// Key is that of the directory.
	Key     string
	Entries []clientcore.ListEntry
	// Next is the position after which the next page starts; it is empty on the last page.
	Next string
}

// Tree is a namespace: the volume, one transaction's view of it, or the
// directory of the views. A method that takes an address acts on the object with that
// identity, wherever it has moved, and returns ENOENT if it is gone. lookup, create and add
// take the address of a name, without a fileID.
type Tree interface {
	// Lookup returns the file of a name, or else the directory. isProbablyFile
	// selects the cheapest requests and changes no result.
	Lookup(r *request, at Address, isProbablyFile bool) (Entry, error)
	// GetDirectory is for permission checks.
	GetDirectory(r *request, at Address) (Entry, error)
	// Stat returns attributes that the caller will see.
	Stat(r *request, at Address) (Entry, error)
	// List returns the children whose names, with the final slash of a directory, follow after.
	List(r *request, at Address, after string, limit int) (Listing, error)
	Open(r *request, at Address, flags uint32) (Descriptor, Entry, error)
	// Create opens a file that was absent at its lookup.
	Create(r *request, at Address, attributes clientcore.Attributes, flags uint32) (Descriptor, Entry, error)
	// Add creates an object, or returns EEXIST.
	Add(r *request, at Address, attributes clientcore.Attributes, content []byte) (Entry, error)
	ReadLink(r *request, at Address) ([]byte, error)
	Update(r *request, at Address, edit Editor) (Entry, error)
	// CompleteAccess returns attributes, which have no mode, with the owner and permissions that at inherits.
	// A pointer would move the entry of every lookup to the heap.
	CompleteAccess(r *request, at Address, attributes clientcore.Attributes) (clientcore.Attributes, error)
	// Remove and rename return clientcore.ErrConflict if the entries are outdated.
	Remove(r *request, target *Entry) error
	// Rename moves source to target, whose Info is zero if it is absent.
	Rename(r *request, source, target *Entry, c *Contention) error
}

// Descriptor is an open file of a tree.
type Descriptor interface {
	// Read sets r.Data.
	Read(r *request, input *fuse.ReadIn) error
	Write(r *request, input *fuse.WriteIn, data []byte) error
	Stat(r *request) (Entry, error)
	Update(r *request, edit Editor) (Entry, error)
	// Flush is called on every close of a writable descriptor.
	Flush(r *request, lockOwner uint64) error
	Sync(r *request) error
	Release()
}

// GetMode returns the type and the permissions.
func (e *Entry) GetMode() uint32 { return GetMode(e.Key, &e.Info) }

// NewInfo describes an object that has not been committed.
func NewInfo(attributes clientcore.Attributes) clientcore.Info {
	now := time.Now().UnixNano()
	attributes.AccessTime, attributes.ModifyTime, attributes.ChangeTime = now, now, now
	return clientcore.Info{FileID: rand.Uint64() | 1, Attributes: attributes}
}

// GetOtherTypeKey returns the directory key for a file key and the reverse.
func GetOtherTypeKey(key string) string {
	if path, isDirectory := strings.CutSuffix(key, "/"); isDirectory {
		return path
	}
	return key + "/"
}

// NewListing converts a page of the directory at key, and merges the uncommitted
// entries that fall inside it. An uncommitted entry without a FileID is a deletion.
func NewListing(key, after string, page clientcore.ListPage, uncommitted []clientcore.ListEntry) Listing {
	result := Listing{Key: key, Entries: page.Entries}
	if page.HasMore && len(page.Entries) > 0 {
		result.Next = page.Entries[len(page.Entries)-1].Key
	}
	for _, local := range uncommitted {
		if object.GetParent(local.Key) != key || local.Key <= after || result.Next != "" && local.Key > result.Next {
			continue
		}
		index, found := slices.BinarySearchFunc(result.Entries, local.Key, func(entry clientcore.ListEntry, key string) int {
			return strings.Compare(entry.Key, key)
		})
		if found {
			result.Entries = slices.Delete(result.Entries, index, index+1)
		}
		if local.FileID != 0 {
			result.Entries = slices.Insert(result.Entries, index, local)
		}
	}
	return result
}

// GetRange returns the part of [offset, offset+length) that lies inside data.
func GetRange(data []byte, offset, length int64) []byte {
	size := int64(len(data))
	return data[min(offset, size):min(offset+length, size)]
}

// CheckFileSize returns EFBIG above clientcore.MaxObjectSize.
func CheckFileSize(size uint64) error {
	if size > clientcore.MaxObjectSize {
		return unix.EFBIG
	}
	return nil
}

// Contention is what the earlier attempts of one rename have met.
type Contention struct {
	SourceConflictCount int
	// IsTargetContended says that another rename has taken the target's name first.
	IsTargetContended bool
	// ReservedVersion is the version that this rename's reservation gave to the target.
	ReservedVersion clientcore.Version
}

// GetMode returns the st_mode of the object at key. An object that was written
// without a mode is accessible to every user.
func GetMode(key string, info *clientcore.Info) uint32 {
	isDirectory, fileType := IsDirectoryKey(key), info.Mode&unix.S_IFMT
	switch {
	case isDirectory && info.Mode == 0:
		return unix.S_IFDIR | 0o777
	case isDirectory:
		return unix.S_IFDIR | info.Mode&0o7777
	case info.Mode == 0:
		return unix.S_IFREG | 0o666
	case slices.Contains([]uint32{unix.S_IFLNK, unix.S_IFIFO, unix.S_IFSOCK, unix.S_IFCHR, unix.S_IFBLK}, fileType):
		return fileType | info.Mode&0o7777
	}
	return unix.S_IFREG | info.Mode&0o7777
}

// GetEffectiveDirectory is Tree.GetDirectory with inherited access.
func GetEffectiveDirectory(r *request, owner Tree, at Address) (Entry, error) {
	directory, err := owner.GetDirectory(r, at)
	if err == nil {
		err = directory.ResolveAccess(r)
	}
	return directory, err
}
