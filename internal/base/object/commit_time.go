package object

import (
	"encoding/binary"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
)

// maxClockSkewSeconds bounds how far ahead of a commit the time of the replaced version may be and still carry over.
// Without a bound, one wrong clock would set the time of all later versions.
const maxClockSkewSeconds = 60

// GetCommitSecond returns the Unix time in seconds at which the key got this version. A writer chooses ChangeTime
// before its commit, which a fault can delay past that of another. From cluster version 5 on, the result is not earlier than
// the clock of the node that ordered the commit, or than that of the replaced version. From version 6 on, a later ChangeTime
// counts only if that clock is behind the replaced version.
func (i *Info) GetCommitSecond() int64 {
	return time.Unix(0, i.ChangeTime).Unix() + decodeSeconds(i.Fields.Get(tagCommitDelay)) - decodeSeconds(i.Fields.Get(tagCommitAdvance))
}

func decodeSeconds(encoded string) int64 {
	seconds, _ := binary.Uvarint([]byte(encoded))
	return int64(seconds)
}

// setSeconds stores seconds under tag if they are positive, and otherwise removes the field.
func (i *Info) setSeconds(tag codec.Tag, seconds int64) {
	if seconds > 0 {
		i.Fields = i.Fields.With(tag, string(binary.AppendUvarint(nil, uint64(seconds))))
	} else if i.Fields.Get(tag) != "" {
		i.Fields = i.Fields.With(tag, "")
	}
}

// updateCommitSecond follows a mutation that has made record from previous, which may be nil.
// Most records need no field, because they commit within the second of their ChangeTime.
func (e *evaluation) updateCommitSecond(record, previous *Record) {
	if e.transaction.ClusterVersion < protocol.V5 || e.transaction.BatchTime == 0 {
		return
	}
	second := time.Unix(0, e.transaction.BatchTime).Unix()
	isLeaderBehind := false
	if previous != nil {
		replaced := previous.GetCommitSecond()
		isLeaderBehind = replaced > second+1
		if replaced <= second+maxClockSkewSeconds {
			second = max(second, replaced)
		}
	}
	delay := second - time.Unix(0, record.ChangeTime).Unix()
	record.setSeconds(tagCommitDelay, delay)
	if e.transaction.ClusterVersion < protocol.V6 || isLeaderBehind {
		delay = 0
	}
	record.setSeconds(tagCommitAdvance, -delay)
}
