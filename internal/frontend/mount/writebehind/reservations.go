package writebehind

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// Two mounts that create one name must not both succeed, and a conflict would drop a whole queue. So the queue reserves a
// directory before it accepts a new name or a rewrite there, and the creates of other mounts wait.
// Safety does not depend on that: a batch has conditions on all that it has read.
const (
	// reservationTime is the lifetime of a reservation in log time, and maxUseTime the part of it in which the queue relies on it.
	reservationTime, maxUseTime = 5 * time.Second, 4 * time.Second
	// A reservation is released at maxHoldTime, or once the queue has accepted nothing for maxIdleTime.
	maxHoldTime, maxIdleTime = 3 * time.Second, 500 * time.Millisecond
	releaseInterval          = 100 * time.Millisecond
	// sharingPeriod is the time for which the queue leaves a directory unreserved once another mount has needed it.
	sharingPeriod = 10 * time.Second
	// pauseFactor is the number of commit times for which a busy queue leaves a released directory to the mounts that wait.
	pauseFactor = 3
)

func needsReservation(kind object.MutationKind) bool {
	return kind == object.Put || kind == object.Truncate
}

func requireUnreserved(directory *clientcore.Object) clientcore.Condition {
	return clientcore.Condition{Kind: object.IfUnreserved, Key: directory.Key, Number: int64(directory.FileID)}
}

// reservation is that of one directory.
type reservation struct {
	fileID uint64
	// The times are those of the clock. acquiredAt is zero for a new directory.
	startedAt, acquiredAt, usedAt time.Duration
	// acquired is closed once the commit that acquires the reservation has ended. It is nil for a new directory.
	acquired chan struct{}
}

// reservationTable is indexed by key. Queue.mutex guards it.
type reservationTable struct {
	held map[string]*reservation
	// avoidedUntil has the clock time through which the changes of a file, or those in a directory, are committed directly.
	avoidedUntil map[string]time.Duration
	// releaseLock is held during a release.
	releaseLock chan struct{}
}

func newReservationTable() reservationTable {
	return reservationTable{held: make(map[string]*reservation), avoidedUntil: make(map[string]time.Duration), releaseLock: make(chan struct{}, 1)}
}

func (t *reservationTable) isHeld(directory string) bool {
	held := t.held[directory]
	return held != nil && clock.Now()-held.startedAt < reservationTime
}

func (t *reservationTable) isAvoided(key string) bool { return clock.Now() < t.avoidedUntil[key] }

func (t *reservationTable) avoidKey(key string, period time.Duration) {
	t.avoidedUntil[key] = clock.Now() + period
}

func (t *reservationTable) forgetDirectory(key string) { delete(t.held, key) }

// addNewDirectory returns the attribute with which the directory must be created.
func (t *reservationTable) addNewDirectory(created *clientcore.Object, logTime clientcore.Version) clientcore.ExtendedAttribute {
	t.held[created.Key] = &reservation{fileID: created.FileID, startedAt: clock.Now()}
	return object.NewReservation(logTime.Add(reservationTime))
}

func newReservationChange(key string, attribute clientcore.ExtendedAttribute) clientcore.Mutation {
	return clientcore.SetAttributes(key, clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{attribute}}, 0)
}

