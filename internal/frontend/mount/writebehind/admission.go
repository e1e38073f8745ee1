package writebehind

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const (
	// maxQueuedFileSize bounds the content of a pending state, and maxPatchedFileSize the content that a change in place copies.
	maxQueuedFileSize, maxPatchedFileSize = 1 << 20, 256 << 10
	// contentionPeriod is the time after another writer's change of a file in which a conflict with that writer is likely.
	contentionPeriod = 2 * time.Second
)

// errNeedsDirectCommit says that the queue has not accepted a transaction.
var errNeedsDirectCommit = errors.New("the transaction needs a direct commit")

// admission is one transaction on its way into the queue. It runs under the transaction's claim.
type admission struct {
	queue       *Queue
	transaction clientcore.Transaction
	claim       *claim
	mutations   []clientwire.Mutation
	// bases has the state of each key of claim before the transaction.
	bases map[string]*state
	// directories has those of bases in which the transaction needs a reservation.
	directories []*state
	// ancestorIDs has the FileID of each directory above a mutated key.
	ancestorIDs []uint64
	// logTime is an estimate.
	logTime        clientcore.Version
	clusterVersion protocol.Version
}

// enqueue accepts transaction, or else commits it directly.
func (q *Queue) enqueue(ctx context.Context, transaction clientcore.Transaction) (clientcore.CommitResult, error) {
	if transaction.WallTime == 0 {
		transaction.WallTime = time.Now().UnixNano()
	}
	a := admission{queue: q, transaction: transaction, mutations: make([]clientwire.Mutation, len(transaction.Mutations))}
	for index := range transaction.Mutations {
		a.mutations[index] = transaction.Mutations[index].GetWireMutation()
	}
	if !a.hasSupportedOperations() {
		return q.commitDirectly(ctx, transaction, true, q.store.Commit)
	}
	a.claim = newClaim(&transaction, false)
	defer q.releaseClaim(a.claim)
	err := q.acquireClaim(ctx, a.claim)
	var result clientcore.CommitResult
	if err == nil {
		result, err = a.admit(ctx)
	}
	if !errors.Is(err, errNeedsDirectCommit) {
		return result, err
	} else if err := a.addContendedDirectories(ctx); err != nil {
		return result, err
	}
	return q.commitBesideReservations(ctx, transaction, a.directories)
}

// hasRecentOtherWriter reports whether base is a file with a recent change that did not come from the queue. It requires Queue.mutex.
func (a *admission) hasRecentOtherWriter(base *state) bool {
	return base.outcome == nil && !object.IsDirectory(base.object.Key) && base.object.Version > a.logTime.Add(-contentionPeriod) &&
		a.queue.overlay.findOwnState(&base.object) == nil
}

// addContendedDirectories extends a.directories for a direct commit. A file's recent writer may have queued another rewrite
// under its reservation, and any change of the file would drop that queue. Appends do not wait, because logs are shared.
func (a *admission) addContendedDirectories(ctx context.Context) error {
	q := a.queue
	var reads []clientcore.ReadRequest
	isListed := map[string]bool{"": true}
	for _, directory := range a.directories {
		isListed[directory.object.Key] = true
	}
	q.mutex.Lock()
	for index := range a.mutations {
		mutation := &a.mutations[index]
		base, directory := a.bases[mutation.Key], getDirectory(mutation.Key)
		if mutation.Kind != object.Append && !isListed[directory] && !a.claim.isMutated[directory] &&
			base != nil && a.hasRecentOtherWriter(base) && base.object.Version != q.directVersion {
			reads, isListed[directory] = append(reads, clientcore.ReadRequest{Key: directory}), true
		}
	}
	q.mutex.Unlock()
	results, err := q.store.ReadMany(ctx, reads...)
	for _, stored := range results {
		if stored.Exists() {
			a.directories = append(a.directories, &state{object: stored})
		}
	}
	return err
}

func isIdentityCondition(kind object.ConditionKind) bool {
	return kind == object.IfFileID || kind == object.IfUnreserved
}

func isInternalKey(key string) bool { return strings.HasPrefix(key, clientcore.ReservedPrefix) }

// isMoveRecordKey reports whether the mutations of key pass through a batch without a state. Only nodes follow those records.
func isMoveRecordKey(key string) bool {
	return strings.HasPrefix(key, clientwire.FileMovePrefix) || strings.HasPrefix(key, clientwire.DirectoryMovePrefix)
}

// getDirectory returns the marker of the directory of key, or "" if it has none.
func getDirectory(key string) string {
	if isInternalKey(key) {
		return ""
	}
	return object.GetParent(key)
}

func isInPlace(kind object.MutationKind) bool {
	return kind == object.Patch || kind == object.Append || kind == object.Truncate
}

