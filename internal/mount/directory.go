package mount

import (
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/mount/fusedevice"
)

// Pages grow, so that reading the first entries is cheap and reading a million is fast.
const firstPageLimit, maxPageLimit = 256, 4096

// openDirectory reads a directory in key order and holds one page of it. The
// offset of an entry is its index, so a seek backwards lists again.
type openDirectory struct {
	mutex  waitMutex
	fileID uint64
	// page starts at index start. next is the listing's position after it, or "".
	page  []fuse.DirEntry
	start uint64
	next  string
	limit int
	// hidingFiles holds the files whose name is a prefix of the latest key. One
	// of them may hide a later directory of the same name.
	hidingFiles []string
}

func (fs *fileSystem) openDirectory(r *request) error {
	n, key, err := fs.nodes.getNode(r.NodeId)
	if err != nil {
		return err
	}
	found, err := n.tree.getDirectory(r, key)
	if err == nil {
		err = checkAccess(&r.Caller, key, &found.Info, unix.R_OK)
	}
	if err != nil {
		return staleIfAbsent(err)
	}
	fs.nodes.mutex.Lock()
	defer fs.nodes.mutex.Unlock()
	fs.nodes.lastID++
	fs.nodes.directories[fs.nodes.lastID] = &openDirectory{mutex: newWaitMutex(), fileID: found.FileID}
	fusedevice.AddOutput[fuse.OpenOut](r).Fh = fs.nodes.lastID
	return nil
}

func (fs *fileSystem) releaseDirectory(r *request) error {
	fs.nodes.mutex.Lock()
	defer fs.nodes.mutex.Unlock()
	delete(fs.nodes.directories, fusedevice.GetInput[fuse.ReleaseIn](r).Fh)
	return nil
}

func (fs *fileSystem) readDirectory(r *request) error {
	input := fusedevice.GetInput[fuse.ReadIn](r)
	fs.nodes.mutex.Lock()
	d := fs.nodes.directories[input.Fh]
	if d == nil && input.Offset == 0 {
		// The descriptor is from before a crash, and has no position to lose.
		d = &openDirectory{mutex: newWaitMutex()}
		fs.nodes.directories[input.Fh] = d
	}
	fs.nodes.mutex.Unlock()
	if d == nil {
		return unix.ESTALE
	}
	if err := d.mutex.lock(r); err != nil {
		return err
	}
	defer d.mutex.unlock()
	if input.Offset == 0 || input.Offset < d.start || d.limit == 0 {
		if err := fs.loadPage(r, d, true); err != nil {
			return err
		}
	}
	for input.Offset >= d.start+uint64(len(d.page)) && d.next != "" {
		if err := fs.loadPage(r, d, false); err != nil {
			return err
		}
	}
	output := fuse.NewDirEntryList(r.GetBuffer(int(input.Size)), input.Offset)
	for _, child := range d.page[min(input.Offset-d.start, uint64(len(d.page))):] {
		if !output.AddDirEntry(child) {
			break
		}
	}
	r.Data = output.Bytes()
	return nil
}

func (fs *fileSystem) loadPage(r *request, d *openDirectory, isFirst bool) error {
	n, key, err := fs.nodes.getNode(r.NodeId)
	if err != nil {
		return err
	}
	after, limit := key+d.next, min(4*d.limit, maxPageLimit)
	if isFirst {
		after, limit = key, firstPageLimit
	}
	children, err := n.tree.list(r, key, after, limit)
	if err != nil {
		return err
	}
	d.start, d.page, d.limit, d.next = d.start+uint64(len(d.page)), d.page[:0], limit, strings.TrimPrefix(children.next, key)
	if isFirst {
		d.start, d.hidingFiles = 0, nil
		d.page = append(d.page, fuse.DirEntry{Name: ".", Mode: unix.S_IFDIR, Ino: d.fileID}, fuse.DirEntry{Name: "..", Mode: unix.S_IFDIR})
	}
	for index := range children.entries {
		child := &children.entries[index]
		name, isDirectory := strings.CutSuffix(child.Key[len(key):], "/")
		if !d.isHidden(name, isDirectory) && isValidName(name) && !fs.isReserved(n.tree, child.Key[:len(key)+len(name)]) {
			d.page = append(d.page, fuse.DirEntry{Name: name, Mode: getMode(child.Key, &child.Info), Ino: child.FileID})
		}
	}
	return nil
}

// isHidden must see every entry in key order.
func (d *openDirectory) isHidden(name string, isDirectory bool) bool {
	for count := len(d.hidingFiles); count > 0 && !strings.HasPrefix(name, d.hidingFiles[count-1]); count-- {
		d.hidingFiles = d.hidingFiles[:count-1]
	}
	if !isDirectory {
		d.hidingFiles = append(d.hidingFiles, name)
	}
	return isDirectory && len(d.hidingFiles) > 0 && d.hidingFiles[len(d.hidingFiles)-1] == name
}
