package mount

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// Pages grow, so that reading the first entries is cheap and reading a million is fast.
// Each page holds the directory's lock until the writes under it are stable, so those of a contended one start larger.
const firstPageLimit, contendedPageLimit, maxPageLimit = 256, 1024, 4096

const (
	// While the pages of all descriptors exceed maxPageMemory, a new one has at most minPageLimit entries.
	maxPageMemory, minPageLimit = 32 << 20, 64
	// pageEntryOverhead is the memory of an entry beside its key.
	pageEntryOverhead = 128
)

// openDirectory reads a directory in key order and holds one page of it.
type openDirectory struct {
	mutex   fstree.WaitMutex
	fileID  uint64
	offsets directoryOffsets
	// page starts with the latest reply, which had replyCount entries. The kernel
	// continues after any of them.
	page       []fuse.DirEntry
	replyCount int
	// pageSize is the descriptor's share of directoryServer.pageMemory.
	pageSize atomic.Int64
	// end is the position after page.
	end     listingPosition
	hasMore bool
	limit   int
}

func (fs *directoryServer) newOpenDirectory(fileID uint64) *openDirectory {
	return &openDirectory{mutex: fstree.NewWaitMutex(), fileID: fileID, offsets: directoryOffsets{totalSize: &fs.offsetMemory}}
}

func (fs *directoryServer) openDirectory(r *request) error {
	n, at, err := fs.nodes.GetNode(r.Pid, r.NodeId)
	if err != nil {
		return err
	}
	found, err := fstree.GetEffectiveDirectory(r, n.Tree, at)
	if errors.Is(err, unix.ENOENT) {
		found, err = fs.names.getRemovedDirectory(r)
	}
	if err == nil {
		err = permission.CheckAccess(&r.Caller, found.Key, &found.Info, unix.R_OK)
	}
	if err != nil {
		return err
	}
	fs.nodes.CountDirectoryDescriptors(r.NodeId, 1)
	fs.directoryMutex.Lock()
	defer fs.directoryMutex.Unlock()
	id := fs.nodes.NewHandleID()
	fs.directories[id], fusedevice.AddOutput[fuse.OpenOut](r).Fh = fs.newOpenDirectory(found.FileID), id
	return nil
}

func (fs *directoryServer) releaseDirectory(r *request) error {
	fs.nodes.CountDirectoryDescriptors(r.NodeId, -1)
	fs.directoryMutex.Lock()
	defer fs.directoryMutex.Unlock()
	id := fusedevice.GetInput[fuse.ReleaseIn](r).Fh
	if d := fs.directories[id]; d != nil {
		// The kernel sends a release after the last read, which the race detector cannot see.
		d.mutex.TryLock()
		fs.offsetMemory.Add(-d.offsets.size)
		fs.setPageSize(d, 0)
		delete(fs.directories, id)
	}
	return nil
}

// syncDirectory commits the new files of the directory.
func (fs *directoryServer) syncDirectory(r *request) error {
	n, at, err := fs.nodes.GetNode(r.Pid, r.NodeId)
	if err != nil || !n.IsVolumeDirectory() {
		return err
	}
	return volume.CommitNewFiles(r, fs.volume.FindNewFiles(at))
}

func (fs *directoryServer) readDirectory(r *request) error {
	input := fusedevice.GetInput[fuse.ReadIn](r)
	fs.directoryMutex.Lock()
	d := fs.directories[input.Fh]
	if d == nil && input.Offset == 0 {
		// The descriptor is from before a crash, and has no position to lose.
		d = fs.newOpenDirectory(0)
		fs.directories[input.Fh] = d
	}
	fs.directoryMutex.Unlock()
	if d == nil {
		return unix.ESTALE
	}
	if err := d.mutex.Lock(r); err != nil {
		return err
	}
	defer d.mutex.Unlock()
	if err := d.seek(input.Offset); err != nil {
		return err
	}
	for len(d.page) == 0 && d.hasMore {
		if err := fs.loadPage(r, d); err != nil {
			return err
		}
	}
	output := fuse.NewDirEntryList(r.GetBuffer(int(input.Size)), input.Offset)
	for d.replyCount < len(d.page) && output.AddDirEntry(d.page[d.replyCount]) {
		d.replyCount++
	}
	r.Data = output.Bytes()
	return nil
}

