package faulttest

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

// requestKind is an operation that a driver maps to the calls of its interface.
type requestKind int

const (
	// kindRead reads each key independently of the others.
	kindRead requestKind = iota
	kindSnapshot
	kindList
	kindPut
	kindDelete
	// kindTransaction reads and then writes atomically, in one attempt.
	kindTransaction
	// kindDescriptorRead and kindDescriptorWrite use a descriptor that stays open.
	kindDescriptorRead
	kindDescriptorWrite
	// kindLockedUpdate reads a file and overwrites it in place under flock.
	kindLockedUpdate
	// kindSlowLockedUpdate waits for lockHoldTime between its read and its write.
	kindSlowLockedUpdate
	// kindPutByRename writes a temporary file and renames it over the key.
	kindPutByRename
	kindAppend
	// kindConditionalDelete is a kindTransaction that deletes.
	kindConditionalDelete
	// kindSendfile reads through the page cache, as kindDescriptorSendfile does on a
	// descriptor that stays open.
	kindSendfile
	kindDescriptorSendfile
)

// item is a key with its content.
type item struct {
	Key    string
	Data   []byte
	Exists bool
}

type request struct {
	Kind     requestKind
	ReadKeys []string
	Writes   []item
	// MayBeDeleted and MayBeRenamedOver say what the load does to some key of the request.
	MayBeDeleted, MayBeRenamedOver bool
	// IsDirect asks a mount's application for direct calls where they exist.
	IsDirect bool
}

// ApplicationRequest is a request, exported for package rpc.
type ApplicationRequest request

type reply struct {
	// Reads is parallel to request.ReadKeys. After an error it may be shorter.
	Reads []item
	// ListedKeys is the first page of the keys with keyPrefix.
	ListedKeys            []string
	IsTruncated, IsAtomic bool
	// IsHit says that a Go client answered from its own memory.
	IsHit bool
	// IsResumed says that a sendfile returned a part of the file, and another call the rest.
	IsResumed bool
	// Calls describes each sendfile with its result.
	Calls []string
	// LinkAge is set if the file of a descriptor has lost its name. It is the time since the file was last known to have it.
	LinkAge time.Duration
}

// driver is one interface of the store. Its errors wrap the sentinel of package
// client that the interface's documentation gives the same meaning.
type driver interface {
	execute(context.Context, request) (reply, error)
}

// errSkipped is the result of a request that the driver did not send.
var errSkipped = errors.New("request was not sent")

// clientDriver uses the Go client.
type clientDriver struct{ *clientcore.Client }

// tracedContext notices a read that sends a message, which must wait for the reply.
type tracedContext struct {
	context.Context
	isAwaited atomic.Bool
}

func (c *tracedContext) Done() <-chan struct{} {
	c.isAwaited.Store(true)
	return c.Context.Done()
}

// manyReader is a client, a snapshot or a transaction.
type manyReader interface {
	ReadMany(context.Context, ...clientcore.ReadRequest) ([]clientcore.Object, error)
}

func readItems(ctx context.Context, reader manyReader, keys []string) (items []item, err error) {
	requests := make([]clientcore.ReadRequest, len(keys))
	for index, key := range keys {
		requests[index] = clientcore.ReadRequest{Key: key, Length: clientcore.ToEnd}
	}
	objects, err := reader.ReadMany(ctx, requests...)
	if err != nil {
		return nil, err
	}
	for index, object := range objects {
		items = append(items, item{keys[index], object.Data, object.Exists()})
	}
	return items, nil
}

func (d clientDriver) execute(ctx context.Context, r request) (result reply, err error) {
	switch r.Kind {
	case kindRead:
		if len(r.ReadKeys) > 1 {
			result.Reads, err = readItems(ctx, d, r.ReadKeys)
			break
		}
		// Get, unlike ReadMany, may answer from the client's own cache.
		traced := &tracedContext{Context: ctx}
		object, err := d.Get(traced, r.ReadKeys[0])
		if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
			return result, err
		}
		result.Reads, result.IsHit = []item{{r.ReadKeys[0], object.Data, err == nil}}, !traced.isAwaited.Load()
	case kindSnapshot:
		err = d.View(ctx, func(snapshot *clientcore.Snapshot) (err error) {
			result.Reads, err = readItems(ctx, snapshot, r.ReadKeys)
			return err
		})
	case kindList:
		page, err := d.List(ctx, clientcore.ListRequest{Prefix: keyPrefix, Limit: clientcore.MaxListLimit})
		if err != nil {
			return result, err
		}
		for _, entry := range page.Entries {
			result.ListedKeys = append(result.ListedKeys, entry.Key)
		}
		result.IsTruncated, result.IsAtomic = len(page.Entries) == clientcore.MaxListLimit, true
	case kindPut:
		_, err = d.PutBytes(ctx, r.Writes[0].Key, r.Writes[0].Data)
	case kindAppend, kindDelete:
		var mutations []clientcore.Mutation
		for _, write := range r.Writes {
			if r.Kind == kindAppend {
				mutations = append(mutations, clientcore.Append(write.Key, clientcore.Bytes(write.Data)))
			} else {
				mutations = append(mutations, clientcore.Delete(write.Key))
			}
		}
		_, err = d.Apply(ctx, mutations...)
	case kindTransaction, kindConditionalDelete:
		tx := d.Begin()
		defer tx.Rollback()
		result.Reads, err = readItems(ctx, tx, r.ReadKeys)
		if err != nil {
			return result, err
		}
		for _, write := range r.Writes {
			if r.Kind == kindConditionalDelete {
				tx.Delete(write.Key)
			} else {
				tx.Put(write.Key, write.Data)
			}
		}
		_, err = tx.Commit(ctx)
	default:
		err = errors.ErrUnsupported
	}
	return result, err
}
