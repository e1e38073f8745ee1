package sharedcache

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

const leaseDuration = 4 * time.Millisecond

// fixture is a holder of strings, its segment and a reader, on a clock that the test sets.
type fixture struct {
	*Publisher
	t        testing.TB
	table    cachelease.Table[string]
	holder   *cachelease.Holder[string]
	segment  *Segment
	reader   *Reader
	now      time.Duration
	epoch    uint64
	sequence uint64
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{Publisher: NewPublisher(256 << 20), t: t, now: time.Hour, epoch: 1}
	f.table = cachelease.NewTable(1<<20, func(record string) int { return len(record) })
	f.holder = cachelease.NewHolder(1, f.table)
	f.holder.SetObserver(f.Publisher)
	var err error
	f.segment, err = f.NewSegment(7)
	require.NoError(t, err)
	t.Cleanup(func() { f.CloseSegment(f.segment) })
	f.reader, err = Map(f.segment.Descriptor, 7)
	require.NoError(t, err)
	f.reader.readClock = func() time.Duration { return f.now }
	f.reader.RecordClock(f.now, f.now)
	return f
}

func (f *fixture) newGrant(invalidated ...string) (*cachelease.Call, cachelease.Grant) {
	f.sequence += uint64(len(invalidated))
	grant := cachelease.Grant{Epoch: f.epoch, Sequence: f.sequence, Invalidated: invalidated, Duration: leaseDuration}
	return new(f.holder.NewCall(f.now, 1)), grant
}

func (f *fixture) renewLease(invalidated ...string) {
	call, grant := f.newGrant(invalidated...)
	f.holder.AcceptGrant(call, &grant)
}

// publishFile binds path and its directories, and publishes the content path.
func (f *fixture) publishFile(path string, directories ...string) {
	var dependencies []Dependency
	for _, key := range append(directories, path) {
		call, grant := f.newGrant()
		grant.IsBound = true
		f.holder.AcceptLookup(call, &cachelease.Reply{Grant: grant}, key, "", key)
		_, lease := f.holder.Peek(key)
		dependencies = append(dependencies, Dependency{Key: key, Lease: lease})
	}
	f.Publish(f.segment, path, &directformat.File{Version: 1}, []byte(path), func() []Dependency { return dependencies })
}

func (f *fixture) isHit(path string) bool {
	_, data, isHit := f.reader.Read(nil, &directformat.Get{Path: path, Length: math.MaxInt64})
	require.True(f.t, !isHit || string(data) == path, "content of %s = %q", path, data)
	return isHit
}

func TestReaderMissesOnceAPausedMountsLeaseEnds(t *testing.T) {
	f := newFixture(t)
	f.publishFile("f")
	require.True(t, f.isHit("f"))
	f.now += leaseDuration * 3 / 4
	require.False(t, f.isHit("f"), "a miss must start the renewal")
	require.NotZero(t, f.holder.Get(f.now, "f", 0).RenewFrom)
	require.True(t, f.isHit("f"), "during the renewal")
	f.now += leaseDuration / 4
	require.False(t, f.isHit("f"), "at the end of the lease")
	f.renewLease()
	require.True(t, f.isHit("f"), "after the renewal")
}

func TestLeaseThatLookupsRenewIsSharedUntilItsEnd(t *testing.T) {
	f := newFixture(t)
	f.publishFile("f")
	f.now += leaseDuration / 8
	f.publishFile("g")
	f.now += leaseDuration * 7 / 8
	require.True(t, f.isHit("f"), "after the renewal time")
	f.now += leaseDuration / 8
	require.False(t, f.isHit("f"), "at the end of the lease")
	f.renewLease()
	f.now += leaseDuration * 7 / 8
	require.False(t, f.isHit("f"), "without lookups a miss must start the renewal")
}

func TestInvalidationDropsExactlyItsDependents(t *testing.T) {
	paths := []string{"d/a", "d/b", "d/c", "d/e"}
	for _, invalidated := range paths {
		f := newFixture(t)
		f.publishFile("other", "/")
		for _, path := range paths {
			f.publishFile(path, "/", "d/", "d/")
		}
		f.renewLease(invalidated)
		for _, path := range paths {
			require.Equal(t, path != invalidated, f.isHit(path), "%s after the invalidation of %s", path, invalidated)
		}
		f.renewLease("d/")
		require.False(t, slices.ContainsFunc(paths, f.isHit))
		require.True(t, f.isHit("other"))
		f.renewLease("/")
		require.Empty(t, f.dependents)
	}
}

func TestInvalidationDuringAReadMakesItMiss(t *testing.T) {
	f := newFixture(t)
	f.publishFile("f")
	f.reader.readClock = func() time.Duration {
		f.renewLease("f")
		return f.now
	}
	require.False(t, f.isHit("f"))
}

