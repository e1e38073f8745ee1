package workload

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// Limits of a workload file.
const (
	MaxDatasetCount = 4096
	MaxKeyCount     = 100_000_000_000
	MaxRate         = 100_000_000
	MaxDuration     = 7 * 24 * time.Hour
	// MaxTransactionKeyCount leaves room for a condition and a mutation per key.
	MaxTransactionKeyCount = object.MaxOperationCount / 2
)

const (
	defaultListLimit   = 100
	defaultRangeLength = 64 << 10
)

var faultTargetPattern = regexp.MustCompile(`^(site:[0-2]|link:[0-2]-[0-2]|node:any(@[0-2])?|node:[^@]+|disk:[^/]+/[0-9]+)$`)

// normalizeChoice lowers the case of value and checks that it is one of choices.
func normalizeChoice[T ~string](name string, value *T, choices ...T) error {
	normalized := T(normalizeWord(string(*value)))
	if !slices.Contains(choices, normalized) {
		return fmt.Errorf("%s is %q, expected one of %v", name, *value, choices)
	}
	*value = normalized
	return nil
}

func checkRange[T cmp.Ordered](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum)
}

func setDefault[T any](field **T, value T) {
	if *field == nil {
		*field = &value
	}
}

// validate checks the workload, fills in defaults and resolves dataset names.
func (w *Workload) validate() error {
	w.Interface = cmp.Or(w.Interface, InterfaceSDK)
	if w.SiteWeights == nil {
		w.SiteWeights = []float64{1, 1, 1}
	}
	if len(w.SiteWeights) != SiteCount || slices.Min(w.SiteWeights) < 0 || slices.Max(w.SiteWeights) == 0 {
		return fmt.Errorf("site_weights is %v, expected %d non-negative numbers with one above 0", w.SiteWeights, SiteCount)
	}
	if err := cmp.Or(
		normalizeChoice("interface", &w.Interface,
			InterfaceSDK, InterfaceMount, InterfaceMountDirect, InterfaceS3),
		checkRange("rate", w.Rate, 0.001, MaxRate),
		checkRange("warmup", w.Warmup.Duration, 0, MaxDuration),
		checkRange("duration", w.Duration.Duration, time.Millisecond, MaxDuration),
		checkRange("the number of datasets", len(w.Datasets), 1, MaxDatasetCount),
		w.Limits.validate(),
	); err != nil {
		return err
	}
	for index, dataset := range w.Datasets {
		dataset.Index, dataset.seed = index, cluster.MixBits(cluster.MixBits(uint64(w.Seed))+uint64(index))
		if first, _ := w.findDataset(dataset.Name); first != dataset {
			return fmt.Errorf("datasets[%d]: name %q is empty or used twice", index, dataset.Name)
		}
		if err := dataset.validate(); err != nil {
			return fmt.Errorf("dataset %q: %w", dataset.Name, err)
		}
	}
	totalWeight := 0.0
	for index, operation := range w.Operations {
		if err := w.validateOperation(operation); err != nil {
			return fmt.Errorf("operations[%d]: %w", index, err)
		}
		totalWeight += *operation.Weight
	}
	if totalWeight == 0 {
		return errors.New("operations has no entry with a weight above 0")
	}
	return cmp.Or(w.validatePhases(), w.validateFaults())
}

func (l Limits) validate() error {
	for _, share := range []*float64{l.Inline, l.MemoryCache, l.DiskCache} {
		if share != nil && (*share < 0 || *share > 1e6) {
			return checkRange("a share in limits", *share, 0, 1e6)
		}
	}
	return nil
}

func (w *Workload) findDataset(name string) (*Dataset, error) {
	name = strings.TrimSpace(name)
	for _, dataset := range w.Datasets {
		if name != "" && strings.EqualFold(strings.TrimSpace(dataset.Name), name) {
			return dataset, nil
		}
	}
	if name == "" && len(w.Datasets) == 1 {
		return w.Datasets[0], nil
	}
	return nil, fmt.Errorf("dataset %q is not defined under datasets", name)
}

func (d *Dataset) validate() error {
	d.Prefix = strings.TrimLeft(d.Prefix, "/")
	key := d.FormatKey(d.GetKeyPrefix(), 0)
	topDirectory, _, _ := strings.Cut(key, "/")
	if !fs.ValidPath(key) || strings.ContainsRune(key, 0) || topDirectory == ".txn" || topDirectory == ".tierstore" {
		return fmt.Errorf(`prefix %q is not a relative path without "..", "." and empty elements, outside .txn and .tierstore`, d.Prefix)
	}
	err := cmp.Or(
		object.ValidateKey(key),
		checkRange("count", d.Count, 0, MaxKeyCount),
		checkRange("files_per_directory", d.FilesPerDirectory, 0, d.Count),
		d.Size.validate(),
	)
	if err != nil {
		return err
	}
	for site := range d.thirds {
		d.thirds[site] = newPermutation(countHomeKeys(d.Count, site))
	}
	return nil
}