// getCopiedSource returns the source of a Put that copies from the start of one object and has no other content, or nil.
func getCopiedSource(mutation *clientwire.Mutation) *clientwire.Source {
	if mutation.Kind == object.Put && len(mutation.Value) == 1 && mutation.Value[0].Offset == 0 {
		return mutation.Value[0].Source
	}
	return nil
}

// hasSupportedOperations tests what is known without the states of the keys.
func (a *admission) hasSupportedOperations() bool {
	if len(a.mutations) == 0 || len(a.mutations)+len(a.transaction.Conditions) > maxBatchKeyCount {
		return false
	}
	for _, condition := range a.transaction.Conditions {
		isSupported := isIdentityCondition(condition.Kind) || condition.Kind == object.IfExists || condition.Kind == object.IfVersion ||
			condition.Kind == object.IfPrefixUnchanged && condition.Number == 0
		if !isSupported || isMoveRecordKey(condition.Key) {
			return false
		}
	}
	for index := range a.mutations {
		mutation := &a.mutations[index]
		isInMemory := mutation.Value.GetSize() <= maxQueuedFileSize &&
			!slices.ContainsFunc(mutation.Value, func(segment clientwire.Segment) bool { return segment.Source != nil || segment.Capability != nil })
		reservation, isReserving := mutation.Attributes.GetExtended(object.ReservationAttribute)
		if !isInMemory && getCopiedSource(mutation) == nil || mutation.Kind == object.Add || mutation.Kind == object.Relayout ||
			mutation.Key == clientcore.RootKey || isReserving && reservation != "" {
			return false
		}
	}
	return true
}

// admit returns errNeedsDirectCommit unless it accepts or refuses the transaction.
func (a *admission) admit(ctx context.Context) (_ clientcore.CommitResult, err error) {
	q := a.queue
	a.logTime, err = q.store.GetLogTime(ctx)
	if err == nil {
		a.clusterVersion, err = q.store.GetClusterVersion(ctx)
	}
	for err == nil {
		q.mutex.Lock()
		dropCount, loadedAt := q.statistics.DroppedChanges, clock.Now()
		q.mutex.Unlock()
		err = a.loadBases(ctx)
		if err == nil {
			err = a.checkBases()
		}
		if err == nil {
			err = a.loadAncestorIDs(ctx)
		}
		isOutdated := false
		for index := 0; err == nil && index < len(a.directories); index++ {
			var acquiredAt time.Duration
			acquiredAt, err = q.reserveDirectory(ctx, &a.directories[index].object, a.logTime)
			// Another mount may have created the name just before the reservation.
			isOutdated = isOutdated || acquiredAt > loadedAt
		}
		if err != nil || isOutdated {
			continue
		}
		result, obstacle, err := a.tryAppend(dropCount)
		if obstacle == nil {
			return result, err
		} else if err := waitFor(ctx, obstacle.done); err != nil {
			return result, err
		}
	}
	return clientcore.CommitResult{}, err
}

// loadBases sets a.bases and a.directories.
func (a *admission) loadBases(ctx context.Context) error {
	q := a.queue
	needsContent := make(map[string]bool)
	for index := range a.mutations {
		if isInPlace(a.mutations[index].Kind) {
			needsContent[a.mutations[index].Key] = true
		}
	}
	var reads []clientcore.ReadRequest
	a.bases = make(map[string]*state, len(a.claim.isMutated))
	q.mutex.Lock()
	for key := range a.claim.isMutated {
		switch pending := q.overlay.findPending(key); {
		case pending != nil:
			a.bases[key] = pending
		case isMoveRecordKey(key):
		case q.overlay.isInNewDirectory(key):
			a.bases[key] = &state{object: clientcore.Object{Key: key}}
		case needsContent[key]:
			reads = append(reads, clientcore.ReadRequest{Key: key, Length: maxPatchedFileSize})
		default:
			reads = append(reads, clientcore.ReadRequest{Key: key})
		}
	}
	q.mutex.Unlock()
	reads = slices.DeleteFunc(reads, func(read clientcore.ReadRequest) bool {
		cached, isFresh := q.store.GetCached(read.Key)
		if isFresh && (read.Length == 0 || int64(len(cached.Data)) == cached.Size) {
			a.bases[read.Key] = &state{object: *cached}
		}
		return a.bases[read.Key] != nil
	})
	results, err := q.store.ReadMany(ctx, reads...)
	for _, stored := range results {
		if int64(len(stored.Data)) != stored.Size {
			stored.Data = nil
		}
		a.bases[stored.Key] = &state{object: stored}
	}
	a.directories = nil
	for index := range a.mutations {
		directory := a.bases[getDirectory(a.mutations[index].Key)]
		if needsReservation(a.mutations[index].Kind) && directory != nil && directory.object.Exists() &&
			!a.claim.isMutated[directory.object.Key] && !slices.Contains(a.directories, directory) {
			a.directories = append(a.directories, directory)
		}
	}
	return err
}

