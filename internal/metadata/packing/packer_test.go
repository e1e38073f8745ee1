package packing

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

type packWrite struct {
	data  []byte
	block object.BlockID
	done  func(object.BlockID, error)
}

// fixture is a Packer's Environment, whose time and writes the test advances.
type fixture struct {
	packer    *Packer
	limits    Limits
	now       time.Duration
	timerAt   time.Duration
	timer     func()
	writes    []packWrite
	submitted []*object.Transaction

	upcomingCount int
}

func newFixture() *fixture {
	f := &fixture{limits: Limits{MaxLogRate: 1, Interval: minInterval}, now: time.Hour}
	var held []*object.Transaction
	submit := func(transaction *object.Transaction, _ func(object.Outcome, error)) { held = append(held, transaction) }
	f.packer = NewPacker(f, Coordinator{
		Submit: submit, Flush: func() { f.submitted, held = append(f.submitted, held...), nil },
		AddUpcoming: func(count int) { f.upcomingCount += count },
	})
	f.packer.meter = rateMeter{windowStart: f.now, isExceeded: true}
	return f
}

func (f *fixture) Now() time.Duration { return f.now }

func (f *fixture) RunAfter(delay time.Duration, action func()) {
	f.timerAt, f.timer = f.now+delay, action
}

func (f *fixture) WritePack(data []byte, deadline object.Timestamp, done func(object.BlockID, error)) {
	f.writes = append(f.writes, packWrite{data, object.BlockID{Deadline: deadline, Random: 7}, done})
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.now += duration
	if action := f.timer; action != nil && f.now >= f.timerAt {
		f.timer = nil
		action()
	}
}

func (f *fixture) tryAdd(transaction *object.Transaction) bool {
	return f.packer.TryAdd(f.limits, transaction, func() bool { return true }, nil)
}

func newValue(size int) object.Value {
	return object.NewInlineValue(bytes.Repeat([]byte{byte(size)}, size))
}

func newPuts(sizes ...int) *object.Transaction {
	transaction := &object.Transaction{ID: object.NewTransactionID(), Deadline: 100}
	for _, size := range sizes {
		transaction.Mutations = append(transaction.Mutations, object.Mutation{Key: "key", Value: newValue(size)})
	}
	return transaction
}

func TestTransactionsAreSubmittedOnceTheirPackIsDurable(t *testing.T) {
	f := newFixture()
	originals := []*object.Transaction{newPuts(300, minValueSize-1, minValueSize), newPuts(1001), newPuts(777)}
	originals[1].Deadline = 200
	originals[2].Mutations[0].Value = append(newValue(150), newValue(160)...)
	for _, transaction := range originals {
		require.True(t, f.tryAdd(transaction))
	}
	f.advanceTime(0)
	require.Len(t, f.writes, 1)
	require.Empty(t, f.submitted, "transactions before the pack is durable")
	require.Equal(t, len(originals), f.upcomingCount)
	write := f.writes[0]
	require.EqualValues(t, 200, write.block.Deadline, "the pack must outlive each of its transactions")

	write.done(write.block, nil)
	require.Len(t, f.submitted, len(originals))
	for index, original := range originals {
		require.Equal(t, original.ID, f.submitted[index].ID)
		for mutationIndex, mutation := range original.Mutations {
			expected, isInline := mutation.Value.GetBytes()
			require.True(t, isInline, "the caller's transaction must not change")
			value := f.submitted[index].Mutations[mutationIndex].Value
			if len(expected) < minValueSize {
				require.Equal(t, mutation.Value, value)
				continue
			}
			require.Len(t, value, 1)
			require.Equal(t, write.block, value[0].Block)
			require.Equal(t, expected, write.data[value[0].Offset:][:value[0].Length])
		}
	}
}

func TestPacksAreOneIntervalApart(t *testing.T) {
	f := newFixture()
	for range 9 {
		require.True(t, f.tryAdd(newPuts(1000)))
		f.advanceTime(0)
		f.advanceTime(minInterval / 4)
	}
	var sizes []int
	for _, write := range f.writes {
		sizes = append(sizes, len(write.data))
	}
	require.Equal(t, []int{1000, 3000, 4000}, sizes)
}

func TestIntervalStretchesUntilPacksHaveTheTargetSize(t *testing.T) {
	for valueSize, expected := range map[int]time.Duration{
		1 << 10: maxStretchedInterval, 4 << 10: 16 * time.Millisecond, 32 << 10: minInterval,
	} {
		f := newFixture()
		f.limits.MaxInterval = maxStretchedInterval
		for range 64 {
			require.True(t, f.tryAdd(newPuts(valueSize)))
			f.advanceTime(time.Millisecond)
		}
		require.InEpsilon(t, expected, f.packer.interval, 0.1, "values of %d bytes each millisecond", valueSize)
	}
}