func (w *Workload) validateOperation(operation *Operation) (err error) {
	setDefault(&operation.Weight, 1)
	operation.Limit = cmp.Or(operation.Limit, defaultListLimit)
	operation.Length = cmp.Or(operation.Length, defaultRangeLength)
	if err := cmp.Or(
		normalizeChoice("type", &operation.Type, Get, Put, Create, Delete, List, RangeGet, Update, Transaction, Reserve),
		checkRange("weight", *operation.Weight, 0, 1e12),
		checkRange("limit", operation.Limit, 1, 1<<24),
		operation.validateCalls(),
	); err != nil {
		return err
	}
	isTransaction := operation.Type == Transaction
	if !isTransaction && len(operation.Reads)+len(operation.Updates) > 0 {
		return fmt.Errorf("type %s has reads or updates, which only type transaction takes", operation.Type)
	}
	if !isTransaction && operation.Type != Reserve && len(operation.Creates) > 0 {
		return fmt.Errorf("type %s has creates, which only types transaction and reserve take", operation.Type)
	}
	keyCount := 0
	for index, keySet := range slices.Concat(operation.Reads, operation.Updates, operation.Creates) {
		if err := w.validateKeySet(keySet, operation); err != nil {
			return err
		}
		keySet.Dataset.IsRewritten = keySet.Dataset.IsRewritten || index >= len(operation.Reads)
		keyCount += *keySet.Count
	}
	for _, keySet := range operation.Creates {
		err = keySet.Dataset.checkCanGrow()
		if err != nil {
			return err
		}
	}
	if isTransaction {
		return checkRange("the number of keys in reads, updates and creates", keyCount, 1, MaxTransactionKeyCount)
	}
	operation.Dataset, err = w.findDataset(operation.DatasetName)
	if err != nil {
		return err
	}
	dataset := operation.Dataset
	dataset.HasSeats = dataset.HasSeats || operation.Type == Reserve
	dataset.IsRewritten = dataset.IsRewritten || slices.Contains([]OperationType{Put, Create, Delete, Update}, operation.Type)
	if operation.Type == Create {
		err = dataset.checkCanGrow()
	}
	return cmp.Or(err, operation.Keys.validate(dataset))
}

// checkCanGrow refuses new keys whose directory would not exist.
func (d *Dataset) checkCanGrow() error {
	if d.FilesPerDirectory != 0 {
		return fmt.Errorf("dataset %q has files_per_directory=%d, so it takes no new keys", d.Name, d.FilesPerDirectory)
	}
	return nil
}

var fileCallsByType = map[OperationType][]FileCall{
	Get: {Fstat}, List: {Fstat}, Put: {Fsync, Rename}, Create: {Fsync, Rename},
}

func (o *Operation) validateCalls() (err error) {
	for index := range o.Calls {
		name := fmt.Sprintf("calls[%d] of type %s", index, o.Type)
		err = cmp.Or(err, normalizeChoice(name, &o.Calls[index], fileCallsByType[o.Type]...))
	}
	return err
}

func (w *Workload) validateKeySet(keySet *KeySet, operation *Operation) (err error) {
	setDefault(&keySet.Count, 1)
	if operation.Type == Transaction {
		keySet.Keys = cmp.Or(keySet.Keys, operation.Keys)
	}
	keySet.Dataset, err = w.findDataset(cmp.Or(keySet.DatasetName, operation.DatasetName))
	if err != nil {
		return err
	}
	return cmp.Or(checkRange("count", *keySet.Count, 0, MaxTransactionKeyCount), keySet.Keys.validate(keySet.Dataset))
}

func (w *Workload) validatePhases() error {
	for index, phase := range w.Phases {
		if phase.RateMultiplier == nil {
			return fmt.Errorf("phases[%d] has no rate_multiplier", index)
		}
		if err := checkRange("rate_multiplier", *phase.RateMultiplier, 0, MaxRate/w.Rate); err != nil {
			return fmt.Errorf("phases[%d]: %w", index, err)
		}
	}
	slices.SortStableFunc(w.Phases, func(a, b Phase) int { return cmp.Compare(a.At.Duration, b.At.Duration) })
	return nil
}

func (w *Workload) validateFaults() error {
	for index := range w.Faults {
		fault := &w.Faults[index]
		if err := cmp.Or(
			normalizeChoice("action", &fault.Action, "kill", "stop", "wipe", "pause", "partition", "slow_disk"),
			checkRange("at", fault.At.Duration, 0, MaxDuration),
			checkRange("duration", fault.Duration.Duration, 0, MaxDuration),
		); err != nil {
			return fmt.Errorf("faults[%d]: %w", index, err)
		}
		fault.Target = normalizeWord(fault.Target)
		if !faultTargetPattern.MatchString(fault.Target) {
			return fmt.Errorf("faults[%d]: target is %q, expected site:I, node:NAME, node:any, node:any@I, disk:NODE/I or link:I-J with sites 0 to 2", index, fault.Target)
		}
		if strings.HasPrefix(fault.Target, "disk:") && fault.Action == "partition" {
			return fmt.Errorf("faults[%d]: %s is a disk, which cannot be partitioned", index, fault.Target)
		}
		if strings.HasPrefix(fault.Target, "link:") && (fault.Action != "partition" || fault.Target[5] == fault.Target[7]) {
			return fmt.Errorf("faults[%d]: %s of %s: a link joins two different sites and can only be partitioned", index, fault.Action, fault.Target)
		}
	}
	slices.SortStableFunc(w.Faults, func(a, b Fault) int { return cmp.Compare(a.At.Duration, b.At.Duration) })
	return nil
}