// seek makes page start after offset. Unless that continues the latest reply, the directory is listed again.
func (d *openDirectory) seek(offset uint64) error {
	index := slices.IndexFunc(d.page[:d.replyCount], func(child fuse.DirEntry) bool { return child.Off == offset })
	d.replyCount = 0
	if index >= 0 {
		d.page = d.page[index+1:]
		return nil
	}
	position, isKnown := d.offsets.findPosition(offset)
	if !isKnown {
		return unix.ESTALE
	}
	d.page, d.end, d.hasMore, d.limit = nil, position, true, firstPageLimit
	return nil
}

func (fs *directoryServer) setPageSize(d *openDirectory, size int64) {
	fs.pageMemory.Add(size - d.pageSize.Swap(size))
}

// loadPage lists the entries after d.end.
func (fs *directoryServer) loadPage(r *request, d *openDirectory) error {
	n, at, err := fs.nodes.GetNode(r.Pid, r.NodeId)
	if err != nil {
		return err
	}
	if n.IsVolumeDirectory() && n.Directory.Lock.IsContended() {
		d.limit = max(d.limit, contendedPageLimit)
	}
	d.page = nil
	fs.setPageSize(d, 0)
	if fs.pageMemory.Load() > maxPageMemory {
		d.limit = minPageLimit
	}
	children, err := n.Tree.List(r, at, d.end.after, d.limit)
	if err != nil {
		return err
	}
	pageSize := 0
	for index := range children.Entries {
		pageSize += len(children.Entries[index].Key) + pageEntryOverhead
	}
	fs.setPageSize(d, int64(pageSize))
	key := children.Key
	start := d.end.clone()
	var relativeKeys []string
	addEntry := func(relativeKey string, child fuse.DirEntry) {
		isHidden := d.end.advance(relativeKey)
		if isHidden {
			child.Name = formatAlias(relativeKey)
			fs.names.hiddenDirectories.Set(key+relativeKey, child.Ino)
		}
		d.page, relativeKeys = append(d.page, child), append(relativeKeys, relativeKey)
	}
	dotInodes := map[string]uint64{".": d.fileID}
	for _, name := range dotNames[start.dotCount:] {
		addEntry(name, fuse.DirEntry{Name: name, Mode: unix.S_IFDIR, Ino: dotInodes[name]})
	}
	for index := range children.Entries {
		child := &children.Entries[index]
		relativeKey := child.Key[len(key):]
		name := strings.TrimSuffix(relativeKey, "/")
		if !fs.names.isUsableName(n.Tree, key, name) {
			name = formatAlias(relativeKey)
		}
		if slices.Contains(start.hidingFiles, name) {
			// An earlier page had a file of this name. Unless that remains, the directory has replaced it.
			file, err := fs.volume.Store.Fetch(r, key+name)
			if err != nil {
				d.page, d.end = nil, start
				return err
			}
			if !file.Exists() {
				continue
			}
		}
		if child.Key != clientcore.ReservedPrefix {
			addEntry(relativeKey, fuse.DirEntry{Name: name, Mode: fstree.GetMode(child.Key, &child.Info), Ino: child.FileID})
		}
	}
	d.end.after, d.hasMore = strings.TrimPrefix(children.Next, key), children.Next != ""
	d.limit = min(4*d.limit, maxPageLimit)
	if len(d.page) > 0 {
		firstOffset := d.offsets.addPage(start, relativeKeys)
		for index := range d.page {
			d.page[index].Off = firstOffset + uint64(index)
		}
	}
	return nil
}
