package simulation

import (
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/replica"
)

// readData returns the executor's own bytes of key 0, or nil after an error.
func (s scenario) readData(n *node, duration time.Duration) (data []byte) {
	s.readKey(n.process, 0, executor.Latest, func(record *object.Record) { data = record.Value[0].Data })
	s.runFor(duration)
	return data
}

func TestValueDamagedInMemoryIsNotServed(t *testing.T) {
	runScenario(t, 1, 3, useOnePartition, func(s scenario) {
		n := s.getExecutorNode(0)
		s.commitWrite(n, 0)
		s.runFor(3 * time.Second)
		cached := s.readData(n, time.Second)
		expected := slices.Clone(cached)
		cached[0] ^= 1
		n.mayDiverge = true
		actual := slices.Clone(s.readData(n, time.Second))
		// The simulated store shares these bytes, which a disk does not.
		cached[0] ^= 1
		s.require(actual == nil || slices.Equal(actual, expected), "a read returned the damaged value")
		s.waitUntilHealed()
		s.require(slices.Equal(s.readData(n, time.Second), expected), "the executor has not recovered the value")
	})
}

func TestValueDamagedInMemoryIsNotCheckpointed(t *testing.T) {
	runScenario(t, 1, 3, func(config *replica.Config) { config.PartitionCount, config.History = 1, 2*time.Second }, func(s scenario) {
		n := s.getExecutorNode(0)
		s.commitWrite(n, 0)
		cached := s.readData(n, 200*time.Millisecond)
		expected := slices.Clone(cached)
		cached[0] ^= 1
		n.mayDiverge = true
		s.runFor(5 * time.Second)
		s.crashNodes([]*node{n}, time.Second)
		s.waitUntilHealed()
		s.require(slices.Equal(s.readData(n, time.Second), expected), "a read after the restart returned the damaged value")
	})
}

func TestStoreDamageThatExecutionMeetsIsRebuilt(t *testing.T) {
	runScenario(t, 1, 3, useOnePartition, func(s scenario) {
		damaged, writer := s.getExecutorNode(1), s.getExecutorNode(0)
		s.commitWrite(writer, 0)
		s.runFor(3 * time.Second)
		s.crashNodes([]*node{damaged}, 500*time.Millisecond)
		store := damaged.disk.stores[0]
		store.hasCorruptRecords = true
		s.commitWrite(writer, 0)
		s.waitUntil(3*time.Second, "the store is replaced", func() bool { return damaged.disk.stores[0] != store })
	})
}
