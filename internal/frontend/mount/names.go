package mount

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

const (
	// localEntryTimeout is for /.txn and the names in a transaction, which only
	// this mount changes.
	localEntryTimeout = time.Minute
	// deviceAttribute holds the device number of a device file.
	deviceAttribute = "tierstore.device"
)

func isValidName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= fstree.MaxNameLength && !strings.Contains(name, "\x00")
}

// checkName tests the caller's access to the directory, and the name.
func (fs *nameServer) checkName(r *request, at *kernelcache.Location, access uint32) error {
	err := permission.CheckAccess(&r.Caller, at.Directory.Key, &at.Directory.Info, access)
	switch {
	case err != nil:
		return err
	case at.IsTooLong():
		return unix.ENAMETOOLONG
	case access&unix.W_OK != 0 && fs.isReserved(at.Parent.Tree, at.Path):
		return unix.EPERM
	}
	return nil
}

// isReserved reports whether path stands for no object.
func (fs *nameServer) isReserved(owner fstree.Tree, path string) bool {
	if strings.HasPrefix(path[strings.LastIndexByte(path, '/')+1:], directformat.FileName) {
		return true
	}
	name, _ := strings.CutPrefix(path, fs.volume.Store.Prefix)
	return owner != fstree.Tree(fs.transactions) && (name == volume.TransactionDirectoryName || path+"/" == clientcore.ReservedPrefix)
}

// getKnownLocation returns a name under the latest known state of the directory parentID.
func (fs *nameServer) getKnownLocation(r *request, parentID uint64, name string) (kernelcache.Location, error) {
	parent, directory, err := fs.nodes.GetDirectory(r.Pid, parentID)
	return kernelcache.Location{Parent: parent, Directory: directory, Name: name, Path: directory.Key + name}, err
}

// updateLocation reads the directory of at. If it is unchanged, it has been at its key
// ever since at.directory was read.
func (fs *nameServer) updateLocation(r *request, at *kernelcache.Location) (isChanged bool, _ error) {
	directory, err := fstree.GetEffectiveDirectory(r, at.Parent.Tree, at.Directory.GetAddress())
	if err != nil {
		return false, err
	}
	isChanged = directory.Version != at.Directory.Version && at.Parent.ID != kernelcache.RootNodeID && at.Parent.IsVolumeDirectory()
	at.Directory = directory
	if isChanged {
		at.Path = directory.Key + at.Name
		fs.nodes.NoteEntry(at.Parent, &directory)
	}
	return isChanged, nil
}

// locate checks that the caller may change the entries of the directory parentID.
func (fs *nameServer) locate(r *request, parentID uint64, name string) (kernelcache.Location, error) {
	at, err := fs.getKnownLocation(r, parentID, name)
	if err == nil {
		_, err = fs.updateLocation(r, &at)
	}
	if err == nil {
		err = fs.checkName(r, &at, unix.W_OK|unix.X_OK)
	}
	return at, err
}

// findInDirectory is find, and returns clientcore.ErrConflict if the directory may have moved meanwhile.
func (fs *nameServer) findInDirectory(r *request, at *kernelcache.Location, isProbablyFile bool) (fstree.Entry, error) {
	found, findErr := fs.find(r, at, isProbablyFile)
	if findErr != nil && !errors.Is(findErr, unix.ENOENT) || !at.Parent.IsVolumeDirectory() {
		return found, findErr
	}
	isChanged, err := fs.updateLocation(r, at)
	if isChanged || errors.Is(err, unix.ENOENT) {
		return fstree.Entry{}, clientcore.ErrConflict
	}
	return found, cmp.Or(err, findErr)
}

func (fs *nameServer) find(r *request, at *kernelcache.Location, isProbablyFile bool) (fstree.Entry, error) {
	if !fs.isReserved(at.Parent.Tree, at.Path) {
		found, err := at.Parent.Tree.Lookup(r, at.GetAddress(), isProbablyFile)
		if errors.Is(err, unix.ENOENT) {
			found, err = fs.findAliased(r, at)
		}
		if err == nil {
			err = found.ResolveAccess(r)
		}
		return found, err
	}
	if at.Parent.ID == kernelcache.RootNodeID && at.Name == volume.TransactionDirectoryName {
		return fs.transactions.Stat(r, fstree.Address{})
	}
	return fstree.Entry{}, unix.ENOENT
}

