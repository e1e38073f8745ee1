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
func (s *Store) commitChange(w waiter, transaction clientcore.Transaction, fileID uint64) (clientcore.CommitResult, error) {
	if !s.HasWriteBehind() {
		ctx, end := s.BeginChange(w, transaction, fileID)
		defer end()
		return s.Commit(fstree.BackgroundTask{Ctx: ctx}, transaction)
	}
	s.CommitCount.Add(1)
	if r, isRequest := w.(*request); isRequest && s.IsAcknowledging(r) {
		ctx, end := s.BeginChange(w, transaction, fileID)
		defer end()
		return s.Client.CommitChange(ctx, transaction, s.Client.Client.Commit)
	}
	return s.Client.EnqueueChange(fstree.LazyContext{Waiter: w}, transaction)
}
