package cache

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
	"tierstore.example/tierstore/internal/test/virtualtime"
)

func buildSegment(index int) (blockstore.Range, segment) {
	r := blockstore.Range{Block: object.BlockID{Deadline: 1, Random: uint64(index)}, Length: 1000}
	data := bytes.Repeat([]byte{byte(index)}, 1000)
	return r, segment{data, r.ComputeChecksum(data)}
}

func FuzzFetchRequest(f *testing.F) {
	r, _ := buildSegment(1)
	codectest.FuzzMessage(f, fetchRequest{key: segmentKey{Range: r}, role: roleHome})
}

func FuzzFetchReply(f *testing.F) {
	codectest.FuzzMessage(f, fetchReply{fill: fill{segment{[]byte("x"), 1}, object.TierDisk}})
}

func FuzzResidency(f *testing.F) { codectest.FuzzMessage(f, Residency{1, 2, 3}) }

func openTestDisk(t testing.TB, fs vfs.FS, limit int64) *diskCache {
	d := openDiskCache(fs, "/cache", limit, slog.New(slog.DiscardHandler))
	t.Cleanup(d.close)
	d.flush() // It waits for the index to load.
	return d
}

func putSegments(d *diskCache, first, count int, class diskClass) {
	for index := first; index < first+count; index++ {
		r, content := buildSegment(index)
		d.put(r, content, class)
		d.flush()
	}
}

func countHits(d *diskCache, first, count int) (hitCount int) {
	for index := first; index < first+count; index++ {
		r, expected := buildSegment(index)
		if content, found := d.get(r); found && bytes.Equal(content.data, expected.data) {
			hitCount++
		}
	}
	return hitCount
}

func FuzzCacheFile(f *testing.F) {
	fs := vfs.NewMem()
	d := openTestDisk(f, fs, 1<<20)
	putSegments(d, 0, 2, classHome)
	path := d.getPath(fileID{sequence: 1})
	valid := make([]byte, d.byteCount.Load())
	if err := d.files.ReadAt(fileID{sequence: 1}, valid, 0); err != nil {
		f.Fatal(err)
	}
	f.Add(valid)
	f.Add(valid[:1500])
	f.Fuzz(func(t *testing.T, content []byte) {
		fs := vfs.NewMem()
		_ = fs.MkdirAll("/cache", 0o700)
		file, _ := fs.Create(path, vfs.WriteCategoryUnspecified)
		_, _ = file.Write(bytes.Clone(content))
		_ = file.Close()
		d := openTestDisk(t, fs, 1<<20)
		for index := range 2 {
			r, expected := buildSegment(index)
			if actual, found := d.get(r); found && !bytes.Equal(actual.data, expected.data) {
				t.Errorf("get(%v) returned wrong bytes", r)
			}
		}
	})
}

func TestScansAndMirrorsDoNotEvictHomeSegments(t *testing.T) {
	d := openTestDisk(t, vfs.NewMem(), 1000<<10)
	putSegments(d, 0, 700, classHome)
	putSegments(d, 1000, 3000, classScan)
	putSegments(d, 5000, 3000, classMirror)
	if hitCount := countHits(d, 0, 700); hitCount != 700 || d.byteCount.Load() > d.limit {
		t.Errorf("%d of 700 home segments remain in %d bytes, limit %d", hitCount, d.byteCount.Load(), d.limit)
	}
}

func TestSegmentsThatAreReadOutliveTheFIFO(t *testing.T) {
	d := openTestDisk(t, vfs.NewMem(), 1000<<10)
	putSegments(d, 0, 1100, classHome)
	for round := range 40 {
		if hitCount := countHits(d, 1000, 20); hitCount != 20 {
			t.Fatalf("round %d: %d of 20 regularly read segments remain", round, hitCount)
		}
		putSegments(d, 2000+round*100, 100, classHome)
	}
}

func TestRestartAppliesALowerLimitAndDeletesUnknownFormats(t *testing.T) {
	fs := vfs.NewMem()
	d := openTestDisk(t, fs, 1000<<10)
	putSegments(d, 0, 900, classHome)
	d.close()
	file, _ := fs.Create("/cache/00000001-0.v2", vfs.WriteCategoryUnspecified)
	_ = file.Close()
	d = openTestDisk(t, fs, 200<<10)
	if hitCount := countHits(d, 800, 100); hitCount != 100 || d.byteCount.Load() > d.limit {
		t.Errorf("%d of the 100 newest segments remain in %d bytes, limit %d", hitCount, d.byteCount.Load(), d.limit)
	}
	if _, err := fs.Stat("/cache/00000001-0.v2"); err == nil {
		t.Error("a file of format 2 was kept")
	}
}

func TestSlowDiskIsBypassed(t *testing.T) {
	d := openTestDisk(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			time.Sleep(2 * slowReadLatency)
		}
		return nil
	})), 1<<20)
	putSegments(d, 0, 20, classHome)
	if hitCount := countHits(d, 0, 20); hitCount != slowReadCount {
		t.Errorf("%d reads waited for the slow disk, expected %d", hitCount, slowReadCount)
	}
}

func TestRepeatedWritePausesLeaveAPeriodForWrites(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		d := openTestDisk(t, vfs.NewMem(), 1<<20)
		isCachedAfter := func(delay time.Duration, index int) bool {
			time.Sleep(delay)
			d.pauseWrites()
			putSegments(d, index, 1, classHome)
			return countHits(d, index, 1) == 1
		}
		require.False(t, isCachedAfter(0, 0))
		require.False(t, isCachedAfter(writePause-1, 1))
		require.True(t, isCachedAfter(1, 2))
		require.False(t, isCachedAfter(minWritePeriod, 3))
		require.Equal(t, 1, countHits(d, 2, 1), "hits during a pause")
	})
}

func TestStreamBufferGrowsWithinTheMemoryLimitWhileDiskWritesPause(t *testing.T) {
	const limit, segmentCount = 1 << 20, 2000
	c := &Cache{memory: newMemoryCache(limit), disk: openTestDisk(t, vfs.NewMem(), limit)}
	fillMemory := func(first int) {
		for index := range segmentCount {
			r, content := buildSegment(first + index)
			c.memory.put(segmentKey{Range: r, isBulk: true}, content, true)
		}
		require.LessOrEqual(t, c.memory.getSize(), int64(limit))
	}
	c.PauseDiskWrites()
	c.memory.enlargedUntil = c.memory.enlargedUntil.Add(time.Hour)
	fillMemory(0)
	require.Greater(t, c.memory.streamBytes, int64(limit/2))
	c.memory.enlargedUntil = time.Now()
	fillMemory(segmentCount)
	require.LessOrEqual(t, c.memory.streamBytes, int64(limit/streamBufferShare))
}

func FuzzInspectRequest(f *testing.F) {
	codectest.FuzzMessage(f, inspectRequest{"key", object.Value{{Length: 1}}})
}
