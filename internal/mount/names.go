package mount

import (
	"bytes"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/mount/fusedevice"
	"tierstore.example/tierstore/internal/object"
)

const (
	// localEntryTimeout is for /.txn and the names in a transaction, which only
	// this mount changes.
	localEntryTimeout  = time.Minute
	overloadRetryDelay = 100 * time.Millisecond
	maxNameLength      = 255
	// deviceAttribute holds the device number of a device file.
	deviceAttribute = "tierstore.device"
)

func isValidName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= maxNameLength && !strings.Contains(name, "\x00")
}

// cutName splits a NUL-terminated name from payload.
func cutName(payload []byte) (string, []byte) {
	name, rest, _ := bytes.Cut(payload, []byte{0})
	return string(name), rest
}

// location is a name in a directory that the caller may search.
type location struct {
	parent *node
	// directory is zero if no permission depends on it.
	directory entry
	name      string
	// path is the key that a file of this name has.
	path string
}

// isReserved reports whether path is in the root and stands for no object.
func (fs *fileSystem) isReserved(owner tree, path string) bool {
	name, _ := strings.CutPrefix(path, fs.volume.prefix)
	return owner != tree(fs.transactions) && (name == transactionDirectoryName || path+"/" == client.ReservedPrefix)
}

// locate checks that the caller has access to the directory parentID.
func (fs *fileSystem) locate(r *request, parentID uint64, name string, access uint32) (location, error) {
	parent, key, err := fs.nodes.getNode(parentID)
	if err != nil {
		return location{}, err
	}
	var directory entry
	// The superuser may search any directory, and one that is gone has no entries.
	if r.Uid != 0 || access != unix.X_OK || parent.tree != tree(fs.volume) {
		if directory, err = parent.tree.getDirectory(r, key); err == nil {
			err = checkAccess(&r.Caller, key, &directory.Info, access)
		}
	}
	path := key + name
	switch {
	case err != nil:
	case len(name) > maxNameLength || object.ValidateKey(path+"/") != nil:
		err = unix.ENAMETOOLONG
	case access&unix.W_OK != 0 && fs.isReserved(parent.tree, path):
		err = unix.EPERM
	}
	return location{parent, directory, name, path}, err
}

func (fs *fileSystem) find(r *request, at *location, isProbablyFile bool) (entry, error) {
	if !fs.isReserved(at.parent.tree, at.path) {
		return at.parent.tree.lookup(r, at.path, isProbablyFile)
	}
	if at.parent.id == rootNodeID && at.name == transactionDirectoryName {
		return fs.transactions.stat(r, "")
	}
	return entry{}, unix.ENOENT
}

func (fs *fileSystem) lookup(r *request) error {
	name, _ := cutName(fusedevice.GetPayload[fuse.InHeader](r))
	parent, _, err := fs.nodes.getNode(r.NodeId)
	if err != nil {
		return err
	} else if parent.tree != tree(fs.transactions) && r.State == nil && r.CanSuspend() {
		r.State = notSuspended
	}
	err = fs.lookupName(r, name)
	// After a failed lookup the kernel drops every name below a directory and
	// detaches the mounts there, so the lookup of a known directory is retried in an overload.
	for errors.Is(err, client.ErrOverloaded) && fs.nodes.isKnownDirectory(parent, name) && clock.Sleep(r.GetContext(), overloadRetryDelay) == nil {
		err = fs.lookupName(r, name)
	}
	miss, isMiss := errors.AsType[*missError](err)
	if !isMiss {
		return err
	}
	fs.volume.suspend(r, parent.tree != tree(fs.volume) || parent.history.predictRead(), miss.keys)
	fs.volume.prefetchPredicted(fs.nodes.predictDescendants(parent, name))
	return fusedevice.Suspended
}

