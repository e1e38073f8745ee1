package cachelease

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
)

// The model is one executor and its homes, in simulated time, at their share of 750,000 reads
// a second in their site and 120,000 writes in the cluster.
const (
	modelPartitionCount, modelHomeCount = 12, 24
	modelStep                           = 50 * time.Microsecond
	modelBatchInterval                  = 8 * time.Millisecond
	// modelPendingTime is the time from the receipt of a write until it is stable.
	modelPendingTime = 30 * time.Millisecond
	// Clients spread a key over its group as its reads pass modelHotRate a second.
	modelHotRate = 650
)

// modelDataset has the rates and the Zipf exponents of a data set of workloads/booking.yaml.
type modelDataset struct {
	name                                       string
	keyCount                                   int
	readRate, readTheta, writeRate, writeTheta float64
}

var modelDatasets = []modelDataset{
	{"seatmaps/", 200_000, 450_000, 0.99, 36_000, 0.4},
	{"fares/", 50_000, 210_000, 1.1, 2_400, 0.5},
	{"carts/", 200_000, 60_000, 0.6, 81_600, 0.6},
	// A new booking takes the rank of an older one, which equals a write of that rank.
	{"bookings/", 20_000, 30_000, 0.9, 36_000, 0.9},
}

func getZipfRates(count int, theta, totalRate float64) []float64 {
	rates, sum := make([]float64, count), 0.0
	for rank := range rates {
		rates[rank] = math.Pow(float64(rank+1), -theta)
		sum += rates[rank]
	}
	for rank := range rates {
		rates[rank] *= totalRate / sum
	}
	return rates
}

type modelKey struct {
	name         string
	readRate     float64
	record       *object.Record
	pendingCount int
	// stableAt is when the last write received so far becomes stable.
	stableAt time.Duration
}

type siteModel struct {
	random    *rand.Rand
	roundTrip time.Duration
	// lookupQueueTime is the wait of each lookup at the executor's connection.
	lookupQueueTime time.Duration
	// hasClients makes the holders clients, whose renewals and watches have their own connection.
	hasClients bool
	now        time.Duration
	// isSpread sends each read to any home of the group, as clients on slow links do together.
	isSpread bool
	// events is indexed by the number of the step.
	events    map[time.Duration][]func()
	directory *Directory
	homes     []*Cache[*object.Record]
	// pausedUntil holds the time until which each of homes neither reads nor receives.
	pausedUntil []time.Duration
	keys        []*modelKey
	keyByName   map[string]*modelKey
	// readSums and writeSums hold the cumulative rates of keys.
	readSums, writeSums []float64

	received, reported             object.Timestamp
	readCount, hitCount, callCount int
	receiptDelays                  []time.Duration
}

// modelHome implements Environment.
type modelHome struct {
	*siteModel
	index int
}

func (h modelHome) getNode() cluster.NodeID {
	if h.hasClients {
		return Client
	}
	return cluster.NodeID(h.index + 2)
}

// sendReply is sendMessage to h, which may be paused.
func (h modelHome) sendReply(deliver func()) {
	h.sendMessage(func() {
		if remaining := h.pausedUntil[h.index] - h.now; remaining > 0 {
			h.AfterFunc(remaining, deliver)
		} else {
			deliver()
		}
	})
}

// addHolders raises the number of holders to holderCount.
func (m *siteModel) addHolders(holderCount int) {
	for index := len(m.homes); index < holderCount; index++ {
		table := NewTable(64<<20, (*object.Record).GetMemorySize)
		m.homes, m.pausedUntil = append(m.homes, NewCache(uint64(index+2), table, modelHome{m, index})), append(m.pausedUntil, 0)
	}
}

