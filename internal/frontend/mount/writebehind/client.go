package writebehind

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

// Client is the store as a mount sees it. Without a Queue it is the embedded client.
// A method that reads or changes the keys of the volume must be overridden here, or it misses the pending changes.
type Client struct {
	*clientcore.Client
	Queue *Queue
}

// Commit sends an internal transaction of the mount, after the accepted changes.
func (c *Client) Commit(ctx context.Context, transaction clientcore.Transaction) (clientcore.CommitResult, error) {
	if c.Queue == nil {
		return c.Client.Commit(ctx, transaction)
	}
	return c.Queue.commitDirectly(ctx, transaction, false, c.Client.Commit)
}

// CommitChange calls submit for a change of the volume that is acknowledged at once, after the accepted changes.
func (c *Client) CommitChange(ctx context.Context, transaction clientcore.Transaction, submit SubmitFunction) (clientcore.CommitResult, error) {
	if c.Queue == nil {
		return submit(ctx, transaction)
	}
	return c.Queue.commitDirectly(ctx, transaction, true, submit)
}

// EnqueueChange requires a Queue. It may return before the commit, with a provisional version and without the results of appends.
func (c *Client) EnqueueChange(ctx context.Context, transaction clientcore.Transaction) (clientcore.CommitResult, error) {
	return c.Queue.enqueue(ctx, transaction)
}

// FindFile drains the queue first, because a node follows the moves and removals.
func (c *Client) FindFile(ctx context.Context, request clientcore.FindFileRequest) (clientcore.FindFileReply, error) {
	if c.Queue != nil {
		if err := c.Queue.Drain(ctx); err != nil {
			return clientcore.FindFileReply{}, err
		}
	}
	return c.Client.FindFile(ctx, request)
}

// ReserveValidity returns zero with a Queue, whose changes wait for no lease.
func (c *Client) ReserveValidity(key string, version clientcore.Version) time.Duration {
	if c.Queue != nil {
		return 0
	}
	return c.Client.ReserveValidity(key, version)
}

// HasUnreportedDrop reports whether a started Queue has dropped changes that no fsync has reported.
func (c *Client) HasUnreportedDrop() bool {
	return c.Queue != nil && c.Queue.losses != nil && c.Queue.losses.isUnreported()
}

// HasDiverged reports whether another writer's change may have preceded the commit of known, whose size then is not that of any stored version.
// The caller got known at the clock time knownAt.
func (c *Client) HasDiverged(known *clientcore.Info, knownAt time.Duration) bool {
	if c.Queue == nil {
		return false
	}
	c.Queue.mutex.Lock()
	defer c.Queue.mutex.Unlock()
	return c.Queue.divergences.mayContain(known, knownAt)
}

// readPending answers request if the store cannot. Otherwise it may return a batch for which the read must wait. It requires q.mutex.
func (q *Queue) readPending(request *clientcore.ReadRequest) (_ clientcore.Object, isAnswered bool, obstacle *outcome) {
	pending := q.overlay.findPending(request.Key)
	if pending == nil {
		return clientcore.Object{Key: request.Key}, q.overlay.isInNewDirectory(request.Key) && !q.isStalled(), nil
	}
	result := pending.object
	needsContent := (request.Length > 0 || request.Pin) && !request.IsOptional
	switch {
	case q.isStalled():
		return result, false, q.batches[0].outcome
	case pending.isDiverged || needsContent && !pending.hasContent():
		return result, false, pending.outcome
	case result.Exists() && result.Version == request.KnownVersion:
		result.IsUnchanged, result.Data = true, nil
	case !request.IsShared && !request.Pin || request.Offset != 0:
		start := min(request.Offset, int64(len(result.Data)))
		result.Data = slices.Clone(result.Data[start:][:min(request.Length, int64(len(result.Data))-start)])
	}
	return result, true, nil
}

// findUnvalidated returns the pending state of key if it may lack a change that the store has acknowledged
// to another writer, or else nil. It requires q.mutex.
func (q *Queue) findUnvalidated(key string) *state {
	pending := q.overlay.findPending(key)
	if base := pending.findStoredBase(); base != nil {
		if cached, isFresh := q.store.GetCached(key); !isFresh || !base.isStoredAt(cached.Version) {
			return pending
		}
	}
	return nil
}