// reserveDirectory returns errNeedsDirectCommit unless the queue has the reservation of directory.
func (q *Queue) reserveDirectory(ctx context.Context, directory *clientcore.Object, logTime clientcore.Version) (acquiredAt time.Duration, _ error) {
	t := &q.reservations
	q.mutex.Lock()
	held := t.held[directory.Key]
	isAcquiring := held == nil && !q.isBypassed() && !t.isAvoided(directory.Key)
	if isAcquiring {
		held = &reservation{fileID: directory.FileID, startedAt: clock.Now(), acquired: make(chan struct{})}
		t.held[directory.Key] = held
		q.statistics.Reservations++
	}
	q.mutex.Unlock()
	if isAcquiring {
		if err := q.acquireReservation(ctx, directory, held, logTime); err != nil {
			return 0, err
		}
	} else if held != nil && held.acquired != nil {
		if err := waitFor(ctx, held.acquired); err != nil {
			return 0, err
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if held == nil || t.held[directory.Key] != held || held.fileID != directory.FileID || clock.Now()-held.startedAt > maxUseTime {
		return 0, errNeedsDirectCommit
	}
	held.usedAt = clock.Now()
	return held.acquiredAt, nil
}

// acquireReservation removes held from the table unless it succeeds. It returns an error only if the cluster does not answer.
func (q *Queue) acquireReservation(ctx context.Context, directory *clientcore.Object, held *reservation, logTime clientcore.Version) (err error) {
	defer close(held.acquired)
	q.mutex.Lock()
	isPending := q.overlay.findPending(directory.Key) != nil
	q.mutex.Unlock()
	if isPending {
		err = q.Drain(ctx)
	}
	if err == nil {
		_, err = q.commitKeepingTimes(ctx, clientcore.Transaction{
			Conditions: []clientcore.Condition{requireUnreserved(directory)},
			Mutations:  []clientcore.Mutation{newReservationChange(directory.Key, object.NewReservation(logTime.Add(reservationTime)))},
		}, []string{directory.Key})
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err == nil {
		held.acquiredAt = clock.Now()
		return nil
	}
	q.reservations.forgetDirectory(directory.Key)
	if !isTransient(err) {
		q.reservations.avoidKey(directory.Key, sharingPeriod)
		return nil
	} else if errors.Is(err, clientcore.ErrUnknownOutcome) {
		// The caller's own transaction has not been sent.
		return clientcore.ErrUnavailable
	}
	return err
}

func (q *Queue) runReleases() {
	for clock.Sleep(q.config.Context, releaseInterval) == nil {
		ctx, cancel := context.WithTimeout(q.config.Context, q.config.Timeout)
		// A release claims its directories, which would make their changes wait for a slow batch. After a failure the reservations expire.
		if q.Drain(ctx) == nil {
			_ = q.releaseDirectories(ctx, false)
		}
		cancel()
	}
}

// findDueReservations returns the keys to release, and whether the queue is still using any of them.
func (q *Queue) findDueReservations(isForced bool) (keys []string, isInUse bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	t, now := &q.reservations, clock.Now()
	maps.DeleteFunc(t.avoidedUntil, func(_ string, deadline time.Duration) bool { return deadline < now })
	for key, held := range t.held {
		if isIdle := len(q.batches) == 0 && now-max(q.lastChangeAt, held.startedAt) > maxIdleTime; isForced || isIdle || now-held.startedAt > maxHoldTime {
			keys, isInUse = append(keys, key), isInUse || now-held.usedAt < maxIdleTime
		}
	}
	return keys, isInUse && !isForced
}

// releaseDirectories releases the reservations that are due, or with isForced all.
func (q *Queue) releaseDirectories(ctx context.Context, isForced bool) error {
	if err := acquireLock(ctx, q.reservations.releaseLock); err != nil {
		return err
	}
	defer func() { <-q.reservations.releaseLock }()
	keys, isInUse := q.findDueReservations(isForced)
	for chunk := range slices.Chunk(keys, maxBatchKeyCount) {
		if err := q.releaseChunk(ctx, chunk, isInUse); err != nil {
			return err
		}
	}
	return nil
}

// acquireLock uses ctx only if it must block.
func acquireLock(ctx context.Context, lock chan<- struct{}) error {
	select {
	case lock <- struct{}{}:
		return nil
	default:
	}
	select {
	case lock <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (q *Queue) releaseChunk(ctx context.Context, keys []string, isInUse bool) error {
	c := newClaim(new(clientcore.Transaction), false)
	for _, key := range keys {
		c.isMutated[key] = true
	}
	defer q.releaseClaim(c)
	err := q.acquireClaim(ctx, c)
	if err == nil {
		err = q.Drain(ctx)
	}
	if err != nil {
		return err
	}
	fileIDs := make(map[string]uint64)
	q.mutex.Lock()
	for _, key := range keys {
		// Another mount may have replaced a reservation that has expired.
		if q.reservations.isHeld(key) {
			fileIDs[key] = q.reservations.held[key].fileID
		}
		q.reservations.forgetDirectory(key)
	}
	q.mutex.Unlock()
	for len(fileIDs) > 0 {
		keys = slices.Sorted(maps.Keys(fileIDs))
		var transaction clientcore.Transaction
		for _, key := range keys {
			transaction.Conditions = append(transaction.Conditions, clientcore.IfFileID(key, fileIDs[key]))
			transaction.Mutations = append(transaction.Mutations, newReservationChange(key, clientcore.ExtendedAttribute{Name: object.ReservationAttribute, Remove: true}))
		}
		startedAt := clock.Now()
		version, err := q.commitKeepingTimes(ctx, transaction, keys)
		if conflict, isConflict := errors.AsType[*clientcore.ConflictError](err); isConflict {
			delete(fileIDs, conflict.Key)
			continue
		} else if err != nil || !isInUse {
			return err
		}
		return q.yieldDirectories(ctx, keys, version, min(pauseFactor*(clock.Now()-startedAt), maxIdleTime))
	}
	return nil
}

// yieldDirectories follows their release at version. It keeps their claim for pause, and avoids those that others change meanwhile.
func (q *Queue) yieldDirectories(ctx context.Context, keys []string, version clientcore.Version, pause time.Duration) error {
	if err := clock.Sleep(ctx, pause); err != nil {
		return err
	}
	times, err := q.store.GetDirectoryTimes(ctx, keys...)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := range times {
		if times[index].GetVersion() > version {
			q.reservations.avoidKey(keys[index], sharingPeriod)
		}
	}
	return err
}
