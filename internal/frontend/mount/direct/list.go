package direct

import (
	"cmp"
	"errors"
	"strings"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

const (
	// The token of a listing is its timestamp, with coversEntriesBit if clientcore.IfEntriesUnchanged accepts that.
	coversEntriesBit = 1 << 63
	// typicalEntrySize converts the size of a reply to the limit of a page.
	typicalEntrySize = 24
)

// serveList replies with up to replySize bytes.
func (s *Server) serveList(r *request, list directformat.List, replySize int) error {
	if replySize < directformat.MinListReplySize {
		return unix.EINVAL
	}
	// The request blocks from here on, so no read suspends it.
	r.GetContext()
	r.State = nil
	store := s.config.Volume.Store
	var reply directformat.ListReply
	err := store.RetryConflicts(func() (err error) {
		reply, err = s.listDirectory(r, &list, replySize)
		return err
	})
	if err = cmp.Or(store.Locks.CheckCaller(r), err); err == nil {
		setReply(r, reply.Append(nil))
	}
	return err
}

// findListableDirectory returns the directory at path, which may be empty, if the caller may read it.
func (s *Server) findListableDirectory(r *request, path string) (fstree.Entry, error) {
	if path == "" {
		return s.findListableBase(r)
	}
	p, err := s.newPath(r, path)
	if err != nil {
		return fstree.Entry{}, err
	}
	if err := s.walk(r, &p); err != nil {
		return fstree.Entry{}, cmp.Or(s.confirmRefusal(r, &p), err)
	}
	directory, err := s.resolveDirectory(r, &p)
	if err == nil {
		err = permission.CheckAccess(&r.Caller, directory.Key, &directory.Info, unix.R_OK)
	}
	return directory, err
}

func (s *Server) listDirectory(r *request, list *directformat.List, replySize int) (reply directformat.ListReply, _ error) {
	directory, err := s.findListableDirectory(r, list.Path)
	if err != nil {
		return reply, err
	}
	var page fstree.Listing
	if limit := min(replySize/typicalEntrySize, clientcore.MaxListLimit); list.IsCommitted {
		page, reply.Token, err = s.listCommitted(r, &directory, list.Cursor, limit)
	} else {
		page, err = s.config.Volume.List(r, directory.GetAddress(), list.Cursor, limit)
	}
	if err != nil {
		return reply, err
	}
	names, err := s.config.Names.GetListedNames(r, &page, list.Cursor)
	if err != nil {
		return reply, err
	}
	reply.DirectoryID, reply.Cursor = directory.FileID, strings.TrimPrefix(page.Next, page.Key)
	size, lastKey := directformat.ListReplyHeaderSize, ""
	for index, name := range names {
		child := &page.Entries[index]
		relativeKey := child.Key[len(page.Key):]
		// Any entry may be the last, whose key is then the cursor.
		if size += directformat.EntryHeaderSize + len(name); size+max(len(relativeKey), len(reply.Cursor)) > replySize {
			reply.Cursor = lastKey
			break
		}
		if lastKey = relativeKey; name != "" {
			fileType := uint16(fstree.GetMode(child.Key, &child.Info) & unix.S_IFMT)
			reply.Entries = append(reply.Entries, directformat.Entry{Name: name, FileID: child.FileID, FileType: fileType})
		}
	}
	return reply, nil
}

// listCommitted returns clientcore.ErrConflict if directory may have left its key during the listing.
func (s *Server) listCommitted(r *request, directory *fstree.Entry, cursor string, limit int) (_ fstree.Listing, token uint64, _ error) {
	store, key := s.config.Volume.Store, directory.Key
	clusterVersion, err := store.Client.GetClusterVersion(r.GetContext())
	if err != nil {
		return fstree.Listing{}, 0, err
	} else if clusterVersion >= protocol.V5 {
		token = coversEntriesBit
	}
	page, err := store.Client.Client.List(r.GetContext(), clientcore.ListRequest{Prefix: key, After: key + cursor, Delimiter: "/", Limit: limit})
	if err == nil && key != store.Prefix {
		var marker *fstree.Record
		if marker, err = store.Fetch(r, key); err == nil && marker.Version != directory.Version {
			err = clientcore.ErrConflict
		}
	}
	return fstree.NewListing(key, key+cursor, page, nil), token | uint64(page.Timestamp), err
}

// addListingCondition serves a record of kind IfListed, and returns the key of its directory.
func (t *transaction) addListingCondition(r *request, record *directformat.Record) (key string, _ error) {
	directory, err := t.server.findListableDirectory(r, record.Path)
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.EXDEV) {
		return "", unix.ECANCELED
	} else if err != nil {
		return "", err
	}
	listedAt := clientcore.Version(record.Operand &^ coversEntriesBit)
	if directory.Version > listedAt && directory.Key != t.server.config.Volume.Store.Prefix {
		// A rename of the base may have given the directory another key, under which the condition misses the earlier removals.
		return "", unix.ECANCELED
	}
	newCondition := clientcore.IfPrefixUnchanged
	if record.Operand&coversEntriesBit != 0 {
		newCondition = clientcore.IfEntriesUnchanged
	}
	t.pinDirectory(&directory)
	t.Conditions = append(t.Conditions, newCondition(directory.Key, listedAt))
	return directory.Key, nil
}
