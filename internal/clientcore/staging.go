package clientcore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/conflict"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// A block that no object refers to is collected after clientwire.UploadLifetime,
// so a long upload periodically appends its blocks to a staging object. A block
// is committed within stagingInterval + flushedValueLifetime. The durations
// are variables for tests.
var (
	stagingInterval      = time.Minute
	flushedValueLifetime = 2 * time.Minute
)

// staging is the state of an upload's staging object.
type staging struct {
	// mutex is held during a commit. It is taken before Uploader.mutex.
	mutex sync.Mutex
	key   string
	info  Info
	// frozenUntil is when the last flushed value, which names info.Version, expires.
	frozenUntil time.Time
	stagedAt    time.Time
	// unresolved is a commit whose outcome is unknown.
	unresolved *stagingCommit
}

// stagingCommit makes key the staged content followed by the first blockCount blocks, size bytes
// in all. Its conditions let it apply only once, so it can be repeated.
type stagingCommit struct {
	Transaction
	key        string
	size       int64
	blockCount int
}

// runStaging retries a failed commit, because the blocks outlast it by minutes. After that it gets ErrExpired.
func (u *Uploader) runStaging() {
	const retryDelay = time.Second
	for delay := u.stagingInterval; clock.Sleep(u.ctx, delay) == nil; {
		switch err := u.stageBlocks(); {
		case err == nil:
			delay = u.stagingInterval
		case errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrNoSpace):
			delay = min(retryDelay, u.stagingInterval)
		default:
			u.cancel(fmt.Errorf("keep the blocks of a long upload: %w", err))
		}
	}
}

// stageBlocks moves the finished blocks to the staging object.
func (u *Uploader) stageBlocks() error {
	s := u.staging
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := u.resolveStagingCommit(); err != nil {
		return err
	}
	var value Value
	u.mutex.Lock()
	for index := 0; index < len(u.blocks) && u.blocks[index].Length > 0; index++ {
		value.segments = append(value.segments, *u.blocks[index])
	}
	u.mutex.Unlock()
	isFresh := s.key == "" || time.Since(s.stagedAt) < clientwire.StagingLifetime/4
	if len(value.segments) == 0 && isFresh {
		return nil
	}
	if s.key == "" {
		access, err := u.client.GetAccess(u.ctx)
		if err != nil {
			return err
		}
		s.key = fmt.Sprintf("%s%s%016x%016x", clientwire.StagingPrefix, access.Prefix, rand.Uint64(), rand.Uint64())
	}
	// A flushed value names the current version, so that must stay as it is.
	key := s.key
	if time.Now().Before(s.frozenUntil) {
		key = fmt.Sprintf("%s%016x", s.key[:len(s.key)-16], rand.Uint64())
	}
	commit := &stagingCommit{key: key, size: s.info.Size + value.GetSize(), blockCount: len(value.segments)}
	commit.Conditions, commit.Mutations = []Condition{IfVersion(s.key, s.info.Version)}, []Mutation{Append(key, value)}
	if key != s.key {
		commit.Conditions = append(commit.Conditions, IfAbsent(key))
		commit.Mutations[0] = Put(key, Concat(CopyOf(s.key, s.info), value))
	}
	return u.applyStagingCommit(commit)
}

// resolveStagingCommit repeats an unresolved commit. The caller holds staging.mutex.
func (u *Uploader) resolveStagingCommit() error {
	if u.staging.unresolved == nil {
		return nil
	}
	return u.applyStagingCommit(u.staging.unresolved)
}

// applyStagingCommit returns neither ErrUnknownOutcome nor ErrConflict, because it changes no user's key.
func (u *Uploader) applyStagingCommit(commit *stagingCommit) error {
	s := u.staging
	result, err := u.client.Commit(u.ctx, commit.Transaction)
	if conflict.IsConflict(err) {
		var info Info
		info, err = u.client.Stat(u.ctx, commit.key)
		if errors.Is(err, ErrNotFound) || err == nil && (s.unresolved == nil || info.Size != commit.size) {
			return fmt.Errorf("the staging object %q was changed or deleted: %w", s.key, ErrExpired)
		}
		result.Version = info.Version
	}
	if errors.Is(err, ErrUnknownOutcome) {
		s.unresolved = commit
		return fmt.Errorf("%s: %w", err.Error(), ErrUnavailable)
	} else if err != nil {
		return err
	}
	s.key, s.stagedAt, s.frozenUntil, s.unresolved = commit.key, time.Now(), time.Time{}, nil
	s.info = Info{Version: result.Version, Size: commit.size}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.blocks = u.blocks[commit.blockCount:]
	return nil
}

func (u *Uploader) deleteStagingObject() {
	const timeout = time.Second
	u.staging.mutex.Lock()
	defer u.staging.mutex.Unlock()
	if u.staging.key == "" {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	// After a failure the nodes delete the object within clientwire.StagingLifetime.
	_, _ = u.client.Delete(ctx, u.staging.key)
	u.staging.key = ""
}
