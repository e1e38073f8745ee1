package mount

import (
	"errors"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

// A commit with an unknown outcome is cancelled before the next one that it could overwrite.

// undecidedRetention is far above the time for which a commit with an unknown outcome can still apply.
const undecidedRetention = 10 * time.Minute

// commitTarget is a key, or a file under any key.
type commitTarget struct {
	key    string
	fileID uint64
}

type undecidedCommit = clientcore.UndecidedCommitError

type undecidedCommits struct {
	mutex    sync.Mutex
	byTarget map[commitTarget][]*undecidedCommit
}

func (u *undecidedCommits) findCommits(targets []commitTarget) (commits []*undecidedCommit) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, target := range targets {
		commits = append(commits, u.byTarget[target]...)
	}
	return commits
}

// hasKey reports whether a commit to key has had an unknown outcome within undecidedRetention.
func (u *undecidedCommits) hasKey(key string) bool {
	return len(u.findCommits([]commitTarget{{key: key}})) > 0
}

// recordCommit follows a commit to targets that has returned err.
func (u *undecidedCommits) recordCommit(err error, targets ...commitTarget) {
	commit, isUndecided := errors.AsType[*undecidedCommit](err)
	if !isUndecided {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.byTarget == nil {
		u.byTarget = make(map[commitTarget][]*undecidedCommit)
	}
	for _, target := range targets {
		u.byTarget[target] = append(u.byTarget[target], commit)
	}
	time.AfterFunc(undecidedRetention, func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		for _, target := range targets {
			removeFromIndex(u.byTarget, target, commit)
		}
	})
}

// cancelUndecidedCommits precedes a commit to targets.
func (v *volume) cancelUndecidedCommits(w waiter, targets ...commitTarget) error {
	for _, commit := range v.undecided.findCommits(targets) {
		if err := v.client.CancelCommit(w.GetContext(), commit); err != nil {
			return err
		}
	}
	return nil
}

func getCommitTargets(mutations []clientcore.Mutation) []commitTarget {
	targets := make([]commitTarget, len(mutations))
	for index := range mutations {
		targets[index].key = mutations[index].GetKey()
	}
	return targets
}
