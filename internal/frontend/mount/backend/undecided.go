package backend

import (
	"errors"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// A commit with an unknown outcome is cancelled before the next one that it could overwrite. Other mounts
// cannot cancel it, so its deadline is also that of its caller.

// undecidedRetention is far above the time for which a commit with an unknown outcome can still apply.
const undecidedRetention = 10 * time.Minute

// CommitTarget is a key, or a file under any key.
type CommitTarget struct {
	Key    string
	FileID uint64
}

type undecidedCommit = clientcore.UndecidedCommitError

type undecidedCommits struct {
	mutex    sync.Mutex
	byTarget map[CommitTarget][]*undecidedCommit
}

func (u *undecidedCommits) findCommits(targets []CommitTarget) (commits []*undecidedCommit) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, target := range targets {
		commits = append(commits, u.byTarget[target]...)
	}
	return commits
}

// HasKey reports whether a commit to key has had an unknown outcome within undecidedRetention.
func (u *undecidedCommits) HasKey(key string) bool {
	return len(u.findCommits([]CommitTarget{{Key: key}})) > 0
}

// ListUncancelled returns the commits that may still apply. One with several targets is repeated.
func (u *undecidedCommits) ListUncancelled() (uncancelled []*clientcore.UndecidedCommitError) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, commits := range u.byTarget {
		for _, commit := range commits {
			if !commit.IsDecided() {
				uncancelled = append(uncancelled, commit)
			}
		}
	}
	return uncancelled
}

// RecordCommit follows a commit to targets that has returned err.
func (u *undecidedCommits) RecordCommit(err error, targets ...CommitTarget) {
	commit, isUndecided := errors.AsType[*undecidedCommit](err)
	if !isUndecided {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.byTarget == nil {
		u.byTarget = make(map[CommitTarget][]*undecidedCommit)
	}
	for _, target := range targets {
		u.byTarget[target] = append(u.byTarget[target], commit)
	}
	time.AfterFunc(undecidedRetention, func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		for _, target := range targets {
			fstree.RemoveFromIndex(u.byTarget, target, commit)
		}
	})
}

// CancelUndecidedCommits precedes a commit to targets.
func (s *Store) CancelUndecidedCommits(w waiter, targets ...CommitTarget) error {
	for _, commit := range s.Undecided.findCommits(targets) {
		if err := s.Client.CancelCommit(w.GetContext(), commit); err != nil {
			return err
		}
	}
	return nil
}

// GetCommitTargets returns the keys of mutations.
func GetCommitTargets(mutations []clientcore.Mutation) []CommitTarget {
	targets := make([]CommitTarget, len(mutations))
	for index := range mutations {
		targets[index].Key = mutations[index].GetKey()
	}
	return targets
}
