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
		{"jump at an unknown time of a long pause", true, time.Hour, 2 * time.Hour, 0},
		{"start of the node", false, tickInterval, time.Hour, 0},
	} {
		var recorder jumpRecorder
		start := object.NewTimestamp(time.Hour)
		recorder.addReading(clockReading{start, time.Second, time.Second, testCase.wasMember})
		recorder.addReading(clockReading{start.Add(testCase.elapsedLogTime), time.Second + testCase.gap, time.Second + testCase.gap, false})
		require.Len(t, recorder.pending, testCase.expectedRecordedCount, testCase.name)
	}
}

func TestRemainingTTLOutlastsJumpOfLogTime(t *testing.T) {
	metadata := objecttest.NewMetadata()
	hold := object.Expiry{TTL: 30 * time.Second, Start: object.NewTimestamp(time.Second)}
	// Each node observes two jumps of an hour, at slightly different positions.
	for nodeIndex := range 3 {
		service := New(Config{Metadata: metadata, Logger: slog.New(slog.DiscardHandler)})
		now, skipped := 2*time.Second+time.Duration(nodeIndex)*time.Millisecond, time.Duration(0)
		for _, step := range []time.Duration{0, time.Hour, 0, time.Hour} {
			now, skipped = now+tickInterval, skipped+step
			service.jumps.addReading(clockReading{object.NewTimestamp(now + skipped), now, now, true})
		}
		for range 3 {
			service.recordJumpIfDue(t.Context())
			service.tasks.Wait()
		}
	}
	infos, err := store{metadata}.ReadInfos(t.Context(), []string{object.TimeJumpsKey})
	require.NoError(t, err)
	jumps, err := object.DecodeTimeJumps(&infos[0])
	require.NoError(t, err)
	require.Len(t, jumps, 2)
	now := hold.Start.Add(2*time.Hour + 10*time.Second)
	require.Equal(t, 20*time.Second+2*tickInterval, jumps.PostponeExpiry(hold, now).GetRemaining(now))
}
