package clientcore

import (
	"cmp"
	"context"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
)

// Tx records reads as conditions and buffers mutations. Reads of a key see the
// buffered mutations of it. They may be inconsistent with each other, in which
// case the commit fails. A Tx is not safe for concurrent use.
type Tx struct {
	client      *Client
	transaction Transaction
	// versions holds the first version read of each key.
	versions map[string]Version
	// mutationIndexes indexes the first indexedCount mutations by key.
	mutationIndexes map[string][]int
	indexedCount    int
	// bufferedReads has the content that reads of mutated keys have returned.
	bufferedReads map[string]bufferedRead
	// bufferedRangeSize is what the ranges read from mutated keys have used of maxBufferedRangeSize.
	bufferedRangeSize int64
	// readConflict is a conflict that a read has detected. It ends the attempt whatever the caller makes of it.
	readConflict error
	// applyErr is the first error of Apply, which Commit returns.
	applyErr     error
	advisoryLock advisoryLock
	isFinished   bool
}

// Begin starts one attempt of a transaction, which Commit or Rollback ends.
func (c *Client) Begin() *Tx { return &Tx{client: c} }

// recordVersion conditions the transaction on a version that it has read.
func (t *Tx) recordVersion(key string, version Version) error {
	if t.versions == nil {
		t.versions = make(map[string]Version)
	}
	if first, wasRead := t.versions[key]; wasRead && first != version {
		t.readConflict = &ConflictError{Key: key, ConditionIndex: slices.IndexFunc(t.transaction.Conditions, func(c Condition) bool { return c.Key == key })}
		return t.readConflict
	} else if !wasRead {
		t.versions[key] = version
		t.Require(IfVersion(key, version))
	}
	return nil
}

func (t *Tx) getMutationIndexes(key string) []int {
	for ; t.indexedCount < len(t.transaction.Mutations); t.indexedCount++ {
		if t.mutationIndexes == nil {
			t.mutationIndexes = make(map[string][]int)
		}
		mutated := t.transaction.Mutations[t.indexedCount].wire.Key
		t.mutationIndexes[mutated] = append(t.mutationIndexes[mutated], t.indexedCount)
	}
	return t.mutationIndexes[key]
}

// ReadMany is Client.ReadMany, conditioned on the versions read.
func (t *Tx) ReadMany(ctx context.Context, requests ...ReadRequest) ([]Object, error) {
	if slices.ContainsFunc(requests, func(request ReadRequest) bool { return t.getMutationIndexes(request.Key) != nil }) {
		objects := make([]Object, len(requests))
		for index := range requests {
			var err error
			objects[index], err = t.readOne(ctx, &requests[index])
			if err != nil {
				return nil, err
			}
		}
		return objects, nil
	}
	for index := range requests {
		if err := t.awaitAdvisoryLock(ctx, requests[index].Key); err != nil {
			return nil, err
		}
	}
	objects, err := t.client.ReadMany(ctx, requests...)
	for index := 0; err == nil && index < len(objects); index++ {
		err = t.recordVersion(objects[index].Key, objects[index].Version)
	}
	if err != nil {
		return nil, err
	}
	return objects, nil
}

func (t *Tx) readCommitted(ctx context.Context, request *ReadRequest) (Object, error) {
	if err := t.awaitAdvisoryLock(ctx, request.Key); err != nil {
		return Object{}, err
	}
	result, err := t.client.readOne(ctx, request)
	if err == nil {
		err = t.recordVersion(request.Key, result.Version)
	}
	return result, err
}

func (t *Tx) readOne(ctx context.Context, request *ReadRequest) (Object, error) {
	if indexes := t.getMutationIndexes(request.Key); indexes != nil {
		return t.readBuffered(ctx, request, indexes, false)
	}
	return t.readCommitted(ctx, request)
}

// Read is Client.Read, conditioned on the version read.
func (t *Tx) Read(ctx context.Context, request ReadRequest) (Object, error) {
	return requireObject(t.readOne(ctx, &request))
}

