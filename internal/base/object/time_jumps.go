package object

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
)

const (
	// TimeJumpsKey names the object that lists the jumps of log time. Nodes write it, and every credential may read it.
	TimeJumpsKey           = ReservedPrefix + "admin/log-time-jumps"
	timeJumpsAttribute     = "tierstore.jumps"
	timeJumpsFormatVersion = 1
	// maxTimeJumpCount keeps the list within MaxAttributesSize. Each jump follows a restart of the whole cluster.
	maxTimeJumpCount = 1024
	// MinTimeJumpLength exceeds the steps in which the log clocks of roster members align.
	MinTimeJumpLength = 500 * time.Millisecond
)

// TimeJump says that the log clock went from Start to End without the passing of that time.
type TimeJump struct{ Start, End Timestamp }

// TimeJumps is in ascending order, and no two of its elements overlap.
type TimeJumps []TimeJump

// Code implements codec.Message.
func (j *TimeJumps) Code(c *codec.Coder) {
	codec.FormatVersion(c, "log time jumps", timeJumpsFormatVersion)
	codec.Slice(c, j, func(c *codec.Coder, jump *TimeJump) {
		codec.Uint(c, &jump.Start)
		codec.Uint(c, &jump.End)
	})
}

// DecodeTimeJumps takes the info of TimeJumpsKey, which need not exist.
func DecodeTimeJumps(info *Info) (jumps TimeJumps, _ error) {
	if encoded, isFound := info.GetExtended(timeJumpsAttribute); isFound {
		if err := codec.Decode([]byte(encoded), &jumps); err != nil {
			return nil, fmt.Errorf("decode %d bytes of key %q: %w", len(encoded), TimeJumpsKey, err)
		}
	}
	return jumps, nil
}

// GetAttributes returns the attributes with which TimeJumpsKey lists j.
func (j TimeJumps) GetAttributes() Attributes {
	return Attributes{Extended: []ExtendedAttribute{{Name: timeJumpsAttribute, Value: string(codec.Append(nil, &j))}}}
}

// AddJump returns the latest jumps of j and jump. isAdded is false if j has another observation of the same jump.
func (j TimeJumps) AddJump(jump TimeJump) (_ TimeJumps, isAdded bool) {
	if j.GetSkippedTime(jump.Start, jump.End) > 0 {
		return j, false
	}
	added := append(slices.Clone(j), jump)
	slices.SortFunc(added, func(a, b TimeJump) int { return cmp.Compare(a.Start, b.Start) })
	return added[max(0, len(added)-maxTimeJumpCount):], true
}

// GetSkippedTime returns the part of the log time from start to end that lies in a jump.
func (j TimeJumps) GetSkippedTime(start, end Timestamp) (skipped time.Duration) {
	for _, jump := range j {
		skipped += max(0, min(jump.End, end).GetLogTime()-max(jump.Start, start).GetLogTime())
	}
	return skipped
}

// PostponeExpiry returns expiry with its Start moved by the jumps between that and position at, so that GetRemaining(at) omits them.
func (j TimeJumps) PostponeExpiry(expiry Expiry, at Timestamp) Expiry {
	if skipped := j.GetSkippedTime(expiry.Start, at); skipped > 0 && expiry.Start != 0 {
		expiry.Start = expiry.Start.Add(skipped)
	}
	return expiry
}

// ApplyTo is PostponeExpiry for the expiry of info, if it has one.
func (j TimeJumps) ApplyTo(info *Info, at Timestamp) {
	if expiry, hasTTL := info.GetExpiry(); hasTTL {
		if postponed := j.PostponeExpiry(expiry, at); postponed != expiry {
			info.SetExpiry(postponed)
		}
	}
}
