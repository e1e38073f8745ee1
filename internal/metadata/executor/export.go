package executor

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// exportTimeout is the idle time after which an export ends.
	exportTimeout = 15 * time.Second
	// maxForwardedSize bounds the bytes of the checkpoints that one export has yet to send.
	maxForwardedSize = 256 << 20
	// maxScannedPageCount bounds what one page reads, most of which a split may skip.
	maxScannedPageCount = 4
	// exportStepSize is the work between two pauses, in bytes. Each key counts as exportKeyCost more.
	exportStepSize, exportKeyCost = 128 << 10, 128
)

// PageRequest asks for a page of a copy.
type PageRequest struct {
	// Session is a random number that the receiver chooses. Number counts its pages from zero.
	Session, Number uint64
	// Partition is the receiver's: the sender's own, or one that it splits into.
	Partition cluster.Partition
}

// Code implements codec.Message.
func (r *PageRequest) Code(c *codec.Coder) {
	codec.Fixed64(c, &r.Session)
	codec.Uint(c, &r.Number)
	r.Partition.Code(c)
}

// Page is a part of a copy of a store.
type Page struct {
	PageRequest
	// Timestamp is that of the sender's checkpoint. The complete copy holds the
	// state at the Timestamp of its last page.
	Timestamp object.Timestamp
	IsLast    bool
	Pairs     []Pair
}

// Code implements codec.Message.
func (p *Page) Code(c *codec.Coder) {
	p.PageRequest.Code(c)
	codec.Uint(c, &p.Timestamp)
	codec.Bool(c, &p.IsLast)
	codec.Messages(c, &p.Pairs)
}

// export is a copy in progress. It walks the store in key order and forwards the
// checkpoints' writes to the keys that it has passed. So it ends at the sender's
// newest checkpoint however long it takes, and pins neither a snapshot nor the log.
type export struct {
	partition cluster.Partition
	// passed is the last store key that was read.
	passed        []byte
	forwarded     []Pair
	forwardedSize int
	// wasDrained says that the last page emptied forwarded and had no new keys.
	wasDrained bool
	// last is sent again if its request is repeated.
	last   *Page
	usedAt time.Duration
}

// isIncluded reports whether the copy needs storeKey. The journal goes whole to
// each part of a split, so decisions and verdicts move with their slots (H1, H6).
// Directory times do too, since merging them twice changes nothing.
func (x *export) isIncluded(storeKey []byte) bool {
	prefix, key := string(storeKey[:1]), storeKey[1:]
	if prefix == pagePrefix || prefix == shareCountPrefix {
		return getPageSlots(storeKey).Overlaps(x.partition.GetSlots())
	}
	if prefix == deadlinePrefix {
		key = key[deadlineLength:]
	}
	isPartitioned := prefix == recordPrefix || prefix == deadlinePrefix || prefix == inlinePrefix || prefix == removedPrefix
	return !isPartitioned || cluster.GetPartition(string(key), x.partition.Count) == x.partition.Index
}

// exportSet holds an executor's exports.
type exportSet struct {
	// mutex is also held while a checkpoint is written and while a page is read.
	mutex    sync.Mutex
	sessions map[uint64]*export
	// timestamp is that of the checkpoint in the store.
	timestamp object.Timestamp
}

func (s *exportSet) expireSessions(now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.sessions, func(_ uint64, x *export) bool { return now-x.usedAt >= exportTimeout })
}

// writeAndForward writes the checkpoint at timestamp, and queues it for the exports.
func (e *Executor) writeAndForward(pairs []Pair, timestamp object.Timestamp) error {
	s := &e.exports
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := e.config.Store.Write(pairs); err != nil {
		// The store may hold the write all the same.
		clear(s.sessions)
		return err
	}
	s.timestamp = timestamp
	for id, x := range s.sessions {
		for index := 0; index < len(pairs) && (x.last == nil || !x.last.IsLast); index++ {
			if pair := pairs[index]; bytes.Compare(pair.Key, x.passed) <= 0 && x.isIncluded(pair.Key) {
				x.forwarded, x.forwardedSize = append(x.forwarded, pair), x.forwardedSize+len(pair.Key)+len(pair.Value)
			}
		}
		if x.forwardedSize > maxForwardedSize {
			delete(s.sessions, id)
		}
	}
	return nil
}

