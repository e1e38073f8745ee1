package view

import (
	"maps"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// A mount with write-behind reserves a directory before it accepts new names there, and a rename reserves the directories
// that it moves. The commit of a view that creates a name in such a directory waits, as a plain create does.
const reservationPollInterval = 5 * time.Millisecond

// requireUnreservedParents returns a condition for each committed directory in which the view creates a name.
func (t *Transaction) requireUnreservedParents() (conditions []clientcore.Condition) {
	fileIDs := make(map[string]uint64)
	for key, observed := range t.objects {
		parent := t.objects[object.GetParent(key)]
		if observed.created != nil && parent != nil && parent.created == nil && parent.exists() && parent.key != t.volume.Store.Prefix {
			fileIDs[parent.key] = parent.base.FileID
		}
	}
	for _, key := range slices.Sorted(maps.Keys(fileIDs)) {
		conditions = append(conditions, fstree.RequireUnreserved(key, fileIDs[key]))
	}
	return conditions
}

// commitBesideReservations repeats the commit while only a reservation is known to fail it.
func (t *Transaction) commitBesideReservations(r *request, transaction clientcore.Transaction) (result clientcore.CommitResult, commitErr error) {
	var unreserved *clientcore.Condition
	err := t.volume.Store.RetryConflicts(func() error {
		if unreserved != nil {
			var isReserved bool
			if isReserved, commitErr = t.pollReservation(r, unreserved); commitErr != nil {
				return nil //nolint:nilerr // This conflict is final, and commitErr carries it.
			} else if isReserved {
				return clientcore.ErrConflict
			}
		}
		nextAttempt := t.tx.Clone()
		if result, unreserved, commitErr = t.commitFenced(r, transaction); unreserved == nil {
			return nil
		}
		t.tx = nextAttempt
		return clientcore.ErrConflict
	})
	if err != nil {
		return result, err
	}
	return result, commitErr
}

// pollReservation reports whether the directory of the condition unreserved is still reserved after
// reservationPollInterval. It returns a conflict if the key has lost that directory.
func (t *Transaction) pollReservation(w waiter, unreserved *clientcore.Condition) (isReserved bool, _ error) {
	if err := clock.Sleep(w.GetContext(), reservationPollInterval); err != nil {
		return false, err
	}
	page, err := t.volume.Store.Client.Client.List(w.GetContext(), clientcore.ListRequest{Prefix: unreserved.Key, Limit: 1})
	if err != nil {
		return false, err
	} else if len(page.Entries) == 0 || page.Entries[0].Key != unreserved.Key || page.Entries[0].FileID != uint64(unreserved.Number) {
		return false, &clientcore.ConflictError{Key: unreserved.Key}
	}
	return page.Entries[0].IsReserved(page.Timestamp), nil
}
