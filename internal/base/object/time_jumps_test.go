package object

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec/codectest"
)

func TestOnlyJumpsSinceStartPostponeExpiry(t *testing.T) {
	getPosition := func(seconds time.Duration) Timestamp { return NewTimestamp(seconds * time.Second) }
	jumps := TimeJumps{{getPosition(100), getPosition(200)}, {getPosition(300), getPosition(400)}}
	for _, testCase := range []struct{ start, now, expected time.Duration }{
		{10, 90, 920}, {10, 250, 860}, {10, 450, 760}, {250, 450, 900}, {400, 450, 950}, {10, 1300, 0},
	} {
		expiry, now := Expiry{TTL: 1000 * time.Second, Start: getPosition(testCase.start)}, getPosition(testCase.now)
		require.Equal(t, testCase.expected*time.Second, jumps.PostponeExpiry(expiry, now).GetRemaining(now), "%+v", testCase)
	}
}

func TestTimeJumpsFitTheirAttribute(t *testing.T) {
	var jumps TimeJumps
	start := Timestamp(math.MaxInt64)
	for range maxTimeJumpCount + 1 {
		start = start.Add(time.Minute)
		jumps, _ = jumps.AddJump(TimeJump{start, start.Add(time.Second)})
	}
	require.Len(t, jumps, maxTimeJumpCount)
	require.Equal(t, start, jumps[maxTimeJumpCount-1].Start)
	require.Less(t, new(jumps.GetAttributes()).GetExtendedSize(), MaxAttributesSize)
}

func FuzzTimeJumps(f *testing.F) { codectest.FuzzMessage(f, TimeJumps{{1, 2}}) }
