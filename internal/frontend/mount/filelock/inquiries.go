package filelock

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// The kernel reports the last close of a descriptor only after it has returned, and freeing
// its locks takes commits. So before a non-blocking call fails at such a lock of another mount, it
// rewrites the inquiry object of that session. The holder finishes its closes, and then writes the
// version of the inquiry to its answer object.
const (
	inquirySuffix, answerSuffix = clientwire.LockInquirySuffix, clientwire.LockAnswerSuffix
	// inquiryPollInterval is how often a mount with locks reads its inquiry object.
	inquiryPollInterval = 50 * time.Millisecond
)

// releaseCheck records which mounts have finished the closes that preceded one call.
type releaseCheck struct {
	manager *Manager
	// startedAt is a clock time.
	startedAt       time.Duration
	isLocalFinished bool
	// inquiries is indexed by session ID.
	inquiries map[uint64]inquiry
}

type inquiry struct {
	version    clientcore.Version
	isAnswered bool
}

func newReleaseCheck(m *Manager) *releaseCheck {
	return &releaseCheck{manager: m, startedAt: clock.Now(), inquiries: make(map[uint64]inquiry)}
}

// isConfirmed reports whether no close before the call has freed held.
func (c *releaseCheck) isConfirmed(held *lockRange) bool {
	switch {
	case !held.isFlock && !held.isClosing:
		// A close frees it before it returns.
		return true
	case held.holder != nil:
		return c.isLocalFinished
	}
	return c.inquiries[held.sessionID].isAnswered
}

// waitForReleases waits for the mount that has blocking.lock. The caller must then repeat its attempt.
func (c *releaseCheck) waitForReleases(w waiter, blocking *obstacle) error {
	if blocking.lock.holder == nil {
		return toLockError(c.advanceInquiry(w, blocking.lock.sessionID, blocking.sessionKey))
	}
	c.isLocalFinished = true
	return c.manager.volume.WaitForReleases(w)
}

// advanceInquiry sends the call's inquiry to a session, or polls once for its answer.
func (c *releaseCheck) advanceInquiry(w waiter, sessionID uint64, key string) error {
	store := c.manager.volume.Client
	sent, isSent := c.inquiries[sessionID]
	if !isSent {
		result, err := store.Commit(w.GetContext(), newSessionPut(key, inquirySuffix, ""))
		if errors.Is(err, clientcore.ErrConflict) {
			// The next attempt finds the session dead.
			return nil
		}
		c.inquiries[sessionID] = inquiry{version: result.Version}
		return err
	}
	err := clock.Sleep(w.GetContext(), getPollDelay())
	if err != nil {
		return err
	}
	results, err := store.ReadMany(w.GetContext(), clientcore.ReadRequest{Key: key + answerSuffix, Length: clientcore.ToEnd})
	if err != nil || !results[0].Exists() {
		return err
	}
	answeredVersion, err := strconv.ParseUint(string(results[0].Data), 10, 64)
	c.inquiries[sessionID] = inquiry{sent.version, clientcore.Version(answeredVersion) >= sent.version}
	return err
}

func newSessionPut(sessionKey, suffix, content string) clientcore.Transaction {
	return clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfExists(sessionKey)},
		Mutations:  []clientcore.Mutation{clientcore.Put(sessionKey+suffix, clientcore.Bytes([]byte(content)))},
	}
}

// answerInquiries runs until s is lost.
func (m *Manager) answerInquiries(s *session) {
	v := m.volume
	var answeredVersion clientcore.Version
	for clock.Sleep(v.Context, inquiryPollInterval) == nil && !s.isLost.Load() {
		if m.fileCount.Load() == 0 {
			continue
		}
		v.RunInBackground("answer a lock inquiry", func(w waiter) error {
			results, err := v.Client.ReadMany(w.GetContext(), clientcore.ReadRequest{Key: s.key + inquirySuffix})
			if err != nil || results[0].Version <= answeredVersion {
				return err
			}
			err = m.finishEarlierCloses(w)
			if err != nil {
				return err
			}
			answer := strconv.FormatUint(uint64(results[0].Version), 10)
			_, err = v.Client.Commit(w.GetContext(), newSessionPut(s.key, answerSuffix, answer))
			if err == nil {
				answeredVersion = results[0].Version
			}
			return err
		})
	}
}

// finishEarlierCloses returns nil once no table names a lock that a close freed before this call.
func (m *Manager) finishEarlierCloses(w waiter) error {
	err := m.volume.WaitForReleases(w)
	m.mutex.Lock()
	files := slices.Collect(maps.Values(m.files))
	m.mutex.Unlock()
	for _, f := range files {
		// An event stays queued until isPublicationDue has been set.
		if err == nil && (len(f.closes.pollEvents()) > 0 || f.isPublicationDue.Load() || f.hasFailedPublication.Load()) {
			err = m.withLockedFile(w, f.id, func(f *lockedFile) error { return m.publishLocks(w, f) })
		}
	}
	return err
}