func newSiteModel(config Config, roundTrip time.Duration, seed uint64) *siteModel {
	m := &siteModel{
		random: rand.New(rand.NewPCG(seed, 1)), roundTrip: roundTrip,
		events: make(map[time.Duration][]func()), keyByName: make(map[string]*modelKey),
	}
	config.MaxSize, config.SlotCount = 64<<20, 1<<17
	m.directory = NewDirectory(config, m, 1<<20)
	m.directory.SetRosterExpiry(time.Hour)
	m.addHolders(modelHomeCount)
	var readSum, writeSum float64
	for _, dataset := range modelDatasets {
		readRates := getZipfRates(dataset.keyCount, dataset.readTheta, dataset.readRate)
		writeRates := getZipfRates(dataset.keyCount, dataset.writeTheta, dataset.writeRate)
		// This offset gives the partition about the mean share of the reads.
		for rank := 4; rank < dataset.keyCount; rank += modelPartitionCount {
			key := &modelKey{name: fmt.Sprint(dataset.name, rank), readRate: readRates[rank], record: new(object.Record)}
			readSum, writeSum = readSum+readRates[rank], writeSum+writeRates[rank]
			m.keys, m.keyByName[key.name] = append(m.keys, key), key
			m.readSums, m.writeSums = append(m.readSums, readSum), append(m.writeSums, writeSum)
		}
	}
	return m
}

func (m *siteModel) IsSettled(key string, record *object.Record) bool {
	return m.keyByName[key].pendingCount == 0 && m.keyByName[key].record == record
}

func (m *siteModel) ReleaseReceipts() {}

func (m *siteModel) Now() time.Duration { return m.now }

func (m *siteModel) AfterFunc(delay time.Duration, run func()) {
	step := (m.now + max(delay, modelStep)).Round(modelStep) / modelStep
	m.events[step] = append(m.events[step], run)
}

// sendMessage delivers after half a round trip on average, a quarter of which is exponential.
func (m *siteModel) sendMessage(deliver func()) {
	m.AfterFunc(time.Duration(float64(m.roundTrip/2)*(0.75+0.25*m.random.ExpFloat64())), deliver)
}

func (h modelHome) SendRenewal(call *Call, done func(Grant)) {
	h.callCount++
	h.sendMessage(func() {
		grant := h.directory.Renew(h.now, h.getNode(), &call.Renewal)
		h.sendReply(func() { done(grant) })
	})
}

func (h modelHome) SendWatch(call *Call, done func(Grant)) {
	h.sendMessage(func() {
		h.directory.Watch(h.now, h.getNode(), &call.Renewal, func(grant Grant) { h.sendReply(func() { done(grant) }) })
	})
}

// visitKeys draws the operations of one step.
func (m *siteModel) visitKeys(sums []float64, duration time.Duration, visit func(index int)) {
	total := sums[len(sums)-1]
	for range int(total*duration.Seconds() + m.random.Float64()) {
		index, _ := slices.BinarySearch(sums, m.random.Float64()*total)
		visit(index)
	}
}

func (m *siteModel) readKey(index int) {
	key, holder := m.keys[index], modelHome{m, index % len(m.homes)}
	if m.isSpread || m.random.Float64()*(key.readRate+modelHotRate) < key.readRate {
		holder.index = m.random.IntN(len(m.homes))
	}
	if m.now < m.pausedUntil[holder.index] {
		return
	}
	m.readCount++
	home := m.homes[holder.index]
	hit := home.Get(m.now, key.name, 0)
	if hit.IsFresh {
		m.hitCount++
		return
	}
	m.callCount++
	call := home.NewCall(m.now, grantorNode)
	lookUp := func() {
		arrivedAt, record := m.now, key.record
		m.AfterFunc(key.stableAt-m.now, func() {
			reply := m.directory.Grant(arrivedAt, m.now, holder.getNode(), key.name, record, &call.Request)
			holder.sendReply(func() {
				if m.hasClients {
					reply.Wait = 0
				} else {
					home.RecordRoundTrip(&call, &reply)
				}
				home.AcceptLookup(&call, &reply, key.name, hit.Record, record)
			})
		})
	}
	if m.lookupQueueTime > 0 {
		m.AfterFunc(m.lookupQueueTime, func() { m.sendMessage(lookUp) })
	} else {
		m.sendMessage(lookUp)
	}
}

