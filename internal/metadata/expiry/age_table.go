package expiry

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// The attribute agesAttribute of the object agesKey holds ageBounds.
	agesKey, agesAttribute = object.ReservedPrefix + "admin/ages", "tierstore.ages"
	agesFormatVersion      = 1
	// The object is written every shareInterval while anything can expire. Otherwise
	// it is written every idleShareInterval, for a later lifecycle rule on existing objects.
	shareInterval, idleShareInterval = 10 * time.Second, time.Hour
	// Adjacent entries may be up to their age over ageResolution apart, so ten years take under 2,000 of them.
	ageResolution = 64
)

// ageBound says that the commits through position were at least age old when the object agesKey was written.
type ageBound struct {
	position object.Timestamp
	age      time.Duration
}

type ageBounds []ageBound

// Code implements codec.Message.
func (b *ageBounds) Code(c *codec.Coder) {
	codec.FormatVersion(c, "ages", agesFormatVersion)
	codec.Slice(c, b, func(c *codec.Coder, bound *ageBound) {
		codec.Uint(c, &bound.position)
		codec.Int(c, &bound.age)
	})
}

// commitBound says that the commits through position preceded the local time madeBy.
type commitBound struct {
	position object.Timestamp
	madeBy   time.Duration
}

// ageTable bounds the age of the commits that elapsedClock has not observed. Its entries are sums of intervals that
// monotonic clocks have measured, in this process or others. Time that no process has measured does not count.
type ageTable struct {
	mutex sync.Mutex
	// bounds ascends in both fields.
	bounds []commitBound
}

// addCommit takes a commit that preceded the local time madeBy, and the ages of older ones at that commit.
func (t *ageTable) addCommit(position object.Timestamp, madeBy time.Duration, ages ageBounds) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bounds := append(slices.Clone(t.bounds), commitBound{position, madeBy})
	for _, bound := range ages {
		bounds = append(bounds, commitBound{bound.position, madeBy - bound.age})
	}
	slices.SortFunc(bounds, func(a, b commitBound) int {
		return cmp.Or(cmp.Compare(a.madeBy, b.madeBy), cmp.Compare(b.position, a.position))
	})
	t.bounds = t.bounds[:0]
	for _, next := range bounds {
		switch count := len(t.bounds); {
		case count > 0 && next.position <= t.bounds[count-1].position:
		case count > 1 && next.madeBy-t.bounds[count-2].madeBy <= (madeBy-next.madeBy)/ageResolution:
			t.bounds[count-1] = next
		default:
			t.bounds = append(t.bounds, next)
		}
	}
}

// getAges returns the table's content at the local time now.
func (t *ageTable) getAges(now time.Duration) (ages ageBounds) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, bound := range t.bounds {
		ages = append(ages, ageBound{bound.position, now - bound.madeBy})
	}
	return ages
}

// findMadeBy returns a local time that the commit at position preceded.
func (t *ageTable) findMadeBy(position object.Timestamp) (_ time.Duration, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := sort.Search(len(t.bounds), func(index int) bool { return t.bounds[index].position >= position })
	if index == len(t.bounds) {
		return 0, false
	}
	return t.bounds[index].madeBy, true
}

// shareAges merges the object agesKey into this node's table, and rewrites it unless another node has just done so.
// A write that overwrites a concurrent one only loses precision.
func (s *Service) shareAges(ctx context.Context) error {
	infos, err := s.store.ReadInfos(ctx, []string{agesKey})
	if err != nil {
		return err
	}
	if encoded, isFound := infos[0].GetExtended(agesAttribute); isFound {
		var ages ageBounds
		if err := codec.Decode([]byte(encoded), &ages); err != nil {
			return fmt.Errorf("decode %d bytes of key %q: %w", len(encoded), agesKey, err)
		}
		s.elapsed.addCommit(infos[0].Version, clock.Now(), ages)
	}
	if infos[0].Version.Add(shareInterval/2) > s.store.GetLogTime() {
		return nil
	}
	ages := s.elapsed.ages.getAges(clock.Now())
	put := object.Mutation{Kind: object.Put, Key: agesKey}
	put.Attributes.Extended = []object.ExtendedAttribute{{Name: agesAttribute, Value: string(codec.Append(nil, &ages))}}
	version, err := s.store.submitMutations(ctx, nil, put)
	if err == nil {
		s.elapsed.addCommit(version, clock.Now(), nil)
	}
	return err
}

// shareAgesIfDue starts shareAges on a node that is the first executor of a partition.
func (s *Service) shareAgesIfDue(ctx context.Context, canExpire bool) {
	now := clock.Now()
	// A node that begins to delete needs the others' table at once.
	isDue := canExpire && (!s.couldExpire || now-s.sharedAt >= shareInterval) || now-s.sharedAt >= idleShareInterval
	if s.couldExpire = canExpire; isDue && s.isSharing.CompareAndSwap(false, true) {
		s.sharedAt = now
		s.tasks.Go(func() {
			defer s.isSharing.Store(false)
			// A failure only delays deletes, and the next interval repeats the attempt.
			_ = s.shareAges(ctx)
			_ = clock.Sleep(ctx, time.Second)
		})
	}
}