// adjustStored takes a result of the store. It requires q.mutex.
func (q *Queue) adjustStored(stored *clientcore.Object) {
	// A validity does not delay the queue's own changes.
	stored.ValidUntil = 0
	if own := q.overlay.findOwnState(stored); own != nil {
		stored.ChangeTime = own.object.ChangeTime
	}
}

// readPlan divides reads between the overlay and the store.
type readPlan struct {
	results []clientcore.Object
	// stored has the reads for the store, and storedIndexes their indexes in results.
	stored        []clientcore.ReadRequest
	storedIndexes []int
	// validated has the pending states that answer a read, by its index in stored, if the store still has their bases.
	validated map[int]*state
}

// planReads returns a batch instead if a read must wait for it.
func (q *Queue) planReads(requests []clientcore.ReadRequest) (plan readPlan, obstacle *outcome) {
	plan.results = make([]clientcore.Object, len(requests))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := range requests {
		var isAnswered bool
		if plan.results[index], isAnswered, obstacle = q.readPending(&requests[index]); obstacle != nil {
			return plan, obstacle
		}
		request := requests[index]
		if pending := q.findUnvalidated(request.Key); pending != nil {
			if plan.validated == nil {
				plan.validated = make(map[int]*state)
			}
			plan.validated[len(plan.stored)], request = pending, clientcore.ReadRequest{Key: request.Key}
		} else if isAnswered {
			continue
		}
		plan.stored, plan.storedIndexes = append(plan.stored, request), append(plan.storedIndexes, index)
	}
	return plan, nil
}

// finishReads takes the results of plan.stored. A change that was accepted since is concurrent with the reads.
// If it returns a batch, the reads must be repeated after that.
func (q *Queue) finishReads(plan *readPlan, stored []clientcore.Object) (_ []clientcore.Object, obstacle *outcome) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for position, index := range plan.storedIndexes {
		pending := plan.validated[position]
		if pending == nil {
			plan.results[index] = stored[position]
			q.adjustStored(&plan.results[index])
		} else if base := pending.findStoredBase(); base == nil || !base.isStoredAt(stored[position].Version) {
			return nil, pending.outcome
		}
	}
	return plan.results, nil
}

// GetCached includes the pending states.
func (c *Client) GetCached(key string) (_ *clientcore.Object, isFresh bool) {
	q := c.Queue
	if q == nil {
		return c.Client.GetCached(key)
	}
	q.mutex.Lock()
	result, isAnswered, obstacle := q.readPending(&clientcore.ReadRequest{Key: key, IsShared: true})
	isValid := isAnswered && q.findUnvalidated(key) == nil
	q.mutex.Unlock()
	if isAnswered || obstacle != nil {
		return &result, isValid
	}
	cached, isFresh := c.Client.GetCached(key)
	if cached == nil {
		return nil, false
	}
	result = *cached
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.adjustStored(&result)
	return &result, isFresh
}

// ReadMany includes the pending states.
func (c *Client) ReadMany(ctx context.Context, requests ...clientcore.ReadRequest) ([]clientcore.Object, error) {
	if c.Queue == nil {
		return c.Client.ReadMany(ctx, requests...)
	}
	for {
		plan, obstacle := c.Queue.planReads(requests)
		if obstacle == nil {
			stored, err := c.Client.ReadMany(ctx, plan.stored...)
			if err != nil {
				return nil, err
			}
			if stored, obstacle = c.Queue.finishReads(&plan, stored); obstacle == nil {
				return stored, nil
			}
		}
		if err := waitFor(ctx, obstacle.done); err != nil {
			return nil, err
		}
	}
}

// TryReadMany includes the pending states.
func (c *Client) TryReadMany(requests []clientcore.ReadRequest, done func([]clientcore.Object, error)) bool {
	if c.Queue == nil {
		return c.Client.TryReadMany(requests, done)
	}
	plan, obstacle := c.Queue.planReads(requests)
	if obstacle != nil || len(plan.validated) > 0 {
		return false
	} else if len(plan.stored) == 0 {
		go done(plan.results, nil)
		return true
	}
	return c.Client.TryReadMany(plan.stored, func(stored []clientcore.Object, err error) {
		if err != nil {
			done(nil, err)
		} else {
			results, _ := c.Queue.finishReads(&plan, stored)
			done(results, nil)
		}
	})
}

