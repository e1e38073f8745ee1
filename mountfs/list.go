package mountfs

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/directformat"
)

// Entry is a name in a directory.
type Entry struct {
	Name string
	// Type has only the bits of fs.ModeType.
	Type fs.FileMode
	// FileID is st_ino.
	FileID uint64
}

var fileTypes = map[uint16]fs.FileMode{
	unix.S_IFDIR: fs.ModeDir, unix.S_IFLNK: fs.ModeSymlink, unix.S_IFIFO: fs.ModeNamedPipe, unix.S_IFSOCK: fs.ModeSocket,
	unix.S_IFBLK: fs.ModeDevice, unix.S_IFCHR: fs.ModeDevice | fs.ModeCharDevice,
}

// List returns the entries of a directory, sorted by name. As with readdir, an entry that is added or
// removed during the call may be missing. A symbolic link in name gives EXDEV.
func (f *FS) List(name string) ([]Entry, error) {
	entries, _, err := f.listPages(name, false)
	return entries, newPathError("list", name, err)
}

// List is FS.List, and conditions the transaction on the entries, or on the absence of the directory. It must precede the changes of
// the directory and its entries. After an error other than fs.ErrNotExist the transaction cannot commit.
func (tx *Tx) List(name string) (entries []Entry, err error) {
	isChanged := slices.ContainsFunc(tx.changes, func(change directformat.Record) bool {
		isRenamed := change.Kind == directformat.Rename && (isInListing(string(change.Data), name) || isRenamedAncestor(&change, name))
		return isRenamed || isInListing(change.Path, name) && change.Kind != directformat.Patch && changesContent(&change)
	})
	condition := directformat.Record{Kind: directformat.IfVersion, Path: name}
	if isChanged {
		err = fmt.Errorf("the transaction has already changed the directory: %w", errors.ErrUnsupported)
	} else if entries, condition.Operand, err = tx.fs.listPages(name, true); err == nil {
		condition.Kind, condition.Path = directformat.IfListed, getListedPath(name)
	}
	if err == nil || errors.Is(err, unix.ENOENT) && name != "." {
		tx.conditions = append(tx.conditions, condition)
	} else if tx.err == nil {
		tx.err = newPathError("list", name, err)
	}
	return entries, newPathError("list", name, err)
}

// isInListing reports whether name is directory or one of its entries.
func isInListing(name, directory string) bool {
	return name == directory || path.Dir(name) == directory
}

func getListedPath(name string) string {
	if name == "." {
		return ""
	}
	return name
}

// listPages returns the token of the first page. It starts again if another directory takes the name.
func (f *FS) listPages(name string, isCommitted bool) (entries []Entry, token uint64, _ error) {
	if name != "." {
		if err := validateName(name); err != nil {
			return nil, 0, err
		}
	}
	request, buffer := directformat.List{Path: getListedPath(name), IsCommitted: isCommitted}, make([]byte, directformat.MaxIoctlSize)
	for directoryID := uint64(0); ; {
		request.Append(buffer[:0])
		length, err := f.callIoctl(buffer)
		if err != nil {
			return nil, 0, f.explainInvalid(err)
		}
		page := directformat.DecodeListReply(buffer[:length])
		if request.Cursor == "" {
			entries, token, directoryID = []Entry{}, page.Token, page.DirectoryID
		} else if page.DirectoryID != directoryID {
			request.Cursor = ""
			continue
		}
		for _, entry := range page.Entries {
			entries = append(entries, Entry{Name: entry.Name, Type: fileTypes[entry.FileType], FileID: entry.FileID})
		}
		if request.Cursor = page.Cursor; request.Cursor == "" {
			slices.SortStableFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
			// A directory may have replaced a file of an earlier page.
			return slices.CompactFunc(entries, func(a, b Entry) bool { return a.Name == b.Name }), token, nil
		}
	}
}