func (e *Executor) getExport(request PageRequest) (*export, error) {
	sessions := e.exports.sessions
	switch x := sessions[request.Session]; {
	case x != nil && x.partition == request.Partition && (x.last != nil && request.Number-x.last.Number <= 1 || x.last == nil && request.Number == 0):
		return x, nil
	case x != nil || request.Number != 0:
		return nil, fmt.Errorf("copy session %x has no page %d: %w", request.Session, request.Number, object.ErrExpired)
	case request.Partition.Count == 0 || !e.slots.Covers(request.Partition.GetSlots()):
		return nil, fmt.Errorf("partition %v is no part of partition %v: %w", request.Partition, e.config.Partition, object.ErrInvalid)
	case len(sessions) >= maxSessionCount:
		return nil, fmt.Errorf("partition %v has %d open copies: %w", e.config.Partition, len(sessions), object.ErrOverloaded)
	}
	sessions[request.Session] = &export{partition: request.Partition}
	return sessions[request.Session], nil
}

// Export returns a page for Import at another node.
func (e *Executor) Export(now time.Duration, request PageRequest) (*Page, error) {
	e.exports.mutex.Lock()
	defer e.exports.mutex.Unlock()
	x, err := e.getExport(request)
	if err != nil {
		return nil, err
	}
	x.usedAt = now
	if x.last != nil && (x.last.Number == request.Number || x.last.IsLast) {
		return x.last, nil
	}
	pageSize := e.config.PageSize
	page, count, size := &Page{PageRequest: request, Timestamp: e.exports.timestamp}, 0, 0
	for ; count < len(x.forwarded) && size < pageSize; count++ {
		size += len(x.forwarded[count].Key) + len(x.forwarded[count].Value)
	}
	page.Pairs = slices.Clone(x.forwarded[:count])
	x.forwarded, x.forwardedSize = dropFirst(x.forwarded, count), x.forwardedSize-size
	// A page of new keys alone covers a narrow range, and needs no compaction at the receiver.
	isWalking := len(x.forwarded) == 0 && (size < pageSize/16 || x.wasDrained)
	x.wasDrained = len(x.forwarded) == 0 && !isWalking
	if isWalking {
		if err := readSnapshot(e.config.Store, func(snapshot Snapshot) error { return x.readPairs(snapshot, page, &e.config) }); err != nil {
			delete(e.exports.sessions, request.Session)
			return nil, e.wrapReadError(err)
		}
	}
	x.last = page
	return page, nil
}

// readPairs adds the pairs after x.passed to page.
func (x *export) readPairs(snapshot Snapshot, page *Page, config *Config) error {
	pageSize, stepSize := config.PageSize, 0
	return snapshot.Read(nil, nil, func(iterator Iterator) error {
		// skippedCost stands for the time that a skipped key takes, in bytes.
		const skippedCost = 64
		var buffer arena
		if x.last != nil {
			page.Pairs = slices.Grow(page.Pairs, len(x.last.Pairs)*9/8)
		}
		isValid := iterator.SeekGE(append(slices.Clip(x.passed), 0))
		for size, skippedSize := 0, 0; isValid && size < pageSize && size+skippedSize < maxScannedPageCount*pageSize; isValid = iterator.Next() {
			stepSize += exportKeyCost
			if stepSize >= exportStepSize && config.Pause != nil {
				config.Pause()
				stepSize = 0
			}
			x.passed = append(x.passed[:0], iterator.Key()...)
			if !x.isIncluded(x.passed) {
				skippedSize += skippedCost
				continue
			}
			pair := Pair{copyBytes(&buffer, "", x.passed), copyBytes(&buffer, "", iterator.Value())}
			page.Pairs, size = append(page.Pairs, pair), size+len(pair.Key)+len(pair.Value)
			stepSize += len(pair.Key) + len(pair.Value)
		}
		page.IsLast = !isValid
		return nil
	})
}

// Import writes the pages of Export, in order, to a store that was empty before
// the first. Open refuses the store until the last page is imported.
func Import(store Store, page *Page) error {
	if page.Number == 0 {
		if err := store.Write([]Pair{{[]byte(importKey), []byte{1}}}); err != nil {
			return err
		}
	}
	if err := store.Write(page.Pairs); err != nil || !page.IsLast {
		return err
	}
	if err := store.Write([]Pair{{Key: []byte(importKey)}}); err != nil {
		return err
	}
	return store.Flush()
}
