package object

import (
	"encoding/binary"
	"time"

	"tierstore.example/tierstore/internal/base/protocol"
)

// maxClockSkewSeconds bounds how far ahead of a commit the time of the replaced version may be and still carry over.
// Without a bound, one writer with a wrong clock would set the time of all later versions.
const maxClockSkewSeconds = 60

// GetCommitSecond returns the Unix time in seconds at which the key got this version. A writer chooses ChangeTime
// before its commit, which a fault can delay past that of another. From cluster version 5 on, the result is not earlier than
// the clock of the node that ordered the commit, or than that of the replaced version.
func (i *Info) GetCommitSecond() int64 {
	second := time.Unix(0, i.ChangeTime).Unix()
	if encoded := i.Fields.Get(tagCommitDelay); encoded != "" {
		delay, _ := binary.Uvarint([]byte(encoded))
		second += int64(delay)
	}
	return second
}

// updateCommitSecond follows a mutation that has made record from previous, which may be nil.
// Most records need no field, because they commit within the second of their ChangeTime.
func (e *evaluation) updateCommitSecond(record, previous *Record) {
	if e.transaction.ClusterVersion < protocol.V5 || e.transaction.BatchTime == 0 {
		return
	}
	second := time.Unix(0, e.transaction.BatchTime).Unix()
	if previous != nil {
		if replaced := previous.GetCommitSecond(); replaced <= second+maxClockSkewSeconds {
			second = max(second, replaced)
		}
	}
	if delay := second - time.Unix(0, record.ChangeTime).Unix(); delay > 0 {
		record.Fields = record.Fields.With(tagCommitDelay, string(binary.AppendUvarint(nil, uint64(delay))))
	} else if record.Fields.Get(tagCommitDelay) != "" {
		record.Fields = record.Fields.With(tagCommitDelay, "")
	}
}