func (fs *fileSystem) lookupName(r *request, name string) error {
	at, err := fs.locate(r, r.NodeId, name, unix.X_OK)
	if err != nil {
		return err
	}
	found, err := fs.find(r, &at, fs.nodes.predictFile(at.parent, name))
	if err == nil {
		fs.addEntry(r, &at, &found)
	} else if errors.Is(err, unix.ENOENT) {
		fs.nodes.removeName(at.parent, name)
		at.parent.history.didLookupFindFile.Store(false)
	}
	return err
}

// addEntry replies with found. A name in the volume gets no timeout: one would
// start when the reply arrives, so a paused mount could extend it at will.
func (fs *fileSystem) addEntry(r *request, at *location, found *entry) *node {
	// A cached name in a view would bypass the check of search permission. The
	// view's root repeats the check of the volume's root, which .txn bypasses.
	isCached := found.tree == tree(fs.transactions) || found.tree != tree(fs.volume) && at.directory.getMode()&0o111 == 0o111
	n := fs.nodes.addLookup(at, found, isCached)
	output := fusedevice.AddOutput[fuse.EntryOut](r)
	output.NodeId = n.id
	if isCached {
		output.SetEntryTimeout(localEntryTimeout)
	}
	fillAttributes(&output.Attr, found)
	return n
}

// getNewAttributes returns the owner and mode of an object that the caller creates.
func getNewAttributes(r *request, at *location, mode uint32) client.Attributes {
	attributes := client.Attributes{Mode: mode, UID: r.Uid, GID: r.Gid}
	if at.directory.Mode&unix.S_ISGID != 0 {
		attributes.GID = at.directory.GID
		if mode&unix.S_IFMT == unix.S_IFDIR {
			attributes.Mode |= unix.S_ISGID
		} else if mode&unix.S_ISGID != 0 && r.Uid != 0 && !isInGroup(&r.Caller, attributes.GID) {
			attributes.Mode &^= unix.S_ISGID
		}
	}
	return attributes
}

func (fs *fileSystem) addObject(r *request, name string, mode uint32, content []byte, extended ...client.ExtendedAttribute) error {
	at, err := fs.locate(r, r.NodeId, name, unix.W_OK|unix.X_OK)
	if err != nil {
		return err
	}
	key, attributes := at.path, getNewAttributes(r, &at, mode)
	if attributes.Extended = extended; mode&unix.S_IFMT == unix.S_IFDIR {
		key += "/"
	}
	created, err := at.parent.tree.add(r, key, attributes, content)
	if err == nil {
		fs.addEntry(r, &at, &created)
	}
	return err
}

func (fs *fileSystem) makeDirectory(r *request) error {
	name, _ := cutName(fusedevice.GetPayload[fuse.MkdirIn](r))
	return fs.addObject(r, name, unix.S_IFDIR|fusedevice.GetInput[fuse.MkdirIn](r).Mode&0o7777, nil)
}

func (fs *fileSystem) makeNode(r *request) error {
	input := fusedevice.GetInput[fuse.MknodIn](r)
	name, _ := cutName(fusedevice.GetPayload[fuse.MknodIn](r))
	if fileType := input.Mode & unix.S_IFMT; fileType == unix.S_IFCHR || fileType == unix.S_IFBLK {
		return fs.addObject(r, name, input.Mode, nil, client.ExtendedAttribute{Name: deviceAttribute, Value: strconv.FormatUint(uint64(input.Rdev), 10)})
	}
	return fs.addObject(r, name, input.Mode, nil)
}

func (fs *fileSystem) makeSymlink(r *request) error {
	name, rest := cutName(fusedevice.GetPayload[fuse.InHeader](r))
	target, _ := cutName(rest)
	return fs.addObject(r, name, unix.S_IFLNK|0o777, []byte(target))
}

func (fs *fileSystem) readLink(r *request) error {
	n, key, err := fs.nodes.getNode(r.NodeId)
	if err == nil {
		r.Data, err = n.tree.readLink(r, key)
	}
	if len(r.Data) >= unix.PathMax {
		return unix.ENAMETOOLONG
	}
	return staleIfAbsent(err)
}