// pauseHolders keeps about the fraction pausedShare of the holders paused, each for pauseTime.
func (m *siteModel) pauseHolders(pausedShare float64, pauseTime time.Duration) {
	const interval = time.Millisecond
	for range int(pausedShare*float64(len(m.homes))*float64(interval)/float64(pauseTime) + m.random.Float64()) {
		m.pausedUntil[m.random.IntN(len(m.homes))] = m.now + pauseTime
	}
	m.AfterFunc(interval, func() { m.pauseHolders(pausedShare, pauseTime) })
}

func (m *siteModel) receiveBatch() {
	var changes []Change
	m.visitKeys(m.writeSums, modelBatchInterval, func(index int) {
		key := m.keys[index]
		key.pendingCount++
		key.record, key.stableAt = new(object.Record), m.now+modelPendingTime
		m.AfterFunc(modelPendingTime, func() { key.pendingCount-- })
		changes = append(changes, Change{Key: key.name})
	})
	m.received++
	m.directory.Invalidate(m.now, m.received, changes)
}

// runFor resets the counts and advances the clock.
func (m *siteModel) runFor(duration time.Duration) {
	m.readCount, m.hitCount, m.callCount, m.receiptDelays = 0, 0, 0, nil
	for range duration / modelStep {
		m.now += modelStep
		for _, run := range m.events[m.now/modelStep] {
			run()
		}
		delete(m.events, m.now/modelStep)
		if m.now%modelBatchInterval == 0 {
			m.receiveBatch()
		}
		m.visitKeys(m.readSums, modelStep, m.readKey)
		limit, _ := m.directory.GetReceiptLimit(m.now, m.received)
		for m.reported < min(limit, m.received) {
			m.reported++
			m.receiptDelays = append(m.receiptDelays, m.now-time.Duration(m.reported)*modelBatchInterval)
		}
	}
	slices.Sort(m.receiptDelays)
}

func (m *siteModel) getHitPercentage() float64 {
	return 100 * float64(m.hitCount) / float64(m.readCount)
}

func newModelConfig() Config {
	return Config{
		LeaseDuration: timeouts.CacheLease, ClientLeaseDuration: timeouts.ClientCacheLease, MaxLeaseDuration: timeouts.MaxCacheLease,
	}
}

func TestSlowNetworkKeepsTheHitsWithinMaxDelay(t *testing.T) {
	config := newModelConfig()
	fast, slow := newSiteModel(config, 200*time.Microsecond, 1), newSiteModel(config, 3*time.Millisecond, 1)
	for m, maxDelay := range map[*siteModel]time.Duration{fast: config.LeaseDuration, slow: 12 * time.Millisecond} {
		m.runFor(2 * time.Second)
		m.runFor(time.Second)
		// The caches are not yet full.
		if m.getHitPercentage() < 70 || slices.Max(m.receiptDelays) > maxDelay*105/100 {
			t.Errorf("round trip %v: %.0f%% hits and receipt delays up to %v, expected 70%% and %v",
				m.roundTrip, m.getHitPercentage(), slices.Max(m.receiptDelays), maxDelay)
		}
	}
}

// Without hits a busy executor would get three times the lookups, and stay busy.
func TestQueueingAtTheExecutorKeepsTheHits(t *testing.T) {
	m := newSiteModel(newModelConfig(), 10*time.Millisecond, 1)
	m.runFor(2 * time.Second)
	m.runFor(time.Second)
	if m.getHitPercentage() < 65 {
		t.Errorf("round trip %v: %.0f%% hits, expected 65%%", m.roundTrip, m.getHitPercentage())
	}
}

func TestLookupsThatQueueForLongerThanALeaseKeepTheHits(t *testing.T) {
	for _, hasClients := range []bool{false, true} {
		m := newSiteModel(newModelConfig(), 200*time.Microsecond, 1)
		m.hasClients, m.lookupQueueTime = hasClients, 3*timeouts.MaxCacheLease
		m.runFor(2 * time.Second)
		m.runFor(time.Second)
		if m.getHitPercentage() < 55 {
			t.Errorf("hasClients=%t: %.0f%% hits, expected 55%%", hasClients, m.getHitPercentage())
		}
	}
}