func TestOnlyTheLargestValuesArePackedWhereTheLogHasRoom(t *testing.T) {
	const smallSize, largeSize, stepCount, rate = 1000, 4000, 2000, 2_000_000
	f := newFixture()
	f.limits.MaxLogRate, f.limits.GuaranteedLogRate = rate, rate
	inlineCounts := make(map[int]int)
	for step := range 2 * stepCount {
		for _, size := range []int{smallSize, largeSize} {
			if !f.tryAdd(newPuts(size)) && step >= stepCount {
				inlineCounts[size]++
			}
		}
		f.advanceTime(time.Millisecond)
		for _, write := range f.writes {
			write.done(write.block, nil)
		}
		f.writes = nil
	}
	require.Equal(t, stepCount, inlineCounts[smallSize])
	inlineSize := stepCount*estimateLogSize(newPuts(smallSize)) + int64(inlineCounts[largeSize])*estimateLogSize(newPuts(largeSize))
	require.InEpsilon(t, rate*resumePercent/100, inlineSize*1000/stepCount, 0.02, "bytes per second in the log")
}

func TestCongestionPacksValuesBelowTheLimitUntilItEnds(t *testing.T) {
	const size = 1000
	f := newFixture()
	f.packer.meter.isExceeded = false
	countPacked := func(guaranteedRate int64, isCongested bool, duration time.Duration) (count int) {
		f.limits.MaxLogRate, f.limits.GuaranteedLogRate, f.limits.IsLogCongested = guaranteedRate, guaranteedRate, isCongested
		for range duration / time.Millisecond {
			if f.tryAdd(newPuts(size)) {
				count++
			}
			f.advanceTime(time.Millisecond)
			for _, write := range f.writes {
				write.done(write.block, nil)
			}
			f.writes = nil
		}
		return count
	}
	require.Zero(t, countPacked(10_000*size, true, 2*time.Second), "at a tenth of the guaranteed rate")
	require.Zero(t, countPacked(2000*size, false, time.Second), "at half of it, without congestion")
	countPacked(2000*size, true, time.Second)
	require.Greater(t, countPacked(2000*size, true, time.Second), 900, "in the second second of congestion")
	countPacked(2000*size, false, 16*time.Second)
	require.Zero(t, countPacked(2000*size, false, time.Second), "after the recovery")
}

func TestFailedPackLeavesValuesInline(t *testing.T) {
	f, transaction := newFixture(), newPuts(1000)
	for index := range maxFailureCount {
		require.True(t, f.tryAdd(transaction), "TryAdd after %d failures", index)
		f.advanceTime(minInterval)
		f.writes[index].done(f.writes[index].block, object.ErrUnavailable)
		require.Equal(t, newValue(1000), f.submitted[index].Mutations[0].Value)
	}
	require.Equal(t, Status{FailedPackCount: maxFailureCount}, f.packer.GetStatus())
	for range 4 {
		require.False(t, f.tryAdd(transaction), "TryAdd after successive failures")
		f.advanceTime(failureBackoff / 4)
	}
	require.True(t, f.tryAdd(transaction), "TryAdd after failureBackoff")
}

func TestPendingBytesAreBounded(t *testing.T) {
	f, transaction := newFixture(), newPuts(object.MaxInlineSize)
	for range maxPendingSize / object.MaxInlineSize {
		require.True(t, f.tryAdd(transaction))
		f.advanceTime(minInterval)
	}
	require.False(t, f.tryAdd(transaction), "TryAdd at maxPendingSize")
	f.writes[0].done(f.writes[0].block, nil)
	require.True(t, f.tryAdd(transaction), "TryAdd after a pack has finished")
}

func TestUnsuitableValuesStayInline(t *testing.T) {
	for name, change := range map[string]func(*object.Transaction){
		"small value":    func(t *object.Transaction) { t.Mutations[0].Value = newValue(minValueSize - 1) },
		"patch":          func(t *object.Transaction) { t.Mutations[0].Kind = object.Patch },
		"append":         func(t *object.Transaction) { t.Mutations[0].Kind = object.Append },
		"hole":           func(t *object.Transaction) { t.Mutations[0].Value = newValue(1000).Resize(2000) },
		"byte condition": func(t *object.Transaction) { t.Conditions = []object.Condition{{Kind: object.IfBytes}} },
		"expensive":      func(t *object.Transaction) { t.Conditions = make([]object.Condition, 1000) },
	} {
		transaction := newPuts(1000)
		change(transaction)
		require.False(t, newFixture().tryAdd(transaction), name)
	}
	f := newFixture()
	require.False(t, f.packer.TryAdd(f.limits, newPuts(1000), func() bool { return false }, nil), "refused transaction")
}

