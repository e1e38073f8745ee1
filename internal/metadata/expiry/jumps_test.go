package expiry

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
)

func TestOnlyGainOfMemberIsJump(t *testing.T) {
	for _, testCase := range []struct {
		name                  string
		wasMember             bool
		gap, elapsedLogTime   time.Duration
		expectedRecordedCount int
	}{
		{"jump", true, tickInterval, time.Hour, 1},
		{"shortest jump", true, tickInterval, tickInterval + minJumpLength, 1},
		{"alignment", true, tickInterval, tickInterval + stampMargin, 0},
		{"short pause", true, 3 * time.Second, 3 * time.Second, 0},
		{"jump at an unknown time of a long pause", true, time.Hour, 2 * time.Hour, 1},
		{"drift in a long pause", true, time.Hour, time.Hour + 36*time.Second, 0},
		{"start of the node", false, tickInterval, time.Hour, 0},
	} {
		var recorder jumpRecorder
		start := object.NewTimestamp(time.Hour)
		recorder.addReading(clockReading{start, time.Second, time.Second, testCase.wasMember})
		recorder.addReading(clockReading{start.Add(testCase.elapsedLogTime), time.Second + testCase.gap, time.Second + testCase.gap, false})
		require.Len(t, recorder.pending, testCase.expectedRecordedCount, testCase.name)
	}
}

// clockStep precedes a reading. The local time advances by gap, and log time by gap+gain.
type clockStep struct {
	gap, gain time.Duration
	isMember  bool
}

// recordSteps runs a node whose clocks begin at start, and returns all jumps that metadata lists afterwards.
func recordSteps(t *testing.T, metadata object.Metadata, start time.Duration, steps ...clockStep) object.TimeJumps {
	service := New(Config{Metadata: metadata, Logger: slog.New(slog.DiscardHandler)})
	now, logTime := start, start
	for _, step := range steps {
		now, logTime = now+step.gap, logTime+step.gap+step.gain
		service.jumps.addReading(clockReading{object.NewTimestamp(logTime), now, now, step.isMember})
	}
	for range steps {
		service.recordJumpIfDue(t.Context())
		service.tasks.Wait()
	}
	infos, err := store{metadata}.ReadInfos(t.Context(), []string{object.TimeJumpsKey})
	require.NoError(t, err)
	jumps, err := object.DecodeTimeJumps(&infos[0])
	require.NoError(t, err)
	return jumps
}

func TestRemainingTTLOutlastsJumpOfLogTime(t *testing.T) {
	m := startSingleExecutor(t)
	m.advanceTime(time.Second)
	live := object.Expiry{TTL: 30 * time.Second, Start: m.GetLogTime()}
	m.jumpLogTime(time.Hour)
	m.advanceTime(time.Second)
	require.False(t, m.service.elapsed.hasElapsed(live), "the deleter has counted the jump")

	metadata := objecttest.NewMetadata()
	hold := object.Expiry{TTL: 30 * time.Second, Start: object.NewTimestamp(time.Second)}
	var jumps object.TimeJumps
	// Each node observes two jumps of an hour, at slightly different positions.
	for nodeIndex := range 3 {
		tick, jump := clockStep{tickInterval, 0, true}, clockStep{tickInterval, time.Hour, true}
		jumps = recordSteps(t, metadata, 2*time.Second+time.Duration(nodeIndex)*time.Millisecond, tick, jump, tick, jump)
	}
	require.Len(t, jumps, 2)
	now := hold.Start.Add(2*time.Hour + 10*time.Second)
	require.Equal(t, 20*time.Second+2*tickInterval, jumps.PostponeExpiry(hold, now).GetRemaining(now))
}

func TestFormerMemberRecordsJump(t *testing.T) {
	const start, gain = time.Hour, 35 * time.Second
	member := clockStep{isMember: true}
	expected := object.TimeJumps{{Start: object.NewTimestamp(start + time.Minute), End: object.NewTimestamp(start + time.Minute + gain)}}
	for name, testCase := range map[string]struct {
		steps    []clockStep
		expected object.TimeJumps
	}{
		"lost quorum":       {[]clockStep{member, {gap: time.Minute}, {gain: gain}, member}, expected},
		"long pause":        {[]clockStep{member, {gap: time.Minute, gain: gain}, member}, expected},
		"drift":             {[]clockStep{member, {gap: time.Hour}, {gain: gain}, member}, nil},
		"restarted replica": {[]clockStep{member, {gain: -gain}, {gain: gain}, member}, nil},
	} {
		require.ElementsMatch(t, testCase.expected, recordSteps(t, objecttest.NewMetadata(), start, testCase.steps...), name)
	}
}

func TestReturningNodeDoesNotRepeatRecordedJump(t *testing.T) {
	metadata, member := objecttest.NewMetadata(), clockStep{isMember: true}
	expected := recordSteps(t, metadata, time.Hour, member, clockStep{time.Second, time.Minute, true})
	require.Len(t, expected, 1)
	require.Equal(t, expected, recordSteps(t, metadata, time.Hour, member, clockStep{gap: 5 * time.Minute}, clockStep{gain: time.Minute}, member))
}

func TestJumpAtSecondRestartIsRecorded(t *testing.T) {
	metadata, member := objecttest.NewMetadata(), clockStep{isMember: true}
	recordSteps(t, metadata, time.Hour, member)
	// The next processes start from the log's last batch. One adopts the clock of another that has started earlier,
	// and the others that of a node that has run through both restarts.
	for _, gain := range []time.Duration{time.Second, time.Minute, time.Minute + time.Millisecond} {
		jumps := object.TimeJumps{{Start: object.NewTimestamp(time.Hour), End: object.NewTimestamp(time.Hour + gain)}}
		service := New(Config{Metadata: metadata, Logger: slog.New(slog.DiscardHandler), TakeStartJumps: func() object.TimeJumps { return jumps }})
		service.recordJumpIfDue(t.Context())
		service.tasks.Wait()
	}
	jumps := recordSteps(t, metadata, time.Hour, clockStep{}, clockStep{tickInterval, time.Minute, false}, member)
	require.Len(t, jumps, 2)
	require.Equal(t, time.Minute, jumps.GetSkippedTime(0, object.NewTimestamp(2*time.Hour)))
}
