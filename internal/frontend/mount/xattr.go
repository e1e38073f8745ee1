package mount

import (
	"cmp"
	"strings"

	"tierstore.example/tierstore/internal/frontend/mount/view"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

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

// readExtendedAttributes is getEntry for a caller that will see the extended attributes.
func (fs *attributeServer) readExtendedAttributes(r *request) (fstree.Entry, error) {
	subject, err := fs.getTarget(r, false, 0)
	if err != nil {
		return fstree.Entry{}, err
	}
	if _, isView := subject.node.Tree.(*view.Transaction); isView && subject.address.Key == fs.volume.Store.Prefix {
		// A view's root does not show the attributes of the volume's root.
		return fstree.Entry{}, unix.EOPNOTSUPP
	}
	if err := subject.observeInView(r, view.UseVersion); err != nil {
		return fstree.Entry{}, err
	}
	found, err := subject.stat(r)
	return found, cmp.Or(err, fs.volume.Store.Locks.CheckCaller(r))
}

func (fs *attributeServer) getExtendedAttribute(r *request) error {
	name, _ := fusedevice.CutName(fusedevice.GetPayload[attributeInput](r))
	switch {
	case name == statisticsAttribute:
		return replyWithValue(r, fs.encodeStatistics())
	case name == latenciesAttribute:
		return replyWithValue(r, fs.encodeLatencies())
	case !isSupportedAttribute(name):
		return unix.EOPNOTSUPP
	}
	fs.nodes.NoteAttributeRead(r.NodeId, name)
	found, err := fs.readExtendedAttributes(r)
	if err == nil {
		err = permission.CheckAccess(&r.Caller, found.Key, &found.Info, unix.R_OK)
	}
	if err != nil {
		return err
	}
	if name == ttlAttribute {
		return fs.getTTL(r, &found)
	}
	if value, isPresent := found.GetExtended(name); isPresent {
		return replyWithValue(r, []byte(value))
	}
	return unix.ENODATA
}

func (fs *attributeServer) listExtendedAttributes(r *request) error {
	found, err := fs.readExtendedAttributes(r)
	if err != nil {
		return err
	}
	var names []byte
	for _, attribute := range found.Extended {
		isVisible := strings.HasPrefix(attribute.Name, "user.") ||
			isSupportedAttribute(attribute.Name) && permission.HasCapability(&r.Caller, unix.CAP_SYS_ADMIN, nil)
		if isVisible && isValidName(attribute.Name) && attribute.Name != ttlAttribute {
			names = append(append(names, attribute.Name...), 0)
		}
	}
	return replyWithValue(r, names)
}

func (fs *attributeServer) setExtendedAttribute(r *request) error {
	name, value := fusedevice.CutName(fusedevice.GetPayload[attributeInput](r))
	return fs.changeExtendedAttribute(r, clientcore.ExtendedAttribute{Name: name, Value: string(value)}, fusedevice.GetInput[attributeInput](r).flags)
}

func (fs *attributeServer) removeExtendedAttribute(r *request) error {
	name, _ := fusedevice.CutName(fusedevice.GetPayload[fuse.InHeader](r))
	return fs.changeExtendedAttribute(r, clientcore.ExtendedAttribute{Name: name, Remove: true}, unix.XATTR_REPLACE)
}

func (fs *attributeServer) changeExtendedAttribute(r *request, attribute clientcore.ExtendedAttribute, flags uint32) error {
	if !isSupportedAttribute(attribute.Name) {
		return unix.EOPNOTSUPP
	}
	subject, err := fs.getTarget(r, false, 0)
	if err != nil {
		return err
	}
	if attribute.Name == ttlAttribute {
		return fs.changeTTL(r, &subject, attribute.Value, attribute.Remove, flags)
	}
	_, err = subject.update(r, func(current *fstree.Entry) (fstree.Change, error) {
		result := fstree.Change{Attributes: clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{attribute}}, IsConditional: flags != 0}
		_, isPresent := current.GetExtended(attribute.Name)
		merged := current.Attributes
		merged.Merge(&result.Attributes, 0)
		err := permission.CheckAccess(&r.Caller, current.Key, &current.Info, unix.W_OK)
		isSticky := fstree.IsDirectoryKey(current.Key) && current.Mode&unix.S_ISVTX != 0
		switch {
		case isSticky && strings.HasPrefix(attribute.Name, "user.") && !permission.IsOwner(&r.Caller, &current.Info):
			err = unix.EPERM
		case err != nil:
		case isPresent && flags&unix.XATTR_CREATE != 0:
			err = unix.EEXIST
		case !isPresent && flags&unix.XATTR_REPLACE != 0:
			err = unix.ENODATA
		case merged.GetExtendedSize() > clientcore.MaxAttributesSize:
			err = unix.ENOSPC
		}
		return result, err
	})
	return err
}
