package faulttest

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/history"
)

const (
	keyPrefix = "key-"
	// Keys below sharedKeyCount are overwritten from every site. The others are
	// written once, so that no later write can hide the loss of one.
	sharedKeyCount = 32
	// One value in largeValuePeriod goes to the block store.
	largeValuePeriod = 16
	largeValueSize   = 100 << 10
	smallValueSize   = 512
)

func formatKey(key history.Key) string { return fmt.Sprintf("%s%08d", keyPrefix, key) }

// encodeValue returns content that names its write and is unique to it.
func encodeValue(key history.Key, value history.Value) []byte {
	data := make([]byte, smallValueSize)
	if value%largeValuePeriod == 0 {
		data = make([]byte, largeValueSize)
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(key))
	binary.LittleEndian.PutUint64(seed[8:], uint64(value))
	_, _ = rand.NewChaCha8(seed).Read(data)
	binary.LittleEndian.PutUint64(data, uint64(value))
	return data
}

// session is a client with the name that reports use for it.
type session struct {
	*client.Client
	name string
	site int
}

// response is the timing and the error of one request.
type response struct {
	session              *session
	isWrite              bool
	callTime, returnTime time.Duration
	err                  error
}

// recorder performs operations and records them. It is safe for concurrent use.
type recorder struct {
	history         history.History
	startTime       time.Time
	lastValue       atomic.Uint64
	createdKeyCount atomic.Uint64

	mutex     sync.Mutex
	responses []response
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startTime) }

func (r *recorder) getKeyCount() history.Key {
	return history.Key(sharedKeyCount + r.createdKeyCount.Load())
}

func (r *recorder) allocateKey() history.Key {
	return history.Key(sharedKeyCount + r.createdKeyCount.Add(1) - 1)
}

func (r *recorder) allocateWrite(key history.Key) history.Access {
	return history.Access{Key: key, Kind: history.Write, Value: history.Value(r.lastValue.Add(1))}
}

func (r *recorder) selectResponses(isSelected func(response) bool) []response {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.responses), func(candidate response) bool { return !isSelected(candidate) })
}

