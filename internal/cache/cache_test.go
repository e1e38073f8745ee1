package cache

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tierstore.example/tierstore/internal/blockstore"
	"tierstore.example/tierstore/internal/codec/codectest"
	"tierstore.example/tierstore/internal/object"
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

func FuzzInspectRequest(f *testing.F) {
	codectest.FuzzMessage(f, inspectRequest{"key", object.Value{{Length: 1}}})
}
