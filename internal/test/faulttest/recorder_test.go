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

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/history"
)

const (
	bucketName = "faults"
	keyPrefix  = bucketName + "/key-"
)

// The keys from fixedKeyCount on are written once, so that no later write can
// hide the loss of one.
const (
	// Keys below sharedKeyCount are replaced through every interface.
	sharedKeyCount = 32
	// One shared key in deletedKeyPeriod is also deleted.
	deletedKeyPeriod = 8
	// The next inPlaceKeyCount keys are overwritten through open descriptors.
	inPlaceKeyCount = 4
	// lockedKey is written only under flock.
	lockedKey = sharedKeyCount + inPlaceKeyCount
	// probedKey is read through every session as soon as a write of it returns.
	probedKey = lockedKey + 1
	// The bulkKeyCount keys from firstBulkKey on have values of bulkValueSize.
	firstBulkKey, bulkKeyCount = probedKey + 1, 4
	fixedKeyCount              = firstBulkKey + bulkKeyCount
)

const (
	smallValueSize = 512
	// One value in largeValuePeriod goes to the block store.
	largeValuePeriod = 16
	largeValueSize   = 100 << 10
	// One new key in multiBlockValuePeriod gets a value of two blocks.
	multiBlockValuePeriod = 512
	multiBlockValueSize   = 4<<20 + largeValueSize
	bulkValueSize         = 1 << 20
)

func formatKey(key history.Key) string {
	if key >= firstTreeKey {
		return formatTreeKey(key)
	}
	return fmt.Sprintf("%s%08d", keyPrefix, key)
}

func isDeletedKey(key history.Key) bool {
	return key < sharedKeyCount && key%deletedKeyPeriod == deletedKeyPeriod-1
}

// isRenameTarget holds for half of the shared keys. A descriptor of any other key that
// is not deleted must follow every write.
func isRenameTarget(key history.Key) bool { return key < sharedKeyCount && key%2 == 1 }

// encodeValue returns content that names its write and is unique to it.
func encodeValue(key history.Key, value history.Value) []byte {
	size := smallValueSize
	switch {
	case key >= firstBulkKey && key < fixedKeyCount:
		size = bulkValueSize
	case key >= sharedKeyCount && key < fixedKeyCount:
	case key >= fixedKeyCount && value%multiBlockValuePeriod == 0:
		size = multiBlockValueSize
	case value%largeValuePeriod == 0:
		size = largeValueSize
	}
	data := make([]byte, size)
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(key))
	binary.LittleEndian.PutUint64(seed[8:], uint64(value))
	_, _ = rand.NewChaCha8(seed).Read(data)
	binary.LittleEndian.PutUint64(data, uint64(value))
	return data
}

// response is the timing and the error of one request.
type response struct {
	session              *session
	kind                 requestKind
	isWrite, isHit       bool
	isResumed            bool
	callTime, returnTime time.Duration
	err                  error
}

// isFailure reports whether the request has failed for any reason but a concurrent write.
func (r response) isFailure() bool {
	return r.err != nil && !errors.Is(r.err, clientcore.ErrConflict) && !errors.Is(r.err, errDeleted)
}

// recorder performs operations and records them. It is safe for concurrent use.
type recorder struct {
	history         history.History
	startTime       time.Time
	lastValue       atomic.Uint64
	createdKeyCount atomic.Uint64
	origins         sync.Map // history.Value to writeOrigin

	mutex     sync.Mutex
	responses []response
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startTime) }

func (r *recorder) getKeyCount() history.Key {
	return history.Key(fixedKeyCount + r.createdKeyCount.Load())
}

func (r *recorder) allocateKey() history.Key {
	return history.Key(fixedKeyCount + r.createdKeyCount.Add(1) - 1)
}

func (r *recorder) addResponse(added response) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.responses = append(r.responses, added)
}