func TestRateMeterHasHysteresis(t *testing.T) {
	const maxRate, stepCount = 100_000, 1000
	var meter rateMeter
	var now time.Duration
	for _, phase := range []struct {
		rate     int64
		expected bool
	}{{90_000, false}, {110_000, true}, {80_000, true}, {70_000, false}, {90_000, false}, {900_000, true}} {
		var actual bool
		for range 2 * stepCount {
			now += time.Second / stepCount
			actual = meter.addBytes(now, phase.rate/stepCount, maxRate)
		}
		require.Equal(t, phase.expected, actual, "addBytes at %v and %d bytes/s", now, phase.rate)
	}
	require.False(t, meter.addBytes(now+time.Minute, 1000, maxRate), "addBytes after an idle minute")
}

func TestRateMeterIgnoresOneLargeTransaction(t *testing.T) {
	const maxRate = 100_000
	var meter rateMeter
	require.False(t, meter.addBytes(time.Hour, maxRate, maxRate), "addBytes in the first window")
	require.True(t, meter.addBytes(time.Hour+meterWindow, maxRate, maxRate), "addBytes in the second window")
}

func TestLimitsAreSharedAmongLiveCoordinators(t *testing.T) {
	m := &cluster.Map{Partitions: [][]cluster.NodeID{{1, 2, 3}, {3, 4, 5}}}
	for id := range cluster.NodeID(11) {
		m.Nodes = append(m.Nodes, cluster.Node{ID: id + 1})
	}
	m.Nodes[4].State = cluster.NodeDown
	require.Zero(t, Limits{}.GetShare(m, 1, false), "limits without dedicated voters")
	require.Equal(t, Limits{DefaultMaxLogRate / 4, 16 * time.Millisecond, 0, maxStretchedInterval, false}, Limits{}.GetShare(m, 1, true))
	require.Equal(t, Limits{100, time.Millisecond, 0, 0, false}, Limits{400, time.Millisecond, 0, 0, false}.GetShare(m, 1, false))
	require.Equal(t, Limits{100, 16 * time.Millisecond, 100, maxStretchedInterval, false}, Limits{GuaranteedLogRate: GetGuaranteedLogRate(1000)}.GetShare(m, 1, true))
}

func TestValueDamagedBeforeItsPackIsNotSubmitted(t *testing.T) {
	f := newFixture()
	damaged, intact := newPuts(300), newPuts(400)
	damaged.Checksum, intact.Checksum = damaged.ComputeChecksum(nil), intact.ComputeChecksum(nil)
	var err error
	require.True(t, f.packer.TryAdd(f.limits, damaged, func() bool { return true }, func(_ object.Outcome, cause error) { err = cause }))
	require.True(t, f.tryAdd(intact))
	damaged.Mutations[0].Value[0].Data[0] ^= 1
	f.advanceTime(0)
	f.writes[0].done(f.writes[0].block, nil)
	require.ErrorIs(t, err, object.ErrDamagedTransaction)
	require.Len(t, f.submitted, 1)
	require.Zero(t, f.upcomingCount)
	require.False(t, f.submitted[0].IsDamaged())
	require.EqualValues(t, 300, f.submitted[0].Mutations[0].Value[0].Offset)
}

func TestValuesArePackedSoonAfterAStepOfTheRate(t *testing.T) {
	const size, maxRate = 10_000, 1_000_000
	f := newFixture()
	f.packer.meter.isExceeded, f.limits.MaxLogRate = false, maxRate
	countInline := func(count int, interval time.Duration) (inlineCount int) {
		for range count {
			if !f.tryAdd(newPuts(size)) {
				inlineCount++
			}
			f.advanceTime(interval)
		}
		return inlineCount
	}
	require.Equal(t, 100, countInline(100, 11*time.Millisecond), "at nine tenths of the limit")
	f.advanceTime(time.Second)
	require.Equal(t, 12, countInline(30, time.Millisecond), "at ten times the limit")
	f.advanceTime(100 * time.Millisecond)
	require.Equal(t, 10, countInline(10, 20*time.Millisecond), "after a burst that the meter's window allows")
}

func TestThreeLargeTransactionsAreNoBurst(t *testing.T) {
	const maxRate = 100_000
	var detector burstDetector
	for index, expected := range []bool{false, false, false, true} {
		require.Equal(t, expected, detector.addBytes(time.Hour, maxRate, maxRate), "addBytes of transaction %d", index)
	}
	require.False(t, detector.addBytes(time.Hour+time.Second, maxRate, maxRate), "addBytes a second later")
}
