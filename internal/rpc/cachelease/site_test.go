package cachelease

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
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
	now       time.Duration
	// isSpread sends each read to any home of the group, as clients on slow links do together.
	isSpread bool
	// events is indexed by the number of the step.
	events    map[time.Duration][]func()
	directory *Directory
	homes     []*Cache[*object.Record]
	keys      []*modelKey
	keyByName map[string]*modelKey
	// readSums and writeSums hold the cumulative rates of keys.
	readSums, writeSums []float64

	received, reported             object.Timestamp
	readCount, hitCount, callCount int
	receiptDelays                  []time.Duration
}

// modelHome implements Environment.
type modelHome struct {
	*siteModel
	id cluster.NodeID
}

func newSiteModel(config Config, roundTrip time.Duration, seed uint64) *siteModel {
	m := &siteModel{
		random: rand.New(rand.NewPCG(seed, 1)), roundTrip: roundTrip,
		events: make(map[time.Duration][]func()), keyByName: make(map[string]*modelKey),
	}
	config.MaxSize, config.SlotCount = 64<<20, 1<<17
	m.directory = NewDirectory(config, m, 1<<20)
	m.directory.SetRosterExpiry(time.Hour)
	for id := range cluster.NodeID(modelHomeCount) {
		table := NewTable(64<<20, (*object.Record).GetMemorySize)
		m.homes = append(m.homes, NewCache(uint64(id+2), table, modelHome{m, id + 2}))
	}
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
		grant := h.directory.Renew(h.now, h.id, &call.Renewal)
		h.sendMessage(func() { done(grant) })
	})
}

func (h modelHome) SendWatch(*Call, func(Grant)) { panic("the model has no pushed invalidations") }

// visitKeys draws the operations of one step.
func (m *siteModel) visitKeys(sums []float64, duration time.Duration, visit func(index int)) {
	total := sums[len(sums)-1]
	for range int(total*duration.Seconds() + m.random.Float64()) {
		index, _ := slices.BinarySearch(sums, m.random.Float64()*total)
		visit(index)
	}
}

func (m *siteModel) readKey(index int) {
	key, homeIndex := m.keys[index], index%modelHomeCount
	if m.isSpread || m.random.Float64()*(key.readRate+modelHotRate) < key.readRate {
		homeIndex = m.random.IntN(modelHomeCount)
	}
	m.readCount++
	home := m.homes[homeIndex]
	hit := home.Get(m.now, key.name, 0)
	if hit.IsFresh {
		m.hitCount++
		return
	}
	m.callCount++
	call := home.NewCall(m.now, grantorNode)
	m.sendMessage(func() {
		arrivedAt, record := m.now, key.record
		m.AfterFunc(key.stableAt-m.now, func() {
			reply := m.directory.Grant(arrivedAt, m.now, cluster.NodeID(homeIndex+2), key.name, record, &call.Request)
			m.sendMessage(func() {
				home.RecordRoundTrip(&call, &reply)
				home.AcceptLookup(&call, &reply, key.name, hit.Record, record)
			})
		})
	})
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
	return Config{LeaseDuration: 4 * time.Millisecond, MaxLeaseDuration: 24 * time.Millisecond}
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

func BenchmarkSiteAtPeak(b *testing.B) {
	const warmup, duration = 10 * time.Second, 3 * time.Second
	for _, microseconds := range []time.Duration{200, 1000, 3000, 5000, 7000, 10_000, 14_000} {
		roundTrip := microseconds * time.Microsecond
		b.Run(roundTrip.String(), func(b *testing.B) {
			for b.Loop() {
				m := newSiteModel(newModelConfig(), roundTrip, rand.Uint64())
				m.isSpread = roundTrip >= time.Millisecond
				m.runFor(warmup)
				m.runFor(duration)
				b.ReportMetric(m.getHitPercentage(), "hit-%")
				b.ReportMetric(float64(m.callCount)/duration.Seconds(), "calls/s")
				b.ReportMetric(m.receiptDelays[len(m.receiptDelays)/2].Seconds()*1000, "delay-p50-ms")
				b.ReportMetric(slices.Max(m.receiptDelays).Seconds()*1000, "delay-max-ms")
			}
		})
	}
}