func (r *recorder) selectResponses(isSelected func(response) bool) (selected []response) {
	r.mutex.Lock()
	responses := r.responses
	r.mutex.Unlock()
	for _, candidate := range responses {
		if isSelected(candidate) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

// hasRecentHit reports whether reader has answered a read from its own memory since
// start. Unlike selectResponses it takes no longer late in a test.
func (r *recorder) hasRecentHit(reader *session, start time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := len(r.responses) - 1; index >= 0 && r.responses[index].returnTime >= start; index-- {
		if r.responses[index].session == reader && r.responses[index].isHit {
			return true
		}
	}
	return false
}

// operation is a request in terms of the history's keys.
type operation struct {
	kind                requestKind
	readKeys, writeKeys []history.Key
}

func (r *recorder) readKeys(ctx context.Context, s *session, keys ...history.Key) error {
	return r.runOperation(ctx, s, operation{kind: kindRead, readKeys: keys})
}

func (r *recorder) putKey(ctx context.Context, s *session, key history.Key) error {
	return r.runOperation(ctx, s, operation{kind: kindPut, writeKeys: []history.Key{key}})
}

// runOperation takes every error but ErrUnknownOutcome to mean that nothing was
// applied, so the check fails if such a write becomes visible.
func (r *recorder) runOperation(ctx context.Context, s *session, o operation) error {
	keys := slices.Concat(o.readKeys, o.writeKeys)
	message := request{
		Kind:             o.kind,
		MayBeDeleted:     slices.ContainsFunc(keys, isDeletedKey),
		MayBeRenamedOver: slices.ContainsFunc(keys, isRenameTarget),
	}
	for _, key := range o.readKeys {
		message.ReadKeys = append(message.ReadKeys, formatKey(key))
	}
	var writes []history.Access
	for _, key := range o.writeKeys {
		write, content := history.Access{Key: key, Kind: history.Write}, item{Key: formatKey(key)}
		if o.kind != kindDelete && o.kind != kindConditionalDelete {
			write.Value = history.Value(r.lastValue.Add(1))
			content.Data = encodeValue(key, write.Value)
			r.origins.Store(write.Value, writeOrigin{key, s.name, r.getTime()})
		}
		writes, message.Writes = append(writes, write), append(message.Writes, content)
	}
	record := history.Operation{Site: s.site, Call: r.getTime()}
	result, err := s.execute(ctx, message)
	record.Return = r.getTime()
	if errors.Is(err, errSkipped) {
		return err
	}
	if o.kind == kindConditionalDelete && err == nil && !result.Reads[0].Exists {
		writes = nil
	}
	// The read of an unlinked file does not show that its session is served.
	if result.LinkAge == 0 {
		r.addResponse(response{s, o.kind, len(writes) > 0, result.IsHit, result.IsResumed, record.Call, record.Return, err})
	}
	reads := r.decodeReads(s, o, result, record.Call)
	// An unlinked file must have a value that its key had since the file was last known to be linked.
	record.Call -= result.LinkAge
	switch {
	case err != nil && len(writes) == 0:
		return err
	case errors.Is(err, clientcore.ErrUnknownOutcome):
		record.Outcome = history.Unknown
	case err != nil:
		record.Outcome = history.Failed
	case o.kind == kindList:
		r.recordListing(s, record, result)
	case o.kind == kindRead:
		for _, read := range reads {
			record.Accesses = []history.Access{read}
			r.history.Record(record)
		}
		return nil
	}
	record.Accesses = append(record.Accesses, reads...)
	record.Accesses = append(record.Accesses, writes...)
	r.history.Record(record)
	return err
}

// decodeReads verifies the content of result.Reads, which were read for o.readKeys.
func (r *recorder) decodeReads(s *session, o operation, result reply, callTime time.Duration) (reads []history.Access) {
	for index, content := range result.Reads {
		read := history.Access{Key: o.readKeys[index], Kind: history.Read}
		if len(content.Data) >= 8 {
			read.Value = history.Value(binary.LittleEndian.Uint64(content.Data))
		}
		if content.Exists && !bytes.Equal(content.Data, encodeValue(read.Key, read.Value)) {
			r.history.RecordViolation(history.TornValue,
				"%s read %d bytes of %s that no client wrote, by %s %q from %v to %v: %s",
				s.name, len(content.Data), content.Key, readKindNames[o.kind], result.Calls, callTime, r.getTime(),
				r.describeOrigins(read.Key, content.Data))
			continue
		}
		reads = append(reads, read)
	}
	return reads
}

func (r *recorder) recordListing(s *session, record history.Operation, result reply) {
	const lastKey = 99_999_999
	listing := history.Listing{Site: s.site, Call: record.Call, Return: record.Return, Covered: history.KeyRange{Last: lastKey}, IsAtomic: result.IsAtomic}
	keys := make([]history.Key, len(result.ListedKeys))
	for index, name := range result.ListedKeys {
		if _, err := fmt.Sscanf(name, keyPrefix+"%d", &keys[index]); err != nil {
			r.history.RecordViolation(history.WrongListing, "%s listed %q, which no client wrote", s.name, name)
			return
		}
	}
	if result.IsTruncated {
		listing.Covered.Last = keys[len(keys)-1]
	}
	r.history.RecordListing(listing, keys)
}
