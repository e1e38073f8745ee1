// Package workload reads workload files and draws the operations, keys, sizes
// and values that they describe. It performs no request.
package workload

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/yamlfile"
)

// SiteCount is the number of sites that a workload drives.
const SiteCount = cluster.SiteCount

// The interfaces that a workload can drive.
const (
	InterfaceSDK   = "sdk"
	InterfaceMount = "mount"
	InterfaceS3    = "s3"
	// InterfaceMountDirect makes direct calls on a mount.
	InterfaceMountDirect = "mount-direct"
)

// UsesMount reports whether the interface of that name needs a mount in each site.
func UsesMount(interfaceName string) bool {
	return interfaceName == InterfaceMount || interfaceName == InterfaceMountDirect
}

// OperationType names what an operation does.
type OperationType string

// The types of operation.
const (
	Get         OperationType = "get"
	Put         OperationType = "put"
	Create      OperationType = "create"
	Delete      OperationType = "delete"
	List        OperationType = "list"
	RangeGet    OperationType = "range_get"
	Update      OperationType = "update"
	Transaction OperationType = "transaction"
	Reserve     OperationType = "reserve"
)

// FileCall is a system call that a program adds to an operation on the mount.
type FileCall string

// The file calls.
const (
	// Fstat follows the open of a get or a listing.
	Fstat FileCall = "fstat"
	// Fsync precedes the close of a put or a create.
	Fsync FileCall = "fsync"
	// Rename makes a put or a create write a temporary file and rename it.
	Rename FileCall = "rename"
)

// Workload is a workload file. Parse returns one with its defaults filled in.
type Workload struct {
	Name   string   `yaml:"name"`
	Seed   int64    `yaml:"seed"`
	Warmup Duration `yaml:"warmup"`
	// Duration follows the warmup. Phases and faults count from its start.
	Duration Duration `yaml:"duration"`
	// Rate is the number of operations offered per second.
	Rate        float64      `yaml:"rate"`
	SiteWeights []float64    `yaml:"site_weights"`
	Interface   string       `yaml:"interface"`
	Limits      Limits       `yaml:"limits"`
	Datasets    []*Dataset   `yaml:"datasets"`
	Operations  []*Operation `yaml:"operations"`
	Phases      []Phase      `yaml:"phases"`
	Faults      []Fault      `yaml:"faults"`
}

// Limits are sizes per site as shares of the preloaded bytes. Nil leaves the
// store's default.
type Limits struct {
	Inline      *float64 `yaml:"inline"`
	MemoryCache *float64 `yaml:"memory_cache"`
	DiskCache   *float64 `yaml:"disk_cache"`
}

// Dataset is a family of keys. The first Count exist before the warmup.
type Dataset struct {
	Name   string           `yaml:"name"`
	Prefix string           `yaml:"prefix"`
	Count  int64            `yaml:"count"`
	Size   SizeDistribution `yaml:"size"`
	// FilesPerDirectory, unless zero, divides the keys among subdirectories.
	FilesPerDirectory int64 `yaml:"files_per_directory"`

	// Index is the position in Workload.Datasets.
	Index int `yaml:"-"`
	// HasSeats says that a reserve operation patches the dataset's objects.
	HasSeats bool `yaml:"-"`
	// IsRewritten says that some operation replaces, creates or deletes objects.
	IsRewritten bool `yaml:"-"`

	seed           uint64
	shiftIntervals []time.Duration
	thirds         [SiteCount]permutation
}

// Operation is one entry of the operation mix.
type Operation struct {
	Type        OperationType   `yaml:"type"`
	Weight      *float64        `yaml:"weight"`
	DatasetName string          `yaml:"dataset"`
	Keys        KeyDistribution `yaml:"keys"`
	Length      yamlfile.Size   `yaml:"length"`
	Limit       int             `yaml:"limit"`
	Reads       []*KeySet       `yaml:"reads"`
	Updates     []*KeySet       `yaml:"updates"`
	Creates     []*KeySet       `yaml:"creates"`
	Calls       []FileCall      `yaml:"calls"`

	// Dataset is nil for a transaction.
	Dataset *Dataset `yaml:"-"`
}

// KeySet is a number of keys of one dataset in a transaction.
type KeySet struct {
	DatasetName string          `yaml:"dataset"`
	Count       *int            `yaml:"count"`
	Keys        KeyDistribution `yaml:"keys"`

	Dataset *Dataset `yaml:"-"`
}

// Phase scales the rate from At until the next phase.
type Phase struct {
	At             Duration `yaml:"at"`
	RateMultiplier *float64 `yaml:"rate_multiplier"`
}

// Fault is injected at At and undone after Duration. Without one it lasts.
type Fault struct {
	At       Duration `yaml:"at"`
	Action   string   `yaml:"action"`
	Target   string   `yaml:"target"`
	Duration Duration `yaml:"duration"`
}

// keyDigitCount is the width of the index in a key, so that keys sort by index.
const keyDigitCount = 12

// GetKeyPrefix returns what all keys of the dataset, and no others, start with.
func (d *Dataset) GetKeyPrefix() string { return d.Prefix + "d" + strconv.Itoa(d.Index) + "-" }

// KeyGroup is the keys of a dataset that share a directory.
type KeyGroup struct {
	KeyPrefix             string
	FirstIndex, LastIndex int64
}

// GetKeyGroup returns the group of the key with index. keyPrefix ends with d.GetKeyPrefix().
func (d *Dataset) GetKeyGroup(keyPrefix string, index int64) KeyGroup {
	if d.FilesPerDirectory == 0 {
		return KeyGroup{keyPrefix, 0, math.MaxInt64}
	}
	firstIndex := index - index%d.FilesPerDirectory
	return KeyGroup{FormatKey(keyPrefix, firstIndex) + "/f-", firstIndex, firstIndex + d.FilesPerDirectory - 1}
}

// FormatKey returns the key with index. keyPrefix ends with d.GetKeyPrefix().
func (d *Dataset) FormatKey(keyPrefix string, index int64) string {
	return FormatKey(d.GetKeyGroup(keyPrefix, index).KeyPrefix, index)
}

// FormatKey returns keyPrefix followed by index.
func FormatKey(keyPrefix string, index int64) string {
	var digits [keyDigitCount]byte
	for position := keyDigitCount - 1; position >= 0; position-- {
		digits[position] = '0' + byte(index%10)
		index /= 10
	}
	return keyPrefix + string(digits[:])
}

// ParseKey is the inverse of FormatKey.
func ParseKey(keyPrefix, key string) (int64, error) {
	digits, hasPrefix := strings.CutPrefix(key, keyPrefix)
	index, err := strconv.ParseUint(digits, 10, 63)
	if !hasPrefix || len(digits) != keyDigitCount || err != nil {
		return 0, fmt.Errorf("key %q is not %q followed by %d digits", key, keyPrefix, keyDigitCount)
	}
	return int64(index), nil
}

// GetPreloadedBytes returns the total size of the preloaded objects. Beyond a
// million objects per dataset it extrapolates.
func (w *Workload) GetPreloadedBytes() (total int64) {
	for _, dataset := range w.Datasets {
		sampleCount, sampleBytes := min(dataset.Count, 1<<20), 0.0
		for index := range sampleCount {
			sampleBytes += float64(dataset.GetValue(index, PreloadWriter).Size)
		}
		total += int64(sampleBytes * float64(dataset.Count) / float64(max(sampleCount, 1)))
	}
	return total
}
