package readpass

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func (d *descriptor) crash(record *Record) {
	d.Pass = Pass{}
	d.Restore(record, "f")
}

func TestCallKeepsItsVersionAcrossCrashes(t *testing.T) {
	const size = 2*MaxRequestSize + 1
	var record Record
	d := openDescriptor(size)
	d.SetRecord(&record)
	d.call = Range{0, size}
	_, err := d.request(0, MaxRequestSize)
	require.NoError(t, err)
	// The worker crashes before each reply, so each request arrives twice.
	for _, start := range []int64{MaxRequestSize, MaxRequestSize, 2 * MaxRequestSize, 2 * MaxRequestSize} {
		d.crash(&record)
		d.change(size, start > MaxRequestSize)
		require.True(t, d.CanRepeatRead(d.threadID, start))
		version, err := d.request(start, min(size, start+MaxRequestSize))
		require.NoError(t, err)
		require.EqualValues(t, 1, version.Version, "start=%d", start)
	}
	require.EqualValues(t, d.current.Generation, d.read(0, 10))
}

func TestRequestThatCrashesWorkersIsNotRepeatedForEver(t *testing.T) {
	var record Record
	d := openDescriptor(2 * MaxRequestSize)
	d.SetRecord(&record)
	d.read(0, MaxRequestSize)
	for crashCount := 1; crashCount <= maxRepeatCount+1; crashCount++ {
		d.crash(&record)
		require.Equal(t, crashCount <= maxRepeatCount, d.CanRepeatRead(d.threadID, MaxRequestSize))
	}
}

func TestUnrecordedCallContinuesOnlyOnUnchangedFile(t *testing.T) {
	for isChanged, expected := range map[bool]error{false: nil, true: unix.ESTALE} {
		var record Record
		d := openDescriptor(2 * MaxRequestSize)
		d.SetRecord(&record)
		for d.threadID = maxRecordedCalls + 1; d.threadID > 0; d.threadID-- {
			d.read(0, MaxRequestSize)
		}
		d.crash(&record)
		if isChanged {
			d.change(2*MaxRequestSize, false)
		}
		d.threadID, d.call = maxRecordedCalls+1, Range{0, 2 * MaxRequestSize}
		require.True(t, d.CanRepeatRead(d.threadID, MaxRequestSize))
		_, err := d.request(MaxRequestSize, 2*MaxRequestSize)
		require.ErrorIs(t, err, expected)
	}
}
