package clientcore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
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
}

func (u *Uploader) runStaging() {
	for clock.Sleep(u.ctx, stagingInterval) == nil {
		if err := u.stageBlocks(); err != nil {
			u.cancel(fmt.Errorf("keep the blocks of a long upload: %w", err))
		}
	}
}

// stageBlocks moves the finished blocks to the staging object.
func (u *Uploader) stageBlocks() error {
	s := u.staging
	s.mutex.Lock()
	defer s.mutex.Unlock()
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
	mutation := Put(key, Concat(CopyOf(s.key, s.info), value))
	conditions := []Condition{IfVersion(s.key, s.info.Version)}
	if key == s.key {
		mutation = Append(key, value)
	}
	result, err := u.client.Commit(u.ctx, Transaction{Conditions: conditions, Mutations: []Mutation{mutation}})
	if errors.Is(err, ErrUnknownOutcome) || errors.Is(err, ErrConflict) {
		// The upload itself has changed no user's key, and must not be rerun as a conflict.
		return fmt.Errorf("%s: %w", err.Error(), ErrUnavailable)
	} else if err != nil {
		return err
	}
	s.key, s.stagedAt, s.frozenUntil = key, time.Now(), time.Time{}
	s.info = Info{Version: result.Version, Size: s.info.Size + value.GetSize()}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.blocks = u.blocks[len(value.segments):]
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
