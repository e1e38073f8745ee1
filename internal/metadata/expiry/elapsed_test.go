package expiry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
)

// clockModel drives an elapsedClock with a log clock that may be wrong.
type clockModel struct {
	*elapsedClock
	now, logTime time.Duration
	// gain is what the log clock gains in each tick.
	gain     time.Duration
	isCutOff bool
	// storedAges and storedVersion are the object agesKey. It is not written if isDiskFull.
	storedAges    ageBounds
	storedVersion object.Timestamp
	isDiskFull    bool
}

func newClockModel(logTime time.Duration) *clockModel {
	return &clockModel{elapsedClock: new(elapsedClock), logTime: logTime}
}

func (m *clockModel) advance(duration time.Duration) {
	for end := m.now + duration; m.now < end; {
		m.now, m.logTime = m.now+tickInterval, m.logTime+tickInterval+m.gain
		m.observe(m.now, object.NewTimestamp(m.logTime), !m.isCutOff)
		if m.now%shareInterval == 0 && !m.isDiskFull {
			m.writeAges()
		}
	}
}

func (m *clockModel) writeAges() {
	m.storedAges, m.storedVersion = m.ages.getAges(m.now), object.NewTimestamp(m.logTime)
	m.addCommit(m.storedVersion, m.now, nil)
}

func (m *clockModel) interruptMembership() {
	m.isCutOff = true
	m.advance(tickInterval)
	m.isCutOff = false
}

// restartProcess stops the node for downtime, in which log time advances by logTime.
func (m *clockModel) restartProcess(downtime, logTime time.Duration) {
	m.elapsedClock, m.now, m.logTime = new(elapsedClock), m.now+downtime, m.logTime+logTime
	m.addCommit(m.storedVersion, m.now, m.storedAges)
}

func TestTTLElapsesInRealTime(t *testing.T) {
	const ttl, year = 15 * time.Minute, 365 * 24 * time.Hour
	// The commit is dated by the next write of the ages, which the table merges with no other within 5 minutes.
	const tableDelay = shareInterval + time.Second
	for name, testCase := range map[string]struct {
		gain time.Duration
		// disturb runs 5 minutes after the commit.
		disturb  func(*clockModel)
		maxDelay time.Duration
	}{
		"exact clock":           {0, func(*clockModel) {}, time.Second},
		"log time runs 1% fast": {tickInterval / 100, func(*clockModel) {}, time.Second},
		"log time jumps":        {0, func(m *clockModel) { m.logTime += time.Hour }, time.Second},
		"unobserved jump of log time": {0, func(m *clockModel) {
			m.interruptMembership()
			m.logTime += time.Hour
		}, tableDelay},
		"restart while log time runs fast": {tickInterval / 100, func(m *clockModel) { m.restartProcess(0, 0) }, tableDelay},
		"restart and jump":                 {0, func(m *clockModel) { m.restartProcess(0, time.Hour) }, tableDelay},
		"outage of a minute":               {0, func(m *clockModel) { m.restartProcess(time.Minute, time.Minute) }, time.Minute + tableDelay},
		"restart and jump without a stored table": {0, func(m *clockModel) {
			m.storedAges, m.storedVersion, m.isDiskFull = nil, 0, true
			m.restartProcess(0, time.Hour)
		}, 5*time.Minute + time.Second},
	} {
		m := newClockModel(year)
		m.gain = testCase.gain
		m.advance(time.Minute + time.Second)
		committedAt := m.now
		// The leader's log clock trails this node's.
		expiry := object.Expiry{TTL: ttl, Start: object.NewTimestamp(m.logTime - stampMargin/2)}
		m.advance(5 * time.Minute)
		testCase.disturb(m)
		for m.now < committedAt+2*ttl && !m.hasElapsed(expiry) {
			m.advance(tickInterval)
		}
		require.GreaterOrEqual(t, m.now-committedAt, ttl, name)
		require.LessOrEqual(t, m.now-committedAt, ttl+testCase.maxDelay, name)
	}
}

// The others restart during a pause of this node, and continue from an earlier log time until it returns.
func TestPauseEndsTheObservedPeriod(t *testing.T) {
	m := newClockModel(time.Hour)
	m.isDiskFull = true
	m.advance(time.Hour)
	m.now, m.logTime = m.now+time.Minute, m.logTime+time.Minute
	expiry := object.Expiry{TTL: time.Minute, Start: object.NewTimestamp(90 * time.Minute)}
	m.addCommit(expiry.Start, m.now, nil)
	m.advance(time.Second)
	require.False(t, m.hasElapsed(expiry))
}

func TestLongTTLEndsDespiteDailyRestarts(t *testing.T) {
	const day, ttl = 24 * time.Hour, 90 * 24 * time.Hour
	m := newClockModel(day)
	m.writeAges()
	m.advance(time.Second)
	expiry, committedAt := object.Expiry{TTL: ttl, Start: object.NewTimestamp(m.logTime)}, m.now
	for hourCount := 1; m.now < 2*ttl && !m.hasElapsed(expiry); hourCount++ {
		m.now, m.logTime = m.now+idleShareInterval, m.logTime+2*idleShareInterval
		m.writeAges()
		if hourCount%24 == 0 {
			m.restartProcess(0, 0)
		}
		m.advance(tickInterval)
	}
	require.GreaterOrEqual(t, m.now-committedAt, ttl)
	require.LessOrEqual(t, m.now-committedAt, ttl+ttl/ageResolution+2*idleShareInterval)
	require.Less(t, len(m.storedAges), 600)
}

func TestNewProcessReadsTheAgesOfItsPredecessor(t *testing.T) {
	metadata := objecttest.NewMetadata()
	first, second := New(Config{Metadata: metadata}), New(Config{Metadata: metadata})
	first.elapsed.addCommit(1, clock.Now()-time.Hour, nil)
	metadata.AdvanceLogTime(shareInterval)
	require.NoError(t, first.shareAges(t.Context()))
	require.NoError(t, second.shareAges(t.Context()))
	madeBy, isKnown := second.elapsed.ages.findMadeBy(1)
	require.True(t, isKnown)
	require.GreaterOrEqual(t, clock.Now()-madeBy, time.Hour)
}

func FuzzAgeBounds(f *testing.F) { codectest.FuzzMessage(f, ageBounds{{1, 2}}) }
