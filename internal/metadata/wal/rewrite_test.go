package wal

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func newVoteUpdate(term uint64) *Update {
	return &Update{Self: Disk{ID: 1, Sequence: term, Incarnation: term}, Groups: []GroupUpdate{{Term: term, Vote: term}}}
}

func TestEntryThatNeverCommitsRetainsNoLaterSegment(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log, _ := openLog(t, fs, 200)
	writeEntry(t, log, 1, []byte("uncommitted"))
	for term := uint64(2); term <= 200; term++ {
		require.NoError(t, log.Write(newVoteUpdate(term)))
		if term%20 == 0 {
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			var state *Update
			log, state = openLog(t, fs, 200)
			require.Equal(t, newVoteUpdate(term).Self, state.Self)
			require.Equal(t, term, state.GetGroup(0).Vote)
			require.Len(t, state.GetGroup(0).Entries, 1)
		}
	}
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	require.Len(t, names, 2)
}

func TestFailureAtEachStepOfARewriteLosesNoWrite(t *testing.T) {
	for allowedCount := range 40 {
		memory, remainingCount := vfs.NewCrashableMem(), -1
		log, _ := openLog(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingCount == 0 {
				return syscall.EIO
			}
			remainingCount--
			return nil
		})), 1)
		writeEntry(t, log, 1, []byte("uncommitted"))
		remainingCount = allowedCount
		term := uint64(1)
		for log.Write(newVoteUpdate(term+1)) == nil {
			term++
		}
		for _, survivor := range []vfs.FS{memory.CrashClone(vfs.CrashCloneCfg{}), memory} {
			log, state := openLog(t, survivor, 1)
			require.GreaterOrEqual(t, state.Self.Sequence, term)
			require.NoError(t, log.Write(newVoteUpdate(term+2)))
			_, state = openLog(t, survivor, 1)
			require.Equal(t, term+2, state.GetGroup(0).Vote)
			require.Len(t, state.GetGroup(0).Entries, 1)
		}
	}
}

func TestRewriteKeepsADiscardOfEntries(t *testing.T) {
	fs := vfs.NewMem()
	log, _ := openLog(t, fs, 1)
	for index := range uint64(3) {
		writeEntry(t, log, index+1, nil)
	}
	discard := newVoteUpdate(4)
	discard.Groups[0].DiscardsLog = true
	for _, update := range []*Update{discard, newVoteUpdate(5), newVoteUpdate(6)} {
		require.NoError(t, log.Write(update))
	}
	_, state := openLog(t, fs, 1)
	require.Empty(t, state.GetGroup(0).Entries)
}
