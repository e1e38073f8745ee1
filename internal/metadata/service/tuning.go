package service

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/metadata/control"
)

// Tuning holds the service's settings. Zero values select defaults.
type Tuning struct {
	// Partitions is the partition count of a new cluster.
	Partitions int `yaml:"partitions,omitempty"`
	// CacheCoherence is pull, push or validate. See coherenceModes.
	CacheCoherence string `yaml:"cache_coherence,omitempty"`
	// DisablesGates makes every metadata node count for stability. Reads then need
	// no short lease, but any node's pause delays all commits. It is for
	// measurement only. See journal/site-gates.md.
	DisablesGates bool `yaml:"disable_gates,omitempty"`
	// BatchInterval is the time between batches on an unloaded processor.
	BatchInterval time.Duration `yaml:"batch_interval,omitempty"`
	// VoterBandwidth is the bytes per second that each voter can send. Zero is unknown.
	VoterBandwidth yamlfile.Size `yaml:"voter_bandwidth,omitempty"`
	// MaxLogRate and PackInterval are the cluster's packing.Limits.
	MaxLogRate   yamlfile.Size `yaml:"max_log_rate,omitempty"`
	PackInterval time.Duration `yaml:"pack_interval,omitempty"`
	// ReplaceAfter is the silence after which a node's roles move elsewhere.
	ReplaceAfter time.Duration `yaml:"replace_after,omitempty"`
}

// DefaultInlineBudget is the default of Config.InlineBudget.
const DefaultInlineBudget = 1 << 30

const (
	defaultPartitionCount = 3
	defaultReplaceAfter   = 30 * time.Second
	defaultMemoryLimit    = 4 << 30
	// diskLookupsPerProcessor keeps a disk busy without a long queue in the scheduler.
	diskLookupsPerProcessor = 8

	minBatchInterval = 100 * time.Microsecond
	maxBatchInterval = 100 * time.Millisecond

	historyDuration = 5 * time.Second
	flushInterval   = 5 * time.Second
	// memoryPerLogEntry gives the stubs of a log on the disk about an eighth of the memory limit.
	memoryPerLogEntry = 2 << 10
	// The retention follows the memory limit, because that much of the log is held in memory.
	minLogRetention, maxLogRetention = object.MaxTransactionSize, 256 << 20
	pageSize                         = 2 << 20
	segmentSize                      = 16 << 20
)

func (t Tuning) applyDefaults() Tuning {
	t.Partitions = cmp.Or(t.Partitions, defaultPartitionCount)
	t.CacheCoherence = cmp.Or(strings.ToLower(t.CacheCoherence), "pull")
	t.ReplaceAfter = cmp.Or(t.ReplaceAfter, defaultReplaceAfter)
	return t
}

// Validate rejects settings that are out of range.
func (t Tuning) Validate() error {
	t = t.applyDefaults()
	_, isKnownCoherence := coherenceModes[t.CacheCoherence]
	switch {
	case t.Partitions < 1 || t.Partitions > control.MaxPartitionCount:
		return fmt.Errorf("metadata.partitions is %d, expected 1 to %d: %w", t.Partitions, control.MaxPartitionCount, object.ErrInvalid)
	case !isKnownCoherence:
		return fmt.Errorf("metadata.cache_coherence is %q, expected pull, push or validate: %w", t.CacheCoherence, object.ErrInvalid)
	case t.BatchInterval != 0 && (t.BatchInterval < minBatchInterval || t.BatchInterval > maxBatchInterval):
		return fmt.Errorf("metadata.batch_interval is %v, expected %v to %v: %w", t.BatchInterval, minBatchInterval, maxBatchInterval, object.ErrInvalid)
	case t.PackInterval < 0 || t.PackInterval > maxBatchInterval:
		return fmt.Errorf("metadata.pack_interval is %v, expected 0 to %v: %w",
			t.PackInterval, maxBatchInterval, object.ErrInvalid)
	case t.ReplaceAfter < time.Second:
		return fmt.Errorf("metadata.replace_after is %v, expected at least 1s: %w", t.ReplaceAfter, object.ErrInvalid)
	}
	return nil
}
