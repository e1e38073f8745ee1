package object

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// Log time follows monotonic clocks, and stands still while the whole cluster is down. So while there is a window,
// a node records the offset of its wall clock whenever that has changed. No answer depends on it but the choice of a position (I5).

// MaxClockDrift is the change of the offset from which a new PolicyClock is recorded.
const MaxClockDrift = 100 * time.Millisecond

// NewClockPolicy returns the policy which says that position at had wallTime, in nanoseconds since 1970.
func NewClockPolicy(at Timestamp, wallTime int64) Policy {
	return Policy{Kind: PolicyClock, Count: wallTime - int64(at.GetLogTime())}
}

// A PolicyClock is recorded some time after the offset has jumped, so the positions before it may have either offset.
// If the jump exceeds maxToleratedJump, no time is mapped to the last jumpRecordingDelay of them.
const maxToleratedJump, jumpRecordingDelay = time.Second, 10 * time.Second

// FindPosition returns the last position at wallTime according to clocks, of which there is at least one. It sorts them.
// It fails with ErrInvalid if wallTime is in an outage of the whole cluster, or shortly before one.
func FindPosition(clocks []PolicyRecord, wallTime time.Time) (Timestamp, error) {
	slices.SortFunc(clocks, func(a, b PolicyRecord) int { return cmp.Compare(a.Version, b.Version) })
	end, jump := Timestamp(math.MaxUint64), time.Duration(0)
	for index := len(clocks) - 1; ; index-- {
		origin := time.Unix(0, clocks[index].Count).UTC()
		// Sub saturates, and the bound is that of a Timestamp.
		logTime := min(max(wallTime.Sub(origin), 0), end.GetLogTime())
		if position := NewTimestamp(logTime); position >= clocks[index].Version || index == 0 {
			if limit := end.GetLogTime() - jumpRecordingDelay; jump > maxToleratedJump && logTime > limit {
				return 0, fmt.Errorf("the cluster was down or its clock jumped for %v around that time; name a version, or a time before %s or after %s: %w",
					jump.Round(time.Second), origin.Add(limit).Format(time.RFC3339),
					origin.Add(end.GetLogTime()+jump+time.Second).Format(time.RFC3339), ErrInvalid)
			}
			return position, nil
		}
		end, jump = clocks[index].Version, time.Duration(clocks[index].Count-clocks[index-1].Count)
	}
}