// recordOperation takes every error but ErrUnknownOutcome to mean that nothing
// was applied, so the check fails if such a write becomes visible.
func (r *recorder) recordOperation(s *session, callTime time.Duration, err error, accesses ...history.Access) {
	operation := history.Operation{Site: s.site, Call: callTime, Return: r.getTime(), Accesses: accesses}
	isWrite := slices.ContainsFunc(accesses, func(access history.Access) bool { return access.Kind == history.Write })
	switch {
	case errors.Is(err, client.ErrUnknownOutcome):
		operation.Outcome = history.Unknown
	case err != nil:
		operation.Outcome = history.Failed
	}
	if len(accesses) > 0 && (isWrite || err == nil) {
		r.history.Record(operation)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.responses = append(r.responses, response{s, isWrite, callTime, operation.Return, err})
}

// decodeReads verifies the content of objects, which were read for keys.
func (r *recorder) decodeReads(s *session, keys []history.Key, objects []client.Object) (reads []history.Access) {
	for index, object := range objects {
		read := history.Access{Key: keys[index], Kind: history.Read}
		if len(object.Data) >= 8 {
			read.Value = history.Value(binary.LittleEndian.Uint64(object.Data))
		}
		if object.Exists() && !bytes.Equal(object.Data, encodeValue(read.Key, read.Value)) {
			r.history.RecordViolation(history.TornValue, "%s read %d bytes of %s that no client wrote", s.name, len(object.Data), formatKey(read.Key))
			continue
		}
		reads = append(reads, read)
	}
	return reads
}

func newReadRequests(keys []history.Key) []client.ReadRequest {
	requests := make([]client.ReadRequest, len(keys))
	for index, key := range keys {
		requests[index] = client.ReadRequest{Key: formatKey(key), Length: client.ToEnd}
	}
	return requests
}

// readKeys reads each key independently of the others.
func (r *recorder) readKeys(ctx context.Context, s *session, keys ...history.Key) error {
	callTime := r.getTime()
	objects, err := s.ReadMany(ctx, newReadRequests(keys)...)
	if err != nil {
		r.recordOperation(s, callTime, err)
		return err
	}
	for _, read := range r.decodeReads(s, keys, objects) {
		r.recordOperation(s, callTime, nil, read)
	}
	return nil
}

func (r *recorder) readSnapshot(ctx context.Context, s *session, keys ...history.Key) {
	callTime := r.getTime()
	var reads []history.Access
	err := s.View(ctx, func(snapshot *client.Snapshot) error {
		objects, err := snapshot.ReadMany(ctx, newReadRequests(keys)...)
		if err == nil {
			reads = r.decodeReads(s, keys, objects)
		}
		return err
	})
	r.recordOperation(s, callTime, err, reads...)
}

func (r *recorder) listKeys(ctx context.Context, s *session) {
	const lastKey = 99_999_999
	callTime := r.getTime()
	page, err := s.List(ctx, client.ListRequest{Prefix: keyPrefix, Limit: client.MaxListLimit})
	r.recordOperation(s, callTime, err)
	if err != nil {
		return
	}
	listing := history.Listing{Site: s.site, Call: callTime, Return: r.getTime(), Covered: history.KeyRange{Last: lastKey}, IsAtomic: true}
	keys := make([]history.Key, len(page.Entries))
	for index, entry := range page.Entries {
		if _, err := fmt.Sscanf(entry.Key, keyPrefix+"%d", &keys[index]); err != nil {
			r.history.RecordViolation(history.WrongListing, "%s listed %q, which no client wrote", s.name, entry.Key)
			return
		}
	}
	if len(keys) == client.MaxListLimit {
		listing.Covered.Last = keys[len(keys)-1]
	}
	r.history.RecordListing(listing, keys)
}

func (r *recorder) putKey(ctx context.Context, s *session, key history.Key) error {
	write := r.allocateWrite(key)
	data, callTime := encodeValue(key, write.Value), r.getTime()
	_, err := s.PutBytes(ctx, formatKey(key), data)
	r.recordOperation(s, callTime, err, write)
	return err
}

// runTransaction reads two keys, overwrites the first and creates a third. A
// store that is not serializable shows lost updates or write skew on it.
func (r *recorder) runTransaction(ctx context.Context, s *session, updatedKey, readKey history.Key) {
	callTime, keys := r.getTime(), []history.Key{updatedKey, readKey}
	tx := s.Begin()
	defer tx.Rollback()
	objects, err := tx.ReadMany(ctx, newReadRequests(keys)...)
	if err != nil {
		r.recordOperation(s, callTime, err)
		return
	}
	accesses := r.decodeReads(s, keys, objects)
	for _, key := range []history.Key{updatedKey, r.allocateKey()} {
		write := r.allocateWrite(key)
		tx.Put(formatKey(key), encodeValue(key, write.Value))
		accesses = append(accesses, write)
	}
	_, err = tx.Commit(ctx)
	r.recordOperation(s, callTime, err, accesses...)
}

// drawOperation returns one operation of the mix that every test offers.
func (r *recorder) drawOperation(random *rand.Rand, s *session) func(context.Context) {
	// Low keys are written many times a second, and high keys seldom.
	first := history.Key(random.IntN(1 + random.IntN(sharedKeyCount)))
	second := (first + 1 + history.Key(random.IntN(3))) % sharedKeyCount
	recentKey := r.getKeyCount() - 1 - history.Key(random.IntN(sharedKeyCount))
	switch percentile := random.IntN(100); {
	case percentile < 50:
		return func(ctx context.Context) { _ = r.readKeys(ctx, s, first) }
	case percentile < 65:
		return func(ctx context.Context) { _ = r.readKeys(ctx, s, recentKey) }
	case percentile < 74:
		return func(ctx context.Context) { r.readSnapshot(ctx, s, first, second) }
	case percentile < 75:
		return func(ctx context.Context) { r.listKeys(ctx, s) }
	case percentile < 82:
		return func(ctx context.Context) { _ = r.putKey(ctx, s, first) }
	case percentile < 90:
		return func(ctx context.Context) { _ = r.putKey(ctx, s, r.allocateKey()) }
	default:
		return func(ctx context.Context) { r.runTransaction(ctx, s, first, second) }
	}
}