func TestLateLookupsOfNodesWithFewReadsAddNoRenewals(t *testing.T) {
	m := newSiteModel(newModelConfig(), 200*time.Microsecond, 1)
	m.isSpread, m.lookupQueueTime = true, 3*timeouts.MaxCacheLease
	m.addHolders(2000)
	m.runFor(500 * time.Millisecond)
	if m.callCount > m.readCount*105/100 {
		t.Errorf("%d reads made %d calls, expected about one each", m.readCount, m.callCount)
	}
}

func TestLeaseOfAClientFollowsItsRoundTrip(t *testing.T) {
	m := newSiteModel(newModelConfig(), 6*time.Millisecond, 1)
	m.hasClients = true
	m.runFor(2 * time.Second)
	m.runFor(time.Second)
	if m.getHitPercentage() < 65 {
		t.Errorf("round trip %v: %.0f%% hits, expected 65%%", m.roundTrip, m.getHitPercentage())
	}
	m.roundTrip = 200 * time.Microsecond
	m.runFor(500 * time.Millisecond)
	m.pauseHolders(0.1, 100*time.Millisecond)
	m.runFor(500 * time.Millisecond)
	if actual, expected := slices.Max(m.receiptDelays), timeouts.ClientCacheLease*105/100; actual > expected {
		t.Errorf("a paused client delayed a receipt by %v after the round trip fell, expected at most %v", actual, expected)
	}
}

// newCrowdedModel returns a model of holderCount holders, a twentieth of which are always paused.
func newCrowdedModel(roundTrip time.Duration, holderCount int, hasClients bool, seed uint64) *siteModel {
	m := newSiteModel(newModelConfig(), roundTrip, seed)
	m.isSpread, m.hasClients = true, hasClients
	m.addHolders(holderCount)
	m.pauseHolders(0.05, 200*time.Millisecond)
	return m
}

func TestThousandsOfHoldersDelayAWriteByOneLease(t *testing.T) {
	m := newCrowdedModel(20*time.Millisecond, 2000, false, 1)
	m.runFor(time.Second)
	actual, expected := slices.Max(m.receiptDelays), clock.GetGrantorExpiry(modelStep, timeouts.MaxCacheLease)
	if actual > expected || actual < expected/2 {
		t.Errorf("the longest receipt delay is %v, expected one lease of up to %v", actual, expected)
	}
}

func BenchmarkPausedHolders(b *testing.B) {
	for _, roundTrip := range []time.Duration{200 * time.Microsecond, 3 * time.Millisecond, 10 * time.Millisecond} {
		for _, holderCount := range []int{modelHomeCount, 2000} {
			for _, hasClients := range []bool{false, true} {
				b.Run(fmt.Sprintf("%v/holders=%d/clients=%t", roundTrip, holderCount, hasClients), func(b *testing.B) {
					for b.Loop() {
						newCrowdedModel(roundTrip, holderCount, hasClients, rand.Uint64()).reportMetrics(b)
					}
				})
			}
		}
	}
}

func (m *siteModel) reportMetrics(b *testing.B) {
	const warmup, duration = 10 * time.Second, 3 * time.Second
	m.runFor(warmup)
	m.runFor(duration)
	b.ReportMetric(m.getHitPercentage(), "hit-%")
	b.ReportMetric(float64(m.callCount)/duration.Seconds(), "calls/s")
	b.ReportMetric(m.receiptDelays[len(m.receiptDelays)/2].Seconds()*1000, "delay-p50-ms")
	b.ReportMetric(slices.Max(m.receiptDelays).Seconds()*1000, "delay-max-ms")
}

func BenchmarkSiteAtPeak(b *testing.B) {
	for _, microseconds := range []time.Duration{200, 1000, 3000, 5000, 7000, 10_000, 14_000} {
		roundTrip := microseconds * time.Microsecond
		b.Run(roundTrip.String(), func(b *testing.B) {
			for b.Loop() {
				m := newSiteModel(newModelConfig(), roundTrip, rand.Uint64())
				m.isSpread = roundTrip >= time.Millisecond
				m.reportMetrics(b)
			}
		})
	}
}
