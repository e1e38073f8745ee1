package mount

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// ttlAttribute reads as the seconds until a file expires, and is written as seconds or as a duration such as 15m.
// No listing has it, so cp -a, rsync -X and tar copy no TTL.
const ttlAttribute = "user.tierstore.ttl"

func parseTTL(text string) (time.Duration, error) {
	// A C program may pass the terminator, and a shell the end of a line.
	text = strings.TrimSpace(strings.TrimSuffix(text, "\x00"))
	if text != "" && strings.Trim(text, "0123456789.") == "" {
		text += "s"
	}
	return yamlfile.ParseDuration(text)
}

func (fs *attributeServer) getTTL(r *request, found *fstree.Entry) error {
	remaining, hasTTL, err := fs.volume.Store.Client.GetRemainingTTL(r.GetContext(), &found.Info)
	if err != nil {
		return err
	} else if !hasTTL || object.IsRemovedKey(found.Key) {
		return unix.ENODATA
	}
	// The caller's buffer may have the length of an earlier value, so the length must not grow with time.
	return replyWithValue(r, strconv.AppendFloat(nil, remaining.Truncate(time.Millisecond).Seconds(), 'f', 3, 64))
}

// checkTTL returns an error unless the caller may make subject expire after ttl.
func (fs *attributeServer) checkTTL(r *request, subject *target, ttl time.Duration) error {
	// A write buffer with a TTL that the cluster refuses would lose its data.
	clusterVersion, err := fs.volume.Store.Client.GetClusterVersion(r.GetContext())
	if err != nil {
		return err
	} else if clusterVersion < protocol.V6 {
		return unix.EOPNOTSUPP
	}
	found, err := subject.stat(r)
	switch {
	case err != nil:
		return err
	case fstree.IsDirectoryKey(found.Key):
		return unix.EISDIR
	case object.ValidateTTL(found.Key, ttl) != nil:
		return unix.EINVAL
	case found.IsUnlinked:
		return nil
	}
	directory, err := fs.readParent(r, subject.node.Tree, &found)
	if err == nil {
		err = directory.ResolveAccess(r)
	}
	return cmp.Or(err, permission.CheckRemoval(&r.Caller, &directory, &found))
}

func (fs *attributeServer) readParent(r *request, tree fstree.Tree, child *fstree.Entry) (fstree.Entry, error) {
	switch key := object.GetParent(child.Key); {
	case child.Ancestors != nil:
		return tree.GetDirectory(r, child.GetAddress().GetParent())
	case key == fs.volume.Store.Prefix:
		return tree.GetDirectory(r, fstree.Address{Key: key})
	default:
		// The entries of a view have no ancestors.
		return tree.Lookup(r, fstree.Address{Key: strings.TrimSuffix(key, "/")}, false)
	}
}

// changeTTL sets the TTL to value, or removes it.
func (fs *attributeServer) changeTTL(r *request, subject *target, value string, isRemoval bool, flags uint32) error {
	change := fstree.Change{IsConditional: flags != 0}
	if isRemoval {
		change.Attributes.ClearExpiry()
	} else {
		ttl, err := parseTTL(value)
		if err != nil {
			return unix.EINVAL
		}
		if err := fs.checkTTL(r, subject, ttl); err != nil {
			return err
		}
		change.Attributes.SetExpiry(object.Expiry{TTL: ttl})
	}
	_, err := subject.update(r, func(current *fstree.Entry) (fstree.Change, error) {
		_, hasTTL := current.GetExpiry()
		err := permission.CheckAccess(&r.Caller, current.Key, &current.Info, unix.W_OK)
		switch {
		case err != nil:
		case object.IsRemovedKey(current.Key):
			// A success would tell the caller that it has saved the file.
			err = unix.ENOENT
		case hasTTL && flags&unix.XATTR_CREATE != 0:
			err = unix.EEXIST
		case !hasTTL && flags&unix.XATTR_REPLACE != 0:
			err = unix.ENODATA
		}
		return change, err
	})
	return err
}
