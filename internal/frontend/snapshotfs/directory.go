package snapshotfs

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// pageLength is the number of entries that a listing fetches at once.
const pageLength = 2000

// findChild returns the entry of parent with name, or nil. As in the mount of the current state, a file hides
// the directory of its name, and an entry that has a name hides an alias.
func (fs *fileSystem) findChild(ctx context.Context, parent *node, name string) (*node, error) {
	if len(name) > fstree.MaxNameLength {
		return nil, unix.ENAMETOOLONG
	}
	var reads []clientcore.ReadRequest
	for _, key := range []string{parent.key + name, parent.key + name + "/"} {
		if object.ValidateKey(key) == nil && key != clientcore.ReservedPrefix {
			reads = append(reads, clientcore.ReadRequest{Key: key})
		}
	}
	objects, err := fs.snapshot.ReadMany(ctx, reads...)
	if err != nil {
		return nil, err
	}
	for _, found := range objects {
		if found.Exists() {
			return newNode(found.Key, found.Info, parent), nil
		}
	}
	if len(reads) == 2 {
		// Earlier releases could delete a directory's marker and keep its keys.
		page, err := fs.snapshot.List(ctx, clientcore.ListRequest{Prefix: reads[1].Key, Limit: 1})
		if err != nil {
			return nil, err
		} else if len(page.Entries) > 0 {
			return newNode(reads[1].Key, clientcore.Info{}, parent), nil
		}
	}
	for l := newListing(parent); mount.MayBeAlias(name); l.dropEntry() {
		entry, err := l.peekEntry(ctx, fs.snapshot)
		if entry == nil {
			return nil, err
		} else if entry.name == name {
			return entry.node, nil
		}
	}
	return nil, nil
}

// listingEntry is an entry of a directory. node is nil for "." and "..".
type listingEntry struct {
	name string
	node *node
}

// listing is a position in a directory. The offset of an entry is its index, which is the same in every listing.
type listing struct {
	directory *node
	// entries holds the fetched entries from offset on.
	entries []listingEntry
	offset  uint64
	after   string
	hasMore bool
	// files holds the listed files whose names start the last key. Each hides a directory that may follow.
	files []string
}

func newListing(directory *node) listing {
	return listing{directory: directory, entries: []listingEntry{{name: "."}, {name: ".."}}, after: directory.key, hasMore: true}
}

// peekEntry returns the entry at l.offset, or nil after the last.
func (l *listing) peekEntry(ctx context.Context, snapshot *clientcore.Snapshot) (*listingEntry, error) {
	for len(l.entries) == 0 {
		if !l.hasMore {
			return nil, nil
		}
		page, err := snapshot.List(ctx, clientcore.ListRequest{Prefix: l.directory.key, After: l.after, Delimiter: "/", Limit: pageLength})
		if err != nil {
			return nil, err
		}
		l.hasMore = page.HasMore && len(page.Entries) > 0
		for index := range page.Entries {
			l.addEntry(&page.Entries[index])
		}
	}
	return &l.entries[0], nil
}

func (l *listing) addEntry(entry *clientcore.ListEntry) {
	l.after = entry.Key
	if entry.Key == clientcore.ReservedPrefix {
		return
	}
	relativeKey := entry.Key[len(l.directory.key):]
	name, isDirectory := strings.CutSuffix(relativeKey, "/")
	l.files = slices.DeleteFunc(l.files, func(file string) bool { return !strings.HasPrefix(relativeKey, file) })
	if !mount.IsValidName(name) || slices.Contains(l.files, name) {
		name = mount.FormatAlias(relativeKey)
	} else if !isDirectory {
		l.files = append(l.files, name)
	}
	l.entries = append(l.entries, listingEntry{name, newNode(entry.Key, entry.Info, l.directory)})
}

func (l *listing) dropEntry() { l.entries, l.offset = l.entries[1:], l.offset+1 }

// openDirectory is the handle of a directory.
type openDirectory struct {
	mutex sync.Mutex
	listing
}

// OpenDir implements fuse.RawFileSystem.
func (fs *fileSystem) OpenDir(_ <-chan struct{}, input *fuse.OpenIn, output *fuse.OpenOut) fuse.Status {
	return fs.serveNode(input.NodeId, func(_ context.Context, n *node) error {
		output.Fh, output.OpenFlags = fs.lastHandle.Add(1), fuse.FOPEN_CACHE_DIR|fuse.FOPEN_KEEP_CACHE
		fs.directories.Store(output.Fh, &openDirectory{listing: newListing(n)})
		return nil
	})
}

// ReleaseDir implements fuse.RawFileSystem.
func (fs *fileSystem) ReleaseDir(input *fuse.ReleaseIn) { fs.directories.Delete(input.Fh) }

// ReadDir implements fuse.RawFileSystem.
func (fs *fileSystem) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, output *fuse.DirEntryList) fuse.Status {
	return fs.readDirectory(input, func(entry fuse.DirEntry, _ *node) bool { return output.AddDirEntry(entry) })
}

// ReadDirPlus implements fuse.RawFileSystem.
func (fs *fileSystem) ReadDirPlus(_ <-chan struct{}, input *fuse.ReadIn, output *fuse.DirEntryList) fuse.Status {
	return fs.readDirectory(input, func(entry fuse.DirEntry, n *node) bool {
		lookup := output.AddDirLookupEntry(entry)
		// Only a lookup tells whether another entry hides an alias.
		if lookup != nil && n != nil && !mount.MayBeAlias(entry.Name) {
			fs.nodes.addLookup(n, lookup)
		}
		return lookup != nil
	})
}

// readDirectory passes the entries from input.Offset to addEntry until it returns false.
func (fs *fileSystem) readDirectory(input *fuse.ReadIn, addEntry func(fuse.DirEntry, *node) bool) fuse.Status {
	handle, _ := fs.directories.Load(input.Fh)
	d, isOpen := handle.(*openDirectory)
	if !isOpen {
		return fuse.EBADF
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return fs.serveNode(input.NodeId, func(ctx context.Context, directory *node) error {
		if input.Offset < d.offset {
			d.listing = newListing(directory)
		}
		for ; ; d.dropEntry() {
			// A reply that has entries ends with its page, so that an error loses none of them.
			if d.offset > input.Offset && len(d.entries) == 0 {
				return nil
			}
			entry, err := d.peekEntry(ctx, fs.snapshot)
			if entry == nil {
				return err
			}
			status := &cmp.Or(entry.node, directory).status
			listed := fuse.DirEntry{Name: entry.name, Mode: status.Mode, Ino: status.Ino, Off: d.offset + 1}
			if d.offset >= input.Offset && !addEntry(listed, entry.node) {
				return nil
			}
		}
	})
}
