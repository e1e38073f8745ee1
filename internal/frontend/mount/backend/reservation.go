package backend

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// A move is conditioned on the versions that it copies, so steady writers would defeat every
// attempt. After a few conflicts it reserves its objects: the writes of every interface and
// the creates of mounts then wait until the move has committed or the reservation has expired.
const (
	UnreservedAttemptCount  = 2
	reservationTime         = 2 * time.Second
	reservationPollInterval = 5 * time.Millisecond
	// maxReservationsPerCommit keeps a commit, in which each costs about 18 Ki, below the cost from which a coordinator paces transactions.
	maxReservationsPerCommit = 2000
	// reservationTimePerObject extends the reservations of a subtree by the time that the later reservations and the move need.
	reservationTimePerObject = 200 * time.Microsecond
)

// AwaitTarget orders the renames of several mounts onto one name. It returns
// clientcore.ErrConflict if the caller must read target again.
func (s *Store) AwaitTarget(r *request, target *fstree.Entry, c *fstree.Contention) error {
	isReserved := target.IsReserved(target.Version) && time.Since(time.Unix(0, target.ChangeTime)).Abs() < reservationTime
	switch {
	case target.Version == c.ReservedVersion || !isReserved && !c.IsTargetContended:
		return nil
	case isReserved:
		return cmp.Or(clock.Sleep(r.GetContext(), reservationPollInterval), clientcore.ErrConflict)
	}
	// Without a condition, this reserves whichever file has the name by then.
	reservation := NewReservation(target.Key, target.Version)
	result, err := s.CommitForCaller(r, clientcore.Transaction{Mutations: []clientcore.Mutation{reservation}})
	if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
		return err
	}
	c.ReservedVersion = result.Version
	return clientcore.ErrConflict
}

// NewReservation takes a recent timestamp.
func NewReservation(key string, now clientcore.Version) clientcore.Mutation {
	reservation := object.NewReservation(now.Add(reservationTime))
	return clientcore.SetAttributes(key, clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{reservation}}, 0)
}

// MoveObject is clientcore.Move, and ends a reservation.
func MoveObject(source, target string, info clientcore.Info) []clientcore.Mutation {
	removal := clientcore.ExtendedAttribute{Name: object.ReservationAttribute, Remove: true}
	info.Merge(&clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{removal}}, 0)
	return clientcore.Move(source, target, info)
}

// ReserveFile takes a file that has just been written, and updates it.
func (s *Store) ReserveFile(r *request, found *fstree.Entry) error {
	_, err := s.CommitForCaller(r, clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfFileID(found.Key, found.FileID)},
		Mutations:  []clientcore.Mutation{NewReservation(found.Key, found.Version)},
	})
	if err != nil {
		return err
	}
	return s.RefreshEntry(r, found)
}

// RefreshEntry reads a file again. It returns clientcore.ErrConflict if its key has lost it.
func (s *Store) RefreshEntry(r *request, found *fstree.Entry) error {
	current, err := s.Fetch(r, found.Key)
	if err != nil {
		return err
	} else if current.FileID != found.FileID {
		return clientcore.ErrConflict
	}
	found.Info = current.Info
	return found.ResolveAccess(r)
}

// ReserveSubtree reserves the directories at and under key, so that no file is added, and then the files.
func (s *Store) ReserveSubtree(r *request, key string) error {
	for _, isDirectory := range []bool{true, false} {
		objects, timestamp, err := s.ListSubtree(r, key)
		if err != nil {
			return err
		}
		timestamp = timestamp.Add(time.Duration(len(objects)) * reservationTimePerObject)
		var reservations []clientcore.Mutation
		for _, listed := range objects {
			if fstree.IsDirectoryKey(listed.Key) == isDirectory {
				reservations = append(reservations, NewReservation(listed.Key, timestamp))
			}
		}
		for chunk := range slices.Chunk(reservations, maxReservationsPerCommit) {
			if _, err := s.CommitForCaller(r, clientcore.Transaction{Mutations: chunk}); errors.Is(err, clientcore.ErrNotFound) {
				return clientcore.ErrConflict
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}