// UseIfFresh conditions the transaction on the version of known, as if it had just
// read it. It returns false if known is not fresh, and the caller must read the key.
func (t *Tx) UseIfFresh(ctx context.Context, known *Object) (isUsed bool, _ error) {
	err := t.awaitAdvisoryLock(ctx, known.Key)
	if err != nil || !t.client.isCurrent(known) || t.getMutationIndexes(known.Key) != nil {
		return false, err
	}
	return true, t.recordVersion(known.Key, known.Version)
}

// Get returns the whole object or ErrNotFound, conditioned on the version read.
func (t *Tx) Get(ctx context.Context, key string) (Object, error) {
	return t.Read(ctx, ReadRequest{Key: key, Length: ToEnd})
}

// GetRange returns up to length bytes at offset, or ErrNotFound. If the range
// lies inside the object and is at most 64 KiB long, the transaction is
// conditioned on those bytes only, and not on the Info of the result. Ranges of
// keys that the Tx has mutated are conditioned on the version once they total 1 MiB.
func (t *Tx) GetRange(ctx context.Context, key string, offset, length int64) (Object, error) {
	request := ReadRequest{Key: key, Offset: offset, Length: length}
	if indexes := t.getMutationIndexes(key); indexes != nil {
		return requireObject(t.readBuffered(ctx, &request, indexes, true))
	}
	return requireObject(t.readCommittedRange(ctx, &request))
}

// readCommittedRange is readCommitted with a condition on only the bytes, where GetRange promises that.
func (t *Tx) readCommittedRange(ctx context.Context, request *ReadRequest) (Object, error) {
	if request.Length <= 0 || request.Length > object.MaxInlineSize {
		return t.readCommitted(ctx, request)
	}
	result, err := t.client.readOne(ctx, request)
	if err == nil && int64(len(result.Data)) == request.Length {
		t.Require(IfBytes(request.Key, request.Offset, slices.Clone(result.Data)))
	} else if err == nil {
		err = t.recordVersion(request.Key, result.Version)
	}
	return result, err
}

// Stat is Client.Stat, conditioned on the version read.
func (t *Tx) Stat(ctx context.Context, key string) (Info, error) {
	result, err := t.GetRange(ctx, key, 0, 0)
	return result.Info, err
}

// List is Client.List, conditioned on the prefix. It does not see buffered mutations.
func (t *Tx) List(ctx context.Context, request ListRequest) (ListPage, error) {
	page, err := t.client.List(ctx, request)
	if err == nil {
		t.Require(IfPrefixUnchanged(request.Prefix, page.Timestamp))
	}
	return page, err
}

// GetConditionCount returns the index that the next condition will have.
func (t *Tx) GetConditionCount() int { return len(t.transaction.Conditions) }

// RenewListing moves the condition at index, that of a listing, to the timestamp of a later one with the same result.
func (t *Tx) RenewListing(index int, timestamp Version) {
	t.transaction.Conditions[index].Version = timestamp
}

// Require adds conditions.
func (t *Tx) Require(conditions ...Condition) {
	for _, condition := range conditions {
		if _, wasRead := t.bufferedReads[condition.Key]; !wasRead || condition.Version != UncommittedVersion {
			t.transaction.Conditions = append(t.transaction.Conditions, condition)
		} else {
			t.requireBaseVersion(condition.Key)
		}
	}
}

// Apply buffers mutations, which may copy or move what the Tx has written and then read.
func (t *Tx) Apply(mutations ...Mutation) {
	for _, mutation := range mutations {
		t.applyErr = cmp.Or(t.applyErr, t.resolveUncommitted(&mutation.wire))
		t.transaction.Mutations = append(t.transaction.Mutations, mutation)
	}
}

// Put buffers the replacement of key by data, which must not change until the
// commit returns.
func (t *Tx) Put(key string, data []byte) { t.Apply(NewExplicitPut(key, Bytes(data))) }

// Delete buffers the removal of key.
func (t *Tx) Delete(key string) { t.Apply(Delete(key).WithDirectoryCheck()) }
