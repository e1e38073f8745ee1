package backend

import (
	"strconv"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// GetChainKey returns the writebehind.Config.ChainKey of this mount.
func (s *Store) GetChainKey() string {
	return s.getInternalKey(clientwire.ChainArea, strconv.FormatUint(s.HolderID, 16))
}

// HasWriteBehind reports whether CommitFenced may return before the commit.
func (s *Store) HasWriteBehind() bool { return s.Client.Queue != nil }

// commitChange is Commit for a change of the volume, which write-behind may queue.
func (s *Store) commitChange(w waiter, transaction clientcore.Transaction, onSubmit func(clientcore.Submission)) (clientcore.CommitResult, error) {
	if !s.HasWriteBehind() {
		return s.Commit(fstree.BackgroundTask{Ctx: GetChangeContext(w, onSubmit)}, transaction)
	}
	s.CommitCount.Add(1)
	if r, isRequest := w.(*request); isRequest && s.IsAcknowledging(r) {
		return s.Client.CommitChange(GetChangeContext(w, onSubmit), transaction, s.Client.Client.Commit)
	}
	return s.Client.EnqueueChange(fstree.LazyContext{Waiter: w}, transaction)
}
