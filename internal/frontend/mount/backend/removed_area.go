package backend

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// A mount does not know which files are open elsewhere. So a file that is unlinked or
// replaced by a rename moves to the removed area, where descriptors find it by its FileID. A
// mount that has it open adds a hold, and a file without one is deleted after a grace period.
// A node puts a file there that a transaction or another interface has removed, once a mount looks for it.
const (
	// OpenFileCheckInterval is how often a mount looks for its open files in the
	// removed area. The grace period is graceCheckCount intervals.
	OpenFileCheckInterval, graceCheckCount = 5 * time.Second, 3
)

// GetRemovedAddress returns the address of a file in the removed area.
func (s *Store) GetRemovedAddress(fileID uint64) fstree.Address {
	return fstree.Address{Key: clientwire.GetFileIDKey(object.RemovedPrefix, s.AccessPrefix, fileID), FileID: fileID}
}

// IsFrozen reports whether a transaction that had read found has removed it, so that it must not change.
func IsFrozen(found *fstree.Entry) bool {
	_, hasAttribute := found.GetExtended(clientwire.FrozenAttribute)
	return hasAttribute && found.IsUnlinked
}

// MoveToRemovedArea returns the mutations that remove the version of target, and the condition that they need.
func (s *Store) MoveToRemovedArea(target *fstree.Entry, isHeld bool) clientcore.Transaction {
	removed := target.Info
	removed.Merge(&clientcore.Attributes{Mode: target.GetMode(), Extended: []clientcore.ExtendedAttribute{
		{Name: clientwire.GetHoldAttribute(s.HolderID), Remove: !isHeld},
		{Name: clientwire.OriginAttribute, Value: object.GetParent(target.Key)},
	}}, clientcore.SetMode)
	return clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfVersion(target.Key, target.Version)},
		Mutations:  MoveObject(target.Key, s.GetRemovedAddress(target.FileID).Key, removed),
	}
}

// JoinTransactions returns the operations of first and then those of second.
func JoinTransactions(first, second clientcore.Transaction) clientcore.Transaction {
	first.Conditions = append(first.Conditions, second.Conditions...)
	first.Mutations = append(first.Mutations, second.Mutations...)
	return first
}

// ScheduleDeletion deletes the files that lost their name or their last hold at or
// before version, after the grace period.
func (s *Store) ScheduleDeletion(version clientcore.Version) {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	s.RemovalVersions[0] = max(s.RemovalVersions[0], version)
}

// CommitHold adds, renews or releases this mount's hold on a removed file.
func (s *Store) CommitHold(w waiter, at fstree.Address, isRelease bool) error {
	request := clientcore.FindFileRequest{File: at.Export(), HolderID: s.HolderID, IsRelease: isRelease}
	found, err := s.Client.FindFile(w.GetContext(), request)
	if err == nil && isRelease {
		s.ScheduleDeletion(found.Version)
	}
	return err
}

// ReleaseHold ends this mount's hold on a removed file, and logs a failure.
func (s *Store) ReleaseHold(at fstree.Address) {
	s.RunInBackground("release unlinked file", func(w waiter) error { return s.CommitHold(w, at, true) })
}

// DeleteExpiredFiles advances the grace period by one check interval.
func (s *Store) DeleteExpiredFiles(w waiter) error {
	s.removalMutex.Lock()
	expired := s.RemovalVersions[graceCheckCount]
	copy(s.RemovalVersions[1:], s.RemovalVersions[:])
	s.RemovalVersions[0] = 0
	s.removalMutex.Unlock()
	if expired == 0 {
		return nil
	}
	err := s.deleteUnheldFiles(w, expired)
	if errors.Is(err, clientcore.ErrPermission) {
		// The nodes delete the files of a read-only credential.
		return nil
	}
	if err != nil {
		s.ScheduleDeletion(expired)
	}
	return err
}

func (s *Store) deleteUnheldFiles(w waiter, lastVersion clientcore.Version) error {
	return s.DeleteInternalObjects(w, object.RemovedPrefix, func(info *clientcore.Info) bool {
		return info.Version <= lastVersion && !clientwire.IsHeld(info)
	})
}

// TemporaryArea holds the large files that were unlinked before their first commit.
const TemporaryArea = "unlinked"

// NewTemporaryKey returns an unused key in the temporary area.
func (s *Store) NewTemporaryKey() string {
	return s.getInternalKey(TemporaryArea, strconv.FormatUint(rand.Uint64(), 16))
}

// IsUnlinkedKey reports whether key is that of a file without a name.
func IsUnlinkedKey(key string) bool { return IsTemporaryKey(key) || object.IsRemovedKey(key) }

// IsTemporaryKey reports whether key lies in the temporary area.
func IsTemporaryKey(key string) bool { return strings.HasPrefix(key, object.UnlinkedPrefix) }

// DeleteTemporary deletes a key of the temporary area, and logs a failure.
func (s *Store) DeleteTemporary(key string) {
	s.RunInBackground("delete unlinked file", func(w waiter) error {
		_, err := s.Commit(w, clientcore.Transaction{Mutations: []clientcore.Mutation{clientcore.Delete(key)}})
		return err
	})
}