// checkedObserver runs check after each change of a deadline.
type checkedObserver struct {
	*Publisher
	check func()
}

func (o checkedObserver) ExtendLease(lease cachelease.Lease) {
	o.Publisher.ExtendLease(lease)
	o.check()
}

func TestRenewalClearsSlotsBeforeItExtendsTheirDeadline(t *testing.T) {
	f := newFixture(t)
	f.publishFile("f")
	f.publishFile("g")
	f.now += time.Second
	f.holder.SetObserver(checkedObserver{f.Publisher, func() { require.False(t, f.isHit("f")) }})
	f.renewLease("f")
	require.True(t, f.isHit("g"))
}

func TestEvictedKeyAndAncestorsStillInvalidate(t *testing.T) {
	for _, key := range []string{"d/f", "d/", "d"} {
		f := newFixture(t)
		f.publishFile("d/f", "d/", "d")
		f.table.Invalidate(key)
		require.True(t, f.isHit("d/f"))
		f.renewLease(key)
		require.False(t, f.isHit("d/f"), "after an invalidation of %s", key)
	}
}

func TestNewEpochRevivesNoEntry(t *testing.T) {
	f := newFixture(t)
	f.publishFile("old")
	// The loop takes every deadline index more than once.
	for range 2 * deadlineCount {
		f.epoch++
		f.now += time.Second
		name := fmt.Sprint(f.epoch)
		f.publishFile(name)
		require.True(t, f.isHit(name))
		require.False(t, f.isHit("old"))
	}
}

func TestDeadlinesHoldInAnotherTimeNamespace(t *testing.T) {
	for _, offset := range []time.Duration{-time.Minute, time.Minute} {
		f := newFixture(t)
		f.publishFile("f")
		var err error
		f.reader, err = Map(f.segment.Descriptor, 7)
		require.NoError(t, err)
		f.reader.readClock = func() time.Duration { return f.now + offset }
		require.False(t, f.isHit("f"), "without a sample of the clock")
		f.reader.RecordClock(f.now, f.now+offset-time.Microsecond)
		f.reader.RecordClock(f.now, f.now+offset-time.Second)
		require.True(t, f.isHit("f"))
		f.now += leaseDuration
		require.False(t, f.isHit("f"))
	}
}

func TestClosedSegmentServesNothing(t *testing.T) {
	f := newFixture(t)
	f.publishFile("f")
	f.CloseSegment(f.segment)
	f.publishFile("g")
	require.False(t, f.isHit("f") || f.isHit("g"))
}

func TestReadsAreWholeWhileTheRingWraps(t *testing.T) {
	f := newFixture(t)
	// Other segments have used the budget, so this one wraps at minRingSize.
	f.memorySize = f.memoryLimit
	var readers sync.WaitGroup
	var isDone atomic.Bool
	var hitCount atomic.Int64
	getPath := func(number int) string { return fmt.Sprint(number % 40) }
	for range 2 {
		readers.Go(func() {
			for number := 0; !isDone.Load(); number++ {
				file, data, isHit := f.reader.Read(nil, &directformat.Get{Path: getPath(number), Length: math.MaxInt64})
				if isHit {
					hitCount.Add(1)
				}
				if isHit && bytes.Count(data, []byte{byte(file.Version)}) != int(file.Size) {
					t.Errorf("version %d has bytes of another entry", file.Version)
				}
			}
		})
	}
	dependencies := []Dependency{{Key: "d/", Lease: cachelease.Lease{ID: 1, Deadline: math.MaxInt64}}}
	for number := 1; number < 20000 || hitCount.Load() == 0; number++ {
		file := directformat.File{Version: uint64(number), Size: int64(30000 + number%20000)}
		data := bytes.Repeat([]byte{byte(number)}, int(file.Size))
		f.Publish(f.segment, getPath(number), &file, data, func() []Dependency { return dependencies })
	}
	isDone.Store(true)
	readers.Wait()
	require.LessOrEqual(t, f.memorySize, f.memoryLimit+minRingSize)
}

// A crash or a concurrent write may leave any bytes in an entry.
func FuzzEntry(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	f.publishFile("f")
	fuzzer.Add(uint32(entriesOffset), bytes.Clone(f.segment.memory[entriesOffset:][:100]))
	fuzzer.Add(uint32(Size-50), bytes.Repeat([]byte{0xff}, 50))
	fuzzer.Add(uint32(math.MaxUint32), []byte{})
	fuzzer.Fuzz(func(t *testing.T, offset uint32, entry []byte) {
		copy(f.segment.memory[min(max(offset, entriesOffset), Size):], entry)
		getTables(f.segment.memory).slots[getSlotIndex("f")].Store(uint64(offset))
		_, data, _ := f.reader.Read(nil, &directformat.Get{Path: "f", Length: 10})
		require.LessOrEqual(t, len(data), 10)
	})
}
