package replica

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// descriptorShortageFS opens no file for reading while isShort is set.
type descriptorShortageFS struct {
	vfs.FS
	isShort atomic.Bool
}

func (f *descriptorShortageFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if f.isShort.Load() {
		return nil, syscall.EMFILE
	}
	return f.FS.Open(name, options...)
}

func TestReadOfOldEntryOutlastsDescriptorShortage(t *testing.T) {
	s := newScript(t, 4, 4)
	files := &descriptorShortageFS{FS: s.config.FS}
	s.config.FS = files
	s.appendRound(time.Second, newPut("key"))
	s.spillLog()
	spiller, stub := &s.consensus.spiller, s.log.feeds[0].GetLast().Raft

	files.isShort.Store(true)
	require.Nil(t, spiller.loadEntry(0, stub))
	s.runTasks()
	require.NoError(t, s.err)
	files.isShort.Store(false)
	require.Nil(t, spiller.loadEntry(0, stub))
	s.runTasks()
	require.Nil(t, spiller.loadEntry(0, stub), "the read must not be repeated before the next heartbeat")

	spiller.spillOldEntries(s.detector.self.disk)
	require.Nil(t, spiller.loadEntry(0, stub))
	s.runTasks()
	require.NotNil(t, spiller.loadEntry(0, stub))
}
