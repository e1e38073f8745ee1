// Package executortest provides an in-memory executor.Store with crash injection.
package executortest

import (
	"bytes"
	"errors"
	"hash/crc32"
	"sync"

	"tierstore.example/tierstore/internal/metadata/executor"
)

// ErrClosed is returned by a closed or crashed Store and by its snapshots.
var ErrClosed = errors.New("executortest: the store is closed")

// Store is an executor.Store on an immutable treap, so snapshots and clones cost O(1).
type Store struct {
	mutex            sync.Mutex
	current, flushed *node
	isClosed         bool
	// generation counts closes, so that snapshots stay invalid after Reopen.
	generation int
}

// NewStore returns an empty, open Store.
func NewStore() *Store { return &Store{} }

// Get implements executor.Store.
func (s *Store) Get(key []byte) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, ErrClosed
	}
	if found := s.current.findFirst(key, true); found != nil && bytes.Equal(found.key, key) {
		return bytes.Clone(found.value), nil
	}
	return nil, nil
}

// Write implements executor.Store.
func (s *Store) Write(pairs []executor.Pair) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	for _, pair := range pairs {
		left, right := s.current.splitAround(pair.Key)
		if len(pair.Value) > 0 {
			left = joinTrees(left, &node{key: bytes.Clone(pair.Key), value: bytes.Clone(pair.Value), priority: getPriority(pair.Key)})
		}
		s.current = joinTrees(left, right)
	}
	return nil
}

// Flush implements executor.Store.
func (s *Store) Flush() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	s.flushed = s.current
	return nil
}

// NewSnapshot implements executor.Store.
func (s *Store) NewSnapshot() (executor.Snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, ErrClosed
	}
	return &snapshot{store: s, root: s.current, generation: s.generation}, nil
}

// Close implements executor.Store. It neither flushes nor drops writes.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.generation++
	return nil
}

// Crash closes the store and drops the writes since the last Flush.
func (s *Store) Crash() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current, s.isClosed = s.flushed, true
	s.generation++
}

// Reopen makes a closed or crashed store usable again, and returns it.
func (s *Store) Reopen() *Store {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = false
	return s
}

// Clone returns an independent, open store with the same flushed and unflushed writes.
func (s *Store) Clone() *Store {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &Store{current: s.current, flushed: s.flushed}
}

type snapshot struct {
	store      *Store
	root       *node
	generation int
	isClosed   bool
}

func (s *snapshot) Read(lower, upper []byte, read func(executor.Iterator) error) error {
	s.store.mutex.Lock()
	isClosed := s.isClosed || s.generation != s.store.generation
	s.store.mutex.Unlock()
	if isClosed {
		return ErrClosed
	}
	return read(&iterator{root: s.root, lower: lower, upper: upper})
}

func (s *snapshot) Close() {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	s.isClosed = true
}

type iterator struct {
	root, current *node
	lower, upper  []byte
}

func (i *iterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.lower) < 0 {
		key = i.lower
	}
	return i.moveTo(i.root.findFirst(key, true))
}

func (i *iterator) Next() bool {
	return i.current != nil && i.moveTo(i.root.findFirst(i.current.key, false))
}

func (i *iterator) moveTo(target *node) bool {
	if target != nil && i.upper != nil && bytes.Compare(target.key, i.upper) >= 0 {
		target = nil
	}
	i.current = target
	return target != nil
}

func (i *iterator) Key() []byte   { return i.current.key }
func (i *iterator) Value() []byte { return i.current.value }

// node is the root of an immutable treap. Nil is the empty treap.
type node struct {
	key, value  []byte
	priority    uint32
	left, right *node
}

// getPriority mixes the checksum, which alone is linear in key.
func getPriority(key []byte) uint32 {
	hash := crc32.ChecksumIEEE(key) * 0x9e3779b1
	return hash ^ hash>>15
}

// findFirst returns the first node after key, or at key if isInclusive.
func (n *node) findFirst(key []byte, isInclusive bool) (found *node) {
	for n != nil {
		if order := bytes.Compare(n.key, key); order > 0 || order == 0 && isInclusive {
			found, n = n, n.left
		} else {
			n = n.right
		}
	}
	return found
}

// splitAround returns the treaps of the keys before and after key.
func (n *node) splitAround(key []byte) (left, right *node) {
	if n == nil {
		return nil, nil
	}
	order := bytes.Compare(n.key, key)
	if order == 0 {
		return n.left, n.right
	}
	root := *n
	if order < 0 {
		root.right, right = n.right.splitAround(key)
		return &root, right
	}
	left, root.left = n.left.splitAround(key)
	return left, &root
}

// joinTrees requires all keys of left to precede those of right.
func joinTrees(left, right *node) *node {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.priority > right.priority:
		root := *left
		root.right = joinTrees(left.right, right)
		return &root
	default:
		root := *right
		root.left = joinTrees(left, right.left)
		return &root
	}
}
