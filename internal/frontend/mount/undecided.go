package mount

import (
	"errors"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

// undecidedRetention is far above the time for which a commit with an unknown outcome can still apply.
const undecidedRetention = 10 * time.Minute

// undecidedCommits has, by FileID, the *clientcore.UndecidedCommitError of a file's latest commit.
type undecidedCommits struct{ sync.Map }

// cancelUndecidedCommit precedes a commit of the file fileID, which an earlier commit with an
// unknown outcome could otherwise overwrite.
func (v *volume) cancelUndecidedCommit(w waiter, fileID uint64) error {
	earlier, isUndecided := v.undecided.Load(fileID)
	if !isUndecided {
		return nil
	}
	err := v.client.CancelCommit(w.GetContext(), earlier.(*clientcore.UndecidedCommitError))
	if err == nil {
		v.undecided.CompareAndDelete(fileID, earlier)
	}
	return err
}

// cancelAllUndecidedCommits precedes a transaction of a view or of a direct call, which may change any file.
func (v *volume) cancelAllUndecidedCommits(w waiter) (err error) {
	v.undecided.Range(func(fileID, _ any) bool {
		err = v.cancelUndecidedCommit(w, fileID.(uint64))
		return err == nil
	})
	return err
}

// recordUndecidedCommit follows a commit of the file fileID that has returned err.
func (v *volume) recordUndecidedCommit(fileID uint64, err error) {
	if undecided, isUndecided := errors.AsType[*clientcore.UndecidedCommitError](err); isUndecided {
		v.undecided.Store(fileID, undecided)
		time.AfterFunc(undecidedRetention, func() { v.undecided.CompareAndDelete(fileID, undecided) })
	}
}
