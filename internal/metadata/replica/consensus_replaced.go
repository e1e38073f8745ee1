package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// A voter that fails just after a commit does not know of it. If others then serve from old snapshots, it
// sees only that a leader replaces uncommitted entries, which is ordinary, and that a peer has rejoined from an
// older disk, which alone is harmless. The two together, in either order, make it save those entries.

const (
	// ReplacedEntriesPrefix starts the names of the files, beside the log's directory, with the saved entries.
	ReplacedEntriesPrefix = "replaced-entries-"
	replacedEntriesFormat = 1
	// maxReplacedSize bounds the bytes of the entries that await the evidence (I8).
	maxReplacedSize = 64 << 20
)

// replacedEntries holds the batches with transactions that leaders have replaced in this voter's log.
type replacedEntries struct {
	pending    []wal.GroupUpdate
	size       int
	replacedAt time.Duration
	// suspectThrough holds the end of each log when a peer last rejoined from an older disk.
	suspectThrough [streamCount]wal.Position
	savedCount     int
}

// replacedEntriesFile is the content of a file.
type replacedEntriesFile struct{ groups []wal.GroupUpdate }

func (f *replacedEntriesFile) Code(c *codec.Coder) {
	codec.FormatVersion(c, "replaced entries", replacedEntriesFormat)
	codec.Messages(c, &f.groups)
}

func (c *consensus) recordReplacedEntries(group int, entries []*raftpb.Entry) {
	if group == controlGroup || !slices.ContainsFunc(entries, stream.HasTransactions) {
		return
	}
	r, first := &c.replaced, entries[0]
	if through := r.suspectThrough[group]; first.GetIndex() <= through.Index && first.GetTerm() <= through.Term {
		c.saveReplacedEntries([]wal.GroupUpdate{{Group: group, Entries: entries}})
	} else if r.size < maxReplacedSize {
		r.pending, r.replacedAt = append(r.pending, wal.GroupUpdate{Group: group, Entries: entries}), c.now
		for _, entry := range entries {
			r.size += len(entry.GetData())
		}
	}
}

// recordOlderDisk notes that a peer has joined the current quorum from an older disk than this process remembers.
func (c *consensus) recordOlderDisk() {
	r := &c.replaced
	for group := range r.suspectThrough {
		r.suspectThrough[group] = c.groups[group].GetLast()
	}
	if len(r.pending) > 0 {
		c.saveReplacedEntries(r.pending)
		r.pending, r.size = nil, 0
	}
}

// releaseReplacedEntries runs at each heartbeat. It forgets the entries once the disk of every voter has been checked.
func (c *consensus) releaseReplacedEntries() {
	r := &c.replaced
	if len(r.pending) > 0 && !slices.ContainsFunc(c.detector.peers, func(p *peer) bool { return p.heardAt <= r.replacedAt && slices.Contains(c.state.Voters, p.id) }) {
		r.pending, r.size = nil, 0
	}
}

func (c *consensus) saveReplacedEntries(groups []wal.GroupUpdate) {
	fs, directory := c.config.FS, c.config.FS.PathDir(c.config.LogDirectory)
	c.replaced.savedCount++
	path := fs.PathJoin(directory, fmt.Sprintf("%s%016x-%d", ReplacedEntriesPrefix, c.detector.self.disk.Incarnation, c.replaced.savedCount))
	c.config.Logger.Error("saving entries that voters with old disks have replaced, and that may have been acknowledged", "path", path)
	var err error
	c.spawn(func() {
		var file vfs.File
		if file, err = fs.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			_, err = file.Write(codec.Append(nil, &replacedEntriesFile{groups}))
			err = errors.Join(err, file.Sync(), file.Close(), diskio.SyncDirectory(fs, directory))
		}
	}, func() {
		if err != nil {
			c.stop(fmt.Errorf("save %s: %w: %w", path, err, ErrDiverged))
		}
	})
}