// Read includes the pending states.
func (c *Client) Read(ctx context.Context, request clientcore.ReadRequest) (clientcore.Object, error) {
	if c.Queue == nil {
		return c.Client.Read(ctx, request)
	}
	results, err := c.ReadMany(ctx, request)
	if err != nil {
		return clientcore.Object{}, err
	} else if !results[0].Exists() {
		err = fmt.Errorf("key %q: %w", request.Key, clientcore.ErrNotFound)
	}
	return results[0], err
}

// Stat includes the pending states.
func (c *Client) Stat(ctx context.Context, key string) (clientcore.Info, error) {
	result, err := c.Read(ctx, clientcore.ReadRequest{Key: key})
	return result.Info, err
}

// GetDirectoryTimes includes the pending changes.
func (c *Client) GetDirectoryTimes(ctx context.Context, directories ...string) ([]clientcore.DirectoryTimes, error) {
	if c.Queue != nil && len(directories) == 1 {
		if pending, isFound := c.Queue.findPendingTimes(directories[0]); isFound {
			return []clientcore.DirectoryTimes{pending}, nil
		}
	}
	times, err := c.Client.GetDirectoryTimes(ctx, directories...)
	if q := c.Queue; q != nil {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		for index := range times {
			times[index] = q.applyShownTimes(directories[index], times[index])
		}
	}
	return times, err
}

// List includes the pending states, except those of internal keys. The only delimiter is a slash.
func (c *Client) List(ctx context.Context, request clientcore.ListRequest) (clientcore.ListPage, error) {
	if c.Queue == nil || isInternalKey(request.Prefix) {
		return c.Client.List(ctx, request)
	}
	limit := request.Limit
	if limit == 0 {
		limit = clientcore.DefaultListLimit
	}
	// The overlay may delete many of the entries.
	request.Limit = max(limit, clientcore.DefaultListLimit)
	for firstTimestamp := clientcore.Version(0); ; {
		page, err := c.Client.List(ctx, request)
		if err != nil {
			return page, err
		}
		if firstTimestamp == 0 {
			firstTimestamp = page.Timestamp
		}
		var end string
		if page.HasMore && len(page.Entries) > 0 {
			end = page.Entries[len(page.Entries)-1].Key
		}
		c.Queue.mergePage(&page, &request, end)
		if len(page.Entries) > 0 || end == "" {
			page.Timestamp, page.HasMore = firstTimestamp, page.HasMore || len(page.Entries) > limit
			page.Entries = page.Entries[:min(limit, len(page.Entries))]
			return page, nil
		}
		request.After = end
	}
}

// mergePage applies the states that page lacks. end is its last key, or "" if no page follows.
func (q *Queue) mergePage(page *clientcore.ListPage, request *clientcore.ListRequest, end string) {
	isReplaced := make(map[string]bool)
	var added []clientcore.ListEntry
	q.mutex.Lock()
	for latest := range q.overlay.iterateStatesAfter(request.Prefix, page.Timestamp, request.Delimiter != "") {
		key := latest.object.Key
		if key <= request.After || end != "" && key > end || isInternalKey(key) {
			continue
		}
		if isReplaced[key] = true; latest.object.Exists() {
			_, isPrefix := request.GetCommonPrefix(key)
			added = append(added, clientcore.ListEntry{Key: key, IsPrefix: isPrefix, Info: latest.object.Info})
		}
	}
	q.mutex.Unlock()
	if len(isReplaced) > 0 {
		page.Entries = append(slices.DeleteFunc(page.Entries, func(entry clientcore.ListEntry) bool { return isReplaced[entry.Key] }), added...)
		slices.SortFunc(page.Entries, func(a, b clientcore.ListEntry) int { return strings.Compare(a.Key, b.Key) })
	}
}

// ListAll drains the queue first.
func (c *Client) ListAll(ctx context.Context, request clientcore.ListRequest) iter.Seq2[clientcore.ListEntry, error] {
	if c.Queue != nil {
		if err := c.Queue.Drain(ctx); err != nil {
			return func(yield func(clientcore.ListEntry, error) bool) { yield(clientcore.ListEntry{}, err) }
		}
	}
	return c.Client.ListAll(ctx, request)
}