// retryConflicts repeats attempt while it finds its reads outdated.
func retryConflicts(r *request, attempt func() error) error {
	for {
		if err := attempt(); !errors.Is(err, client.ErrConflict) || r.GetContext().Err() != nil {
			return err
		}
	}
}

func checkType(found *entry, isDirectory bool) error {
	switch {
	case isDirectoryKey(found.key) == isDirectory:
		return nil
	case isDirectory:
		return unix.ENOTDIR
	}
	return unix.EISDIR
}

func (fs *fileSystem) removeName(r *request) error {
	name, _ := cutName(fusedevice.GetPayload[fuse.InHeader](r))
	isDirectory := r.Opcode == fusedevice.OpRmdir
	return retryConflicts(r, func() error {
		at, err := fs.locate(r, r.NodeId, name, unix.W_OK|unix.X_OK)
		if err != nil {
			return err
		}
		target, err := fs.find(r, &at, !isDirectory)
		if err != nil {
			return err
		}
		if err := checkRemoval(&r.Caller, &at.directory, &target); err != nil {
			return err
		}
		if err := checkType(&target, isDirectory); err != nil {
			return err
		}
		if err := at.parent.tree.remove(r, &target); err != nil {
			return err
		}
		fs.nodes.removeName(at.parent, name)
		return nil
	})
}

func (fs *fileSystem) rename(r *request) error {
	payload, flags := fusedevice.GetPayload[fusedevice.RenameInput](r), uint32(0)
	if r.Opcode == fusedevice.OpRename2 {
		payload, flags = fusedevice.GetPayload[fuse.RenameIn](r), fusedevice.GetInput[fuse.RenameIn](r).Flags
	}
	if flags&^unix.RENAME_NOREPLACE != 0 {
		return unix.EINVAL
	}
	name, rest := cutName(payload)
	newName, _ := cutName(rest)
	return retryConflicts(r, func() error {
		from, err := fs.locate(r, r.NodeId, name, unix.W_OK|unix.X_OK)
		if err != nil {
			return err
		}
		to, err := fs.locate(r, fusedevice.GetInput[fusedevice.RenameInput](r).NewDirectory, newName, unix.W_OK|unix.X_OK)
		if err != nil {
			return err
		}
		if from.parent.tree != to.parent.tree {
			return unix.EXDEV
		}
		return fs.moveEntry(r, &from, &to, flags != 0)
	})
}

func (fs *fileSystem) moveEntry(r *request, from, to *location, isExclusive bool) error {
	source, err := fs.find(r, from, fs.nodes.predictFile(from.parent, from.name))
	if err != nil {
		return err
	}
	isDirectory := isDirectoryKey(source.key)
	if err := checkRemoval(&r.Caller, &from.directory, &source); err != nil {
		return err
	}
	target, err := fs.find(r, to, false)
	switch {
	case errors.Is(err, unix.ENOENT):
		if target, err = (entry{tree: source.tree, key: to.path}), nil; isDirectory {
			target.key += "/"
		}
	case err != nil:
	case isExclusive:
		err = unix.EEXIST
	default:
		if err = checkRemoval(&r.Caller, &to.directory, &target); err == nil {
			err = checkType(&target, isDirectory)
		}
	}
	if err == nil && isDirectory && from.parent != to.parent {
		err = checkAccess(&r.Caller, source.key, &source.Info, unix.W_OK)
	}
	if err != nil || source.key == target.key {
		return err
	}
	if isAtOrUnder(target.key, source.key) {
		return unix.EINVAL
	}
	if err := from.parent.tree.rename(r, &source, &target, isExclusive); err != nil {
		return err
	}
	fs.nodes.moveName(from.parent, from.name, to.parent, to.name)
	return nil
}
