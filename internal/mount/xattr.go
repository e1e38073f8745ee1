package mount

import (
	"fmt"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/mount/fusedevice"
)

// statisticsAttribute reads as the counters of the serving process, on any file.
const statisticsAttribute = "tierstore.statistics"

func (fs *fileSystem) encodeStatistics() []byte {
	v := fs.volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return fmt.Appendf(nil, `{"pid":%d,"requests":%d,"reads":%d,"commits":%d,"open_files":%d,"dirty_bytes":%d}`, unix.Getpid(),
		fs.server.GetRequestCount(), v.readCount.Load(), v.commitCount.Load(), len(v.files)+len(v.pendingFiles), v.dirtyMemory.Load())
}

// attributeInput is the input of GETXATTR, LISTXATTR and SETXATTR.
type attributeInput struct {
	fuse.InHeader
	size, flags uint32
}

// isSupportedAttribute excludes ACLs and security labels, which the mount would
// not enforce, and the attributes of other interfaces. The kernel limits the
// trusted namespace to the superuser.
func isSupportedAttribute(name string) bool {
	return strings.HasPrefix(name, "user.") || strings.HasPrefix(name, "trusted.")
}

// replyWithValue sends value, or its length if the caller gave no buffer.
func replyWithValue(r *request, value []byte) error {
	switch size := fusedevice.GetInput[attributeInput](r).size; {
	case size == 0:
		fusedevice.AddOutput[fuse.GetXAttrOut](r).Size = uint32(len(value))
	case len(value) > int(size):
		return unix.ERANGE
	default:
		r.Data = value
	}
	return nil
}

func (fs *fileSystem) getExtendedAttribute(r *request) error {
	name, _ := cutName(fusedevice.GetPayload[attributeInput](r))
	if name == statisticsAttribute {
		return replyWithValue(r, fs.encodeStatistics())
	} else if !isSupportedAttribute(name) {
		return unix.EOPNOTSUPP
	}
	found, err := fs.getEntry(r)
	if err == nil {
		err = checkAccess(&r.Caller, found.key, &found.Info, unix.R_OK)
	}
	if err != nil {
		return err
	}
	if value, isPresent := found.GetExtended(name); isPresent {
		return replyWithValue(r, []byte(value))
	}
	return unix.ENODATA
}

func (fs *fileSystem) listExtendedAttributes(r *request) error {
	found, err := fs.getEntry(r)
	if err != nil {
		return err
	}
	var names []byte
	for _, attribute := range found.Extended {
		isVisible := isSupportedAttribute(attribute.Name) && (r.Uid == 0 || strings.HasPrefix(attribute.Name, "user."))
		if isVisible && isValidName(attribute.Name) {
			names = append(append(names, attribute.Name...), 0)
		}
	}
	return replyWithValue(r, names)
}

func (fs *fileSystem) setExtendedAttribute(r *request) error {
	name, value := cutName(fusedevice.GetPayload[attributeInput](r))
	return fs.changeExtendedAttribute(r, client.ExtendedAttribute{Name: name, Value: string(value)}, fusedevice.GetInput[attributeInput](r).flags)
}

func (fs *fileSystem) removeExtendedAttribute(r *request) error {
	name, _ := cutName(fusedevice.GetPayload[fuse.InHeader](r))
	return fs.changeExtendedAttribute(r, client.ExtendedAttribute{Name: name, Remove: true}, unix.XATTR_REPLACE)
}

func (fs *fileSystem) changeExtendedAttribute(r *request, attribute client.ExtendedAttribute, flags uint32) error {
	if !isSupportedAttribute(attribute.Name) {
		return unix.EOPNOTSUPP
	}
	subject, err := fs.getTarget(r, false, 0)
	if err != nil {
		return err
	}
	_, err = subject.update(r, func(current *entry) (change, error) {
		result := change{attributes: client.Attributes{Extended: []client.ExtendedAttribute{attribute}}, isConditional: flags != 0}
		_, isPresent := current.GetExtended(attribute.Name)
		merged := current.Attributes
		merged.Merge(&result.attributes, 0)
		err := checkAccess(&r.Caller, current.key, &current.Info, unix.W_OK)
		switch {
		case err != nil:
		case isPresent && flags&unix.XATTR_CREATE != 0:
			err = unix.EEXIST
		case !isPresent && flags&unix.XATTR_REPLACE != 0:
			err = unix.ENODATA
		case merged.GetExtendedSize() > client.MaxAttributesSize:
			err = unix.ENOSPC
		}
		return result, err
	})
	return err
}