// addEntry replies with found. A name in the volume gets no timeout: one would
// start when the reply arrives, so a paused mount could extend it at will.
func (fs *nameServer) addEntry(r *request, at *kernelcache.Location, found *fstree.Entry) *kernelcache.Node {
	// A cached name in a view would bypass the check of search permission. The
	// view's root repeats the check of the volume's root, which .txn bypasses.
	isCached := found.Tree == fstree.Tree(fs.transactions) ||
		found.Tree != fstree.Tree(fs.volume) && at.Directory.GetMode()&0o111 == 0o111 && !needsLookupCheck(&at.Directory, found)
	n, size := fs.cache.AddLookup(volume.Caller{Request: r}, at, found, isCached)
	output := fusedevice.AddOutput[fuse.EntryOut](r)
	output.NodeId = n.ID
	if isCached {
		output.SetEntryTimeout(localEntryTimeout)
	}
	fillAttributes(&output.Attr, found)
	output.Size = uint64(size)
	return n
}

// getNewAttributes returns the owner and mode of an object that the caller creates.
func getNewAttributes(r *request, at *kernelcache.Location, mode uint32) clientcore.Attributes {
	attributes := clientcore.Attributes{Mode: mode, UID: r.Uid, GID: r.Gid}
	if at.Directory.Mode&unix.S_ISGID != 0 {
		attributes.GID = at.Directory.GID
		if mode&unix.S_IFMT == unix.S_IFDIR {
			attributes.Mode |= unix.S_ISGID
		} else if mode&unix.S_ISGID != 0 && !permission.CanKeepSetGID(&r.Caller, attributes.GID, &at.Directory.Info) {
			attributes.Mode &^= unix.S_ISGID
		}
	}
	return attributes
}

func (fs *nameServer) addObject(r *request, name string, mode uint32, content []byte, extended ...clientcore.ExtendedAttribute) error {
	at, err := fs.locate(r, r.NodeId, name)
	if err != nil {
		return err
	}
	target, attributes := at.GetAddress(), getNewAttributes(r, &at, mode)
	attributes.Extended = extended
	if mode&unix.S_IFMT == unix.S_IFDIR {
		target.Key += "/"
	}
	created, err := at.Parent.Tree.Add(r, target, attributes, content)
	if err == nil {
		fs.addEntry(r, &at, &created)
	}
	return err
}

func (fs *nameServer) makeDirectory(r *request) error {
	name, _ := fusedevice.CutName(fusedevice.GetPayload[fuse.MkdirIn](r))
	return fs.addObject(r, name, unix.S_IFDIR|fusedevice.GetInput[fuse.MkdirIn](r).Mode&0o7777, nil)
}

func (fs *nameServer) makeNode(r *request) error {
	input := fusedevice.GetInput[fuse.MknodIn](r)
	name, _ := fusedevice.CutName(fusedevice.GetPayload[fuse.MknodIn](r))
	if fileType := input.Mode & unix.S_IFMT; fileType == unix.S_IFCHR || fileType == unix.S_IFBLK {
		return fs.addObject(r, name, input.Mode, nil, clientcore.ExtendedAttribute{Name: deviceAttribute, Value: strconv.FormatUint(uint64(input.Rdev), 10)})
	}
	return fs.addObject(r, name, input.Mode, nil)
}

func (fs *nameServer) makeSymlink(r *request) error {
	name, rest := fusedevice.CutName(fusedevice.GetPayload[fuse.InHeader](r))
	target, _ := fusedevice.CutName(rest)
	return fs.addObject(r, name, unix.S_IFLNK|0o777, []byte(target))
}

func (fs *nameServer) readLink(r *request) error {
	n, at, err := fs.nodes.GetNode(r.Pid, r.NodeId)
	if err == nil {
		err = checkLinkCall(r, n)
	}
	if err == nil {
		r.Data, err = n.Tree.ReadLink(r, at)
	}
	if err == nil && n.Tree != fstree.Tree(fs.volume) {
		var target string
		target, err = fs.confineLink(r, n.Tree, at.Key, string(r.Data))
		if err != nil {
			// ENOENT is that of the target.
			return err
		}
		r.Data = []byte(target)
	}
	if len(r.Data) >= unix.PathMax {
		return unix.ENAMETOOLONG
	}
	return fstree.StaleIfAbsent(err)
}

func checkType(found *fstree.Entry, isDirectory bool) error {
	switch {
	case fstree.IsDirectoryKey(found.Key) == isDirectory:
		return nil
	case isDirectory:
		return unix.ENOTDIR
	}
	return unix.EISDIR
}

