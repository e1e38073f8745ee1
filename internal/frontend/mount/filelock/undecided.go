package filelock

import (
	"errors"

	"tierstore.example/tierstore/internal/clientcore"
)

// A commit with an unknown outcome may still apply while its session exists. It is cancelled before the session's
// next commit, grant of a lock or change of a table, so it cannot apply after a lock has passed on.

// recordOutcome follows a commit that required s and has returned err.
func (s *session) recordOutcome(err error) {
	if commit, isUndecided := errors.AsType[*clientcore.UndecidedCommitError](err); isUndecided {
		s.undecided.Store(commit, nil)
	} else if s.isMissingIn(err) {
		s.isLost.Store(true)
	}
}

// cancelUndecidedCommits returns nil once no earlier commit of s can still apply.
func (s *session) cancelUndecidedCommits(w waiter, client *clientcore.Client) error {
	for commit := range s.undecided.Range {
		if err := client.CancelCommit(w.GetContext(), commit.(*clientcore.UndecidedCommitError)); err != nil {
			return err
		}
		s.undecided.Delete(commit)
	}
	return nil
}

func (s *session) hasUndecidedCommits() bool {
	for range s.undecided.Range {
		return true
	}
	return false
}
