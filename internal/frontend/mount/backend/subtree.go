package backend

import (
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// MaxRenameEntries is the largest number of objects that the rename of a
// directory moves. Above it the result is EXDEV, and mv copies. Each takes four operations.
const MaxRenameEntries = 24_000

// MaxBusyRenameEntries replaces it when the cluster rejects the transaction as overloaded, which it does for up
// to a minute after another large one. A script that moves several such directories would otherwise fail.
const MaxBusyRenameEntries = 8000

// ListSubtree returns the objects at and under the directory key, and the timestamp of the first page.
func (s *Store) ListSubtree(r *request, key string) (objects []clientcore.ListEntry, timestamp clientcore.Version, _ error) {
	query := clientcore.ListRequest{Prefix: key, Limit: clientcore.MaxListLimit}
	for {
		page, err := s.Client.List(r.GetContext(), query)
		if err == nil {
			err = s.applyDirectoryTimes(r, page.Entries)
		}
		if err != nil {
			return nil, 0, err
		}
		if timestamp == 0 {
			timestamp = page.Timestamp
		}
		objects = append(objects, page.Entries...)
		switch {
		case len(objects) > MaxRenameEntries:
			return nil, 0, unix.EXDEV
		case !page.HasMore:
			return objects, timestamp, nil
		case len(objects) > 0:
			query.After = objects[len(objects)-1].Key
		}
	}
}

// applyDirectoryTimes puts the current times into the directories among entries, so that a move keeps them.
func (s *Store) applyDirectoryTimes(w waiter, entries []clientcore.ListEntry) error {
	var keys []string
	var attributes []*clientcore.Attributes
	for index := range entries {
		if listed := &entries[index]; fstree.IsDirectoryKey(listed.Key) {
			keys, attributes = append(keys, listed.Key), append(attributes, &listed.Attributes)
		}
	}
	times, err := s.Client.GetDirectoryTimes(w.GetContext(), keys...)
	for index := range times {
		times[index].ApplyTo(attributes[index])
	}
	return err
}
