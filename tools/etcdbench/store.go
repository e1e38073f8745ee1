package main

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/workload"
)

// etcdStore is a driver.SetupStore. etcd reads and writes whole values only, so
// a seat is booked by compare-and-swap of its map. With hasKeyPerSeat a changed
// seat is instead the key MAP/OFFSET, and a read of the map is a range read.
type etcdStore struct {
	client        *clientv3.Client
	hasKeyPerSeat bool
	// seatMaps caches the preloaded maps, which never change with hasKeyPerSeat.
	seatMaps sync.Map
}

func getSeatKey(key string, offset int64) string { return key + "/" + strconv.FormatInt(offset, 10) }

func (s *etcdStore) newGet(key string) clientv3.Op {
	if s.hasKeyPerSeat {
		return clientv3.OpGet(key, clientv3.WithRange(object.GetPrefixEnd(key+"/")))
	}
	return clientv3.OpGet(key)
}

// deliver gives read its range of the object in pairs, the result of newGet.
func deliver(read *driver.Read, pairs []*mvccpb.KeyValue) error {
	if read.IsFound = len(pairs) > 0; !read.IsFound {
		return nil
	}
	data := pairs[0].Value
	for _, seat := range pairs[1:] {
		offset, err := strconv.Atoi(string(seat.Key[len(read.Key)+1:]))
		if err != nil {
			return err
		}
		copy(data[offset:], seat.Value)
	}
	data = data[min(read.Offset, int64(len(data))):]
	_, err := read.Sink.Write(data[:min(read.Length, int64(len(data)))])
	return err
}

func wrapError(err, sentinel error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", err, sentinel)
}

func (s *etcdStore) Read(ctx context.Context, read *driver.Read) error {
	response, err := s.client.Do(ctx, s.newGet(read.Key))
	if err != nil {
		return wrapError(err, object.ErrUnavailable)
	}
	return deliver(read, response.Get().Kvs)
}

func newPut(write driver.Write) clientv3.Op {
	return clientv3.OpPut(write.Key, string(write.Value.GetBytes()))
}

func (s *etcdStore) Write(ctx context.Context, write driver.Write) error {
	_, err := s.client.Do(ctx, newPut(write))
	return wrapError(err, object.ErrUnknownOutcome)
}

func (s *etcdStore) WriteBatch(ctx context.Context, writes []driver.Write) error {
	attempt := &etcdTransaction{store: s}
	for _, write := range writes {
		attempt.puts = append(attempt.puts, newPut(write))
	}
	return attempt.commit(ctx)
}

func (s *etcdStore) MakeDirectory(context.Context, string) error { return nil }

func (s *etcdStore) Delete(ctx context.Context, key string) error {
	_, err := s.client.Delete(ctx, key)
	return wrapError(err, object.ErrUnknownOutcome)
}

func (s *etcdStore) List(ctx context.Context, keyPrefix, after string, limit int) (driver.Page, error) {
	response, err := s.client.Get(ctx, max(keyPrefix, after+"\x00"), clientv3.WithRange(object.GetPrefixEnd(keyPrefix)), clientv3.WithLimit(int64(limit)), clientv3.WithKeysOnly())
	if err != nil {
		return driver.Page{}, wrapError(err, object.ErrUnavailable)
	}
	page := driver.Page{IsAtomic: true}
	for _, pair := range response.Kvs {
		page.Keys = append(page.Keys, string(pair.Key))
	}
	return page, nil
}

func (s *etcdStore) Transact(ctx context.Context, kind driver.TransactionKind, run func(driver.Transaction) error) error {
	return driver.RetryConflicts(ctx, func() error {
		attempt := &etcdTransaction{store: s}
		// The reads of a read-only transaction are one request, so one revision.
		if err := run(attempt); err != nil || kind == driver.ReadOnly {
			return err
		}
		return attempt.commit(ctx)
	})
}

type etcdTransaction struct {
	store      *etcdStore
	conditions []clientv3.Cmp
	puts       []clientv3.Op
	// lastValue is the object that was read last, which Patch changes.
	lastValue []byte
}

func (t *etcdTransaction) requireUnchanged(key string, pairs []*mvccpb.KeyValue) {
	var revision int64
	if len(pairs) > 0 {
		revision, t.lastValue = pairs[0].ModRevision, pairs[0].Value
	}
	t.conditions = append(t.conditions, clientv3.Compare(clientv3.ModRevision(key), "=", revision))
}

func (t *etcdTransaction) Read(ctx context.Context, reads []*driver.Read) error {
	if t.store.hasKeyPerSeat && reads[0].Length == workload.SeatSize {
		return t.readSeat(ctx, reads[0])
	}
	gets := make([]clientv3.Op, len(reads))
	for index, read := range reads {
		gets[index] = t.store.newGet(read.Key)
	}
	response, err := t.store.client.Txn(ctx).Then(gets...).Commit()
	for index := 0; index < len(reads) && err == nil; index++ {
		pairs := response.Responses[index].GetResponseRange().Kvs
		t.requireUnchanged(reads[index].Key, pairs)
		err = deliver(reads[index], pairs)
	}
	return wrapError(err, object.ErrUnavailable)
}

func (t *etcdTransaction) readSeat(ctx context.Context, read *driver.Read) error {
	seatKey := getSeatKey(read.Key, read.Offset)
	response, err := t.store.client.Get(ctx, seatKey)
	if err != nil {
		return wrapError(err, object.ErrUnavailable)
	}
	if t.requireUnchanged(seatKey, response.Kvs); len(response.Kvs) > 0 {
		read.IsFound = true
		_, err := read.Sink.Write(t.lastValue)
		return err
	}
	pairs, isCached := t.store.seatMaps.Load(read.Key)
	if !isCached {
		if response, err = t.store.client.Get(ctx, read.Key); err != nil {
			return wrapError(err, object.ErrUnavailable)
		}
		pairs, _ = t.store.seatMaps.LoadOrStore(read.Key, response.Kvs)
	}
	return deliver(read, pairs.([]*mvccpb.KeyValue))
}

func (t *etcdTransaction) Write(_ context.Context, write driver.Write) error {
	t.puts = append(t.puts, newPut(write))
	return nil
}

func (t *etcdTransaction) Patch(_ context.Context, key string, offset int64, data []byte) error {
	if t.store.hasKeyPerSeat {
		t.puts = append(t.puts, clientv3.OpPut(getSeatKey(key, offset), string(data)))
		return nil
	}
	value := bytes.Clone(t.lastValue)
	copy(value[offset:], data)
	t.puts = append(t.puts, clientv3.OpPut(key, string(value)))
	return nil
}

func (t *etcdTransaction) commit(ctx context.Context) error {
	response, err := t.store.client.Txn(ctx).If(t.conditions...).Then(t.puts...).Commit()
	if err == nil && !response.Succeeded {
		return fmt.Errorf("a key changed after it was read: %w", object.ErrConflict)
	}
	return wrapError(err, object.ErrUnknownOutcome)
}