// loadAncestorIDs sets a.ancestorIDs, by which a drop stays known in a directory that another mount renames.
func (a *admission) loadAncestorIDs(ctx context.Context) error {
	q := a.queue
	var reads []clientcore.ReadRequest
	isListed := make(map[string]bool)
	a.ancestorIDs = nil
	addID := func(directory *clientcore.Object) {
		// A directory above the credential's prefix has no FileID.
		if directory.Exists() && directory.FileID != 0 {
			a.ancestorIDs = append(a.ancestorIDs, directory.FileID)
		}
	}
	q.mutex.Lock()
	for index := range a.mutations {
		for key := getDirectory(a.mutations[index].Key); key != "" && !isListed[key]; key = getDirectory(key) {
			isListed[key] = true
			if known := cmp.Or(a.bases[key], q.overlay.findPending(key)); known != nil {
				addID(&known.object)
			} else {
				reads = append(reads, clientcore.ReadRequest{Key: key})
			}
		}
	}
	q.mutex.Unlock()
	reads = slices.DeleteFunc(reads, func(read clientcore.ReadRequest) bool {
		cached, isFresh := q.store.GetCached(read.Key)
		if isFresh {
			addID(cached)
		}
		return isFresh
	})
	results, err := q.store.ReadMany(ctx, reads...)
	for index := range results {
		addID(&results[index])
	}
	return err
}

// checkBases returns errNeedsDirectCommit if the overlay cannot follow the transaction, or a conflict with another writer is likely.
func (a *admission) checkBases() error {
	q := a.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, condition := range a.transaction.Conditions {
		base := a.bases[condition.Key]
		if condition.Kind == object.IfUnreserved && base.object.IsReserved(a.logTime) && !q.reservations.isHeld(condition.Key) {
			q.reservations.avoidKey(condition.Key, sharingPeriod)
			return errNeedsDirectCommit
		} else if condition.Kind == object.IfVersion && condition.Version != 0 && !a.claim.isMutated[condition.Key] {
			return errNeedsDirectCommit
		}
	}
	for index := range a.mutations {
		mutation := &a.mutations[index]
		base, directory := a.bases[mutation.Key], a.bases[getDirectory(mutation.Key)]
		if base == nil {
			continue
		}
		isCopied := mutation.Kind == object.Delete && mutation.FileID != 0
		// The release of another mount's reservation changes the version on which a move or a chown may depend.
		isContended := a.hasRecentOtherWriter(base) ||
			(isCopied || mutation.Kind == object.SetAttributes) && base.object.IsReserved(a.logTime) && !q.reservations.isHeld(mutation.Key)
		// A node may change a removed file at any time.
		isUnlinked := isInternalKey(mutation.Key) && base.object.Exists()
		createsParent := mutation.Kind.IsCreating() && directory != nil && !directory.object.Exists() && !a.claim.isMutated[directory.object.Key]
		if isContended || isUnlinked || createsParent || base.isDiverged || q.reservations.isAvoided(mutation.Key) ||
			isInPlace(mutation.Kind) && (!base.object.Exists() || !base.hasContent() || base.object.Size > maxPatchedFileSize) {
			return errNeedsDirectCommit
		}
	}
	return nil
}

// tryAppend adds the transaction to the last batch. If it returns an outcome, the caller must wait for that and load the bases again.
func (a *admission) tryAppend(dropCount uint64) (_ clientcore.CommitResult, obstacle *outcome, _ error) {
	q := a.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case q.losses.refusesChange(a.transaction.Mutations) || q.statistics.DroppedChanges != dropCount:
		return clientcore.CommitResult{}, nil, ErrDropped
	case q.isBypassed():
		return clientcore.CommitResult{}, nil, errNeedsDirectCommit
	case q.isStalled():
		return clientcore.CommitResult{}, q.batches[0].outcome, nil
	}
	e, err := evaluateTransaction(a)
	if err != nil {
		return clientcore.CommitResult{}, nil, err
	}
	var last *batch
	if len(q.batches) > 0 {
		last = q.batches[len(q.batches)-1]
	}
	switch {
	case !new(batch).hasRoomFor(e):
		return clientcore.CommitResult{}, nil, errNeedsDirectCommit
	case last != nil && !last.isSent && last.hasRoomFor(e) && !last.hidesRemovedState(e):
	case len(q.batches) >= maxBatchCount:
		return clientcore.CommitResult{}, q.batches[0].outcome, nil
	default:
		last = q.appendBatch()
	}
	q.applyEvaluation(last, e)
	return clientcore.CommitResult{Version: e.version, WallTime: a.transaction.WallTime}, nil, nil
}
