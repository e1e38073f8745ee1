package backend

import (
	"errors"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// DeleteInternalObjects deletes the credential's objects under areaPrefix that isSelected accepts, unless they change meanwhile.
func (s *Store) DeleteInternalObjects(w waiter, areaPrefix string, isSelected func(*clientcore.Info) bool) error {
	request := clientcore.ListRequest{Prefix: areaPrefix + s.AccessPrefix, Delimiter: "/"}
	for {
		page, err := s.Client.List(w.GetContext(), request)
		var transaction clientcore.Transaction
		for _, candidate := range page.Entries {
			if !fstree.IsDirectoryKey(candidate.Key) && isSelected(&candidate.Info) {
				transaction.Conditions = append(transaction.Conditions, clientcore.IfVersion(candidate.Key, candidate.Version))
				transaction.Mutations = append(transaction.Mutations, clientcore.Delete(candidate.Key))
			}
		}
		if len(transaction.Mutations) > 0 {
			_, err = s.Client.Commit(w.GetContext(), transaction)
		}
		if errors.Is(err, clientcore.ErrConflict) {
			// Another mount or a node has deleted or held one of the page's objects.
			continue
		} else if err != nil || !page.HasMore {
			return err
		}
		if count := len(page.Entries); count > 0 {
			request.After = page.Entries[count-1].Key
		}
	}
}

const (
	// RenewalInterval is how often a mount renews its unlinked open files. The nodes
	// delete those, and lock sessions, that have not changed for clientwire.HoldLifetime
	// of log time, which only the crash of their mount leaves behind.
	RenewalInterval = time.Hour
	// FirstRenewalTime keeps a short-lived mount from listing anything.
	FirstRenewalTime = time.Minute
)
