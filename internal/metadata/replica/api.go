// Package replica is the state machine of one metadata process: its Raft voters,
// feeds, executors, roster lease and share of the control group. It starts no
// goroutine and reads no clock, so a simulator can drive it through Environment.
package replica

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/packing"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// TrafficClass selects the connection that carries a message (I8).
type TrafficClass uint8

// The traffic classes.
const (
	ClassControl TrafficClass = iota
	ClassLog
	ClassBulk
)

// Environment is everything outside a replica. No method may block or call
// back into the replica before it returns.
type Environment interface {
	// Now returns a positive monotonic time that includes suspension (I5).
	Now() time.Duration
	// GetWallTime returns nanoseconds since 1970. Only the times that objects show depend on it (I5).
	GetWallTime() int64
	// Send encodes message and delivers it to Replica.Receive of another node,
	// or loses it. The replica holds no lock during the call.
	Send(to cluster.NodeID, trafficClass TrafficClass, message codec.Message)
	// Spawn runs work, which may block on the disk, concurrently.
	Spawn(work func())
	// Wake asks for a call of Replica.Tick as soon as possible.
	Wake()
}

// Stores holds the executors' stores on the node's disk.
type Stores interface {
	// Open opens or creates a store. A damaged one matches object.ErrCorrupt.
	Open(partition int) (executor.Store, error)
	// Remove deletes a closed or missing store.
	Remove(partition int) error
	List() ([]int, error)
}

// Config configures a replica. No field has a default.
type Config struct {
	Self cluster.NodeID
	// Nodes and PartitionCount describe the cluster until a replicated map is known.
	Nodes []cluster.Node
	// Witnesses lists the metadata nodes that must answer before a bootstrap, initial members or not.
	Witnesses      []cluster.NodeID
	PartitionCount int
	Environment    Environment
	Stores         Stores
	// FS and LogDirectory locate the write-ahead log.
	FS           vfs.FS
	LogDirectory string
	Logger       *slog.Logger
	Random       *rand.Rand
	// BootstrapLogTime is the least log time at which this process bootstraps a cluster.
	BootstrapLogTime time.Duration
	// UsesGates is that of control.Planner.
	UsesGates bool
	// BatchInterval is the time between batches on an unloaded processor. Zero
	// selects 4 ms, or 8 ms while the log is busy and in a cluster of 24 or more metadata nodes.
	BatchInterval time.Duration
	// ReplaceAfter is the silence after which a node's roles move elsewhere.
	ReplaceAfter time.Duration
	// History and FlushInterval are those of executor.Config.
	History, FlushInterval time.Duration
	// RecordCacheSize bounds the cached records of all executors in bytes.
	RecordCacheSize int64
	// MaxDiskLookups bounds the lookups that read a store at once. Zero sets no bound.
	MaxDiskLookups int
	// ProcessorCount sizes the rate of lookups that is never shed. Zero stands for one.
	ProcessorCount int
	// Bindings configures the cache directory.
	Bindings cachelease.Config
	// PageSize is that of executor.Config.
	PageSize int
	// Pause is that of executor.Config.
	Pause func()
	// GetDiskSpace, unless it is nil, returns a recent state of the disk without blocking.
	GetDiskSpace func() diskio.Space
	// ObserveStage, unless it is nil, receives samples of durations. It must not block.
	ObserveStage func(Stage, time.Duration)
	// InlineBudget is the inline bytes of all partitions that destaging aims for.
	InlineBudget int64
	// Packs, unless it is nil, stores the values that PackLimits, which are the cluster's, keep out of the log.
	Packs      packing.Environment
	PackLimits packing.Limits
	// LogRetention is the bytes of log that are always kept for lagging executors. Memory holds
	// four times as much at most, and older entries are read from the disk.
	LogRetention int64
	// MaxLogLength bounds the entries of a log that exceeds memory, each of which keeps a stub there.
	MaxLogLength int
	// SegmentSize is the size in bytes of a write-ahead log segment.
	SegmentSize int
}

// ErrRolledBack means that a peer remembers writes that the write-ahead log
// lacks. The process must discard the log and start again as a new voter (H21).
var ErrRolledBack = errors.New("disk is older than its peers remember")

// GetLogLimit returns the size of the log in memory, in bytes, above which writes are refused.
func (c *Config) GetLogLimit() int64 { return 4 * c.LogRetention }

// ErrDiverged means that other voters have replaced entries that this one knows to be committed. The replica must stay stopped.
var ErrDiverged = errors.New("voters that started from old disks have replaced acknowledged writes, which this node still holds; " +
	"keep a copy of its data directory, and then start it on an empty one")