func (fs *nameServer) removeName(r *request) error {
	name, _ := fusedevice.CutName(fusedevice.GetPayload[fuse.InHeader](r))
	isDirectory := r.Opcode == fusedevice.OpRmdir
	return fs.volume.Store.RetryConflicts(func() error {
		at, err := fs.locate(r, r.NodeId, name)
		if err != nil {
			return err
		}
		target, err := fs.findInDirectory(r, &at, !isDirectory)
		if err != nil {
			return err
		}
		if err := permission.CheckRemoval(&r.Caller, &at.Directory, &target); err != nil {
			return err
		}
		if err := checkType(&target, isDirectory); err != nil {
			return err
		}
		fs.nodes.NotePendingRemoval(at.Parent, &target)
		if err := at.Parent.Tree.Remove(r, &target); err != nil {
			return err
		}
		fs.nodes.RemoveName(at.Parent, name)
		return nil
	})
}

func (fs *nameServer) rename(r *request) error {
	payload, flags := fusedevice.GetPayload[fusedevice.RenameInput](r), uint32(0)
	if r.Opcode == fusedevice.OpRename2 {
		payload, flags = fusedevice.GetPayload[fuse.RenameIn](r), fusedevice.GetInput[fuse.RenameIn](r).Flags
	}
	if flags&^unix.RENAME_NOREPLACE != 0 {
		return unix.EINVAL
	}
	name, rest := fusedevice.CutName(payload)
	newName, _ := fusedevice.CutName(rest)
	var c fstree.Contention
	return fs.volume.Store.RetryConflicts(func() error {
		from, sourceErr := fs.locate(r, r.NodeId, name)
		if sourceErr != nil && !errors.Is(sourceErr, unix.EACCES) {
			return sourceErr
		}
		// A removed directory or a cycle is reported before any permission.
		to, err := fs.locate(r, fusedevice.GetInput[fusedevice.RenameInput](r).NewDirectory, newName)
		err = cmp.Or(err, sourceErr)
		isLocated := err == nil || errors.Is(err, unix.EACCES)
		if isLocated && from.Parent.Tree == to.Parent.Tree && strings.HasPrefix(to.Path, from.Path+"/") {
			return unix.EINVAL
		}
		// The rename of a name onto itself needs no write permission.
		if err != nil && (!isLocated || from.Path != to.Path) {
			return err
		}
		if from.Parent.Tree != to.Parent.Tree {
			return unix.EXDEV
		}
		return fs.moveEntry(r, &from, &to, flags != 0, &c)
	})
}

func (fs *nameServer) moveEntry(r *request, from, to *kernelcache.Location, isExclusive bool, c *fstree.Contention) error {
	source, err := fs.findInDirectory(r, from, fs.nodes.PredictFile(from.Parent, from.Name))
	if err != nil {
		return err
	}
	if from.Path == to.Path {
		if isExclusive {
			return unix.EEXIST
		}
		// The kernel has two entries for the name, and moves one onto the other.
		fs.nodes.MoveName(from, to, &source)
		return nil
	}
	isDirectory := fstree.IsDirectoryKey(source.Key)
	if err := permission.CheckRemoval(&r.Caller, &from.Directory, &source); err != nil {
		return err
	}
	target, err := fs.findInDirectory(r, to, false)
	switch {
	case errors.Is(err, unix.ENOENT):
		target, err = fstree.Entry{Tree: source.Tree, Key: to.Path, Ancestors: to.GetAddress().Ancestors}, nil
		if isDirectory {
			target.Key += "/"
		}
	case err != nil:
	case isExclusive:
		err = unix.EEXIST
	default:
		err = permission.CheckRemoval(&r.Caller, &to.Directory, &target)
		if err == nil {
			err = checkType(&target, isDirectory)
		}
	}
	if err == nil && isDirectory && from.Directory.Key != to.Directory.Key {
		err = permission.CheckAccess(&r.Caller, source.Key, &source.Info, unix.W_OK)
	}
	if err != nil {
		return err
	}
	if fstree.IsAtOrUnder(target.Key, source.Key) {
		return unix.EINVAL
	}
	if err := from.Parent.Tree.Rename(r, &source, &target, c); err != nil {
		return err
	}
	source.Key, source.Ancestors = target.Key, target.Ancestors
	fs.nodes.MoveName(from, to, &source)
	return nil
}
