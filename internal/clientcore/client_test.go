package clientcore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/storage/maintenance"
)

func requireError(t *testing.T, operation string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("%s = %v, expected %v", operation, actual, expected)
	}
}

func putObject(t *testing.T, c *clientcore.Client, key string, data []byte) clientcore.Info {
	t.Helper()
	_, err := c.PutBytes(t.Context(), key, data)
	requireError(t, "PutBytes "+key, err, nil)
	info, err := c.Stat(t.Context(), key)
	requireError(t, "Stat "+key, err, nil)
	return info
}

func requireContent(t *testing.T, c *clientcore.Client, key string, expected []byte) {
	t.Helper()
	actual, err := c.Get(t.Context(), key)
	if err != nil || !bytes.Equal(actual.Data, expected) {
		t.Fatalf("Get(%q) = %d bytes %.20q, %v; expected %d bytes %.20q", key, len(actual.Data), actual.Data, err, len(expected), expected)
	}
}

func collectGarbage(t *testing.T, cluster *clienttest.Cluster, logTime time.Duration) {
	t.Helper()
	cluster.Metadata.AdvanceLogTime(logTime)
	if err := cluster.Storage.CollectGarbage(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestEverySizeSurvivesEveryPath(t *testing.T) {
	c, ctx := clienttest.New(t), t.Context()
	for _, size := range []int{0, 1, 64 << 10, 64<<10 + 1, 256<<10 + 1, 4 << 20, 4<<20 + 1, 21<<20 + 7} {
		expected, streamed, buffered := objecttest.GenerateBytes(1, size), fmt.Sprint("a/", size), fmt.Sprint("ab/", size)
		_, err := c.Put(ctx, streamed, iotest.HalfReader(bytes.NewReader(expected)))
		requireError(t, "Put", err, nil)
		putObject(t, c, buffered, expected)
		for _, key := range []string{streamed, buffered} {
			requireContent(t, c, key, expected)
			part, err := c.GetRange(ctx, key, int64(size/3), int64(size))
			if err != nil || !bytes.Equal(part.Data, expected[size/3:]) {
				t.Errorf("GetRange(%q) = %d bytes, %v", key, len(part.Data), err)
			}
			reader, err := c.OpenReader(ctx, key)
			requireError(t, "OpenReader", err, nil)
			var written bytes.Buffer
			if _, err := reader.WriteTo(&written); err != nil || !bytes.Equal(written.Bytes(), expected) {
				t.Errorf("WriteTo(%q) = %d bytes, %v", key, written.Len(), err)
			}
			_, _ = reader.Seek(0, io.SeekStart)
			if size < 1<<20 {
				requireError(t, "iotest.TestReader "+key, iotest.TestReader(reader, expected), nil)
			}
			reader.Close()
		}
	}
}

func TestReaderServesRandomAndSequentialRanges(t *testing.T) {
	c, expected, random := clienttest.New(t), objecttest.GenerateBytes(2, 11<<20), rand.New(rand.NewPCG(1, 2))
	putObject(t, c, "large", expected)
	reader, err := c.OpenReader(t.Context(), "large")
	requireError(t, "OpenReader", err, nil)
	defer reader.Close()
	for offset, step := 0, 0; step < 300; step++ {
		if random.IntN(8) == 0 || offset >= len(expected) {
			offset = random.IntN(len(expected))
		}
		buffer := make([]byte, 1+random.IntN(1<<random.IntN(22)))
		count, err := reader.ReadAt(buffer, int64(offset))
		if end := min(offset+len(buffer), len(expected)); !bytes.Equal(buffer[:count], expected[offset:end]) || errors.Is(err, io.EOF) != (count < len(buffer)) {
			t.Fatalf("step %d: ReadAt(%d bytes, %d) = %d, %v", step, len(buffer), offset, count, err)
		}
		offset += count
	}
}

func TestReaderKeepsItsVersion(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	c, expected, buffer := cluster.NewClient(t, 0), objecttest.GenerateBytes(3, 9<<20), make([]byte, 100)
	putObject(t, c, "key", expected)
	reader, err := c.OpenReader(t.Context(), "key")
	requireError(t, "OpenReader", err, nil)
	defer reader.Close()
	requireRange := func(event string, offset int64) {
		t.Helper()
		if _, err := reader.ReadAt(buffer, offset); err != nil || !bytes.Equal(buffer, expected[offset:][:len(buffer)]) {
			t.Fatalf("after %s: ReadAt(offset=%d) = %v, or wrong bytes", event, offset, err)
		}
	}
	requireError(t, "DestageKey", cluster.Storage.DestageKey(t.Context(), "key"), nil)
	collectGarbage(t, cluster, time.Hour)
	requireRange("compaction", 1<<20)
	putObject(t, c, "key", []byte("replacement"))
	cluster.Kill(0)
	requireRange("replacement and failover", 5<<20)
	collectGarbage(t, cluster, time.Hour)
	_, err = reader.ReadAt(buffer, 8<<20)
	requireError(t, "ReadAt after collection", err, clientcore.ErrExpired)
}

func TestReadManyAndConditionalRead(t *testing.T) {
	c, large := clienttest.New(t), objecttest.GenerateBytes(4, 3<<20)
	info := putObject(t, c, "a/b", []byte("content"))
	putObject(t, c, "large", large)
	requests := []clientcore.ReadRequest{{Key: "a"}, {Key: "a/"}, {Key: "a/b", Length: 4}, {Key: "a/b", Length: 4, KnownVersion: info.Version}}
	requests = append(requests, slices.Repeat([]clientcore.ReadRequest{{Key: "large", Length: clientcore.ToEnd}}, 3)...)
	requests = append(requests, slices.Repeat([]clientcore.ReadRequest{{Key: "a/b", Offset: 3, Length: 100}}, 600)...)
	objects, err := c.ReadMany(t.Context(), requests...)
	requireError(t, "ReadMany", err, nil)
	if objects[0].Exists() || !objects[1].Exists() || string(objects[2].Data) != "cont" || objects[2].IsUnchanged || !objects[3].IsUnchanged || objects[3].Data != nil {
		t.Errorf("ReadMany = %+v", objects[:4])
	}
	for index, object := range objects[4:] {
		if index < 3 && (!bytes.Equal(object.Data, large) || object.Tier != clientcore.TierDurable) || index >= 3 && string(object.Data) != "tent" {
			t.Errorf("result %d has %d bytes from tier %v", index+4, len(object.Data), object.Tier)
		}
	}
}

func TestViewAndListing(t *testing.T) {
	c, ctx := clienttest.New(t), t.Context()
	for _, key := range []string{"d/1", "d/2", "d/sub/3", "d/sub/4", "e"} {
		putObject(t, c, key, []byte("old"))
	}
	err := c.View(ctx, func(snapshot *clientcore.Snapshot) error {
		if _, err := c.Apply(ctx, clientcore.Delete("d/1"), clientcore.Put("d/0", clientcore.Value{}), clientcore.Put("e", clientcore.Bytes([]byte("new")))); err != nil {
			return err
		}
		var keys []string
		for entry, err := range snapshot.ListAll(ctx, clientcore.ListRequest{Prefix: "d/", Delimiter: "/", Limit: 1}) {
			requireError(t, "ListAll", err, nil)
			keys = append(keys, entry.Key)
		}
		object, err := snapshot.Get(ctx, "e")
		if actual := strings.Join(keys, " ") + " " + string(object.Data); actual != "d/ d/1 d/2 d/sub/ old" {
			t.Errorf("snapshot shows %q", actual)
		}
		return err
	})
	requireError(t, "View", err, nil)
	_, err = c.Get(ctx, "d/1")
	requireError(t, "Get of a deleted key", err, clientcore.ErrNotFound)
}

func TestInvalidInputIsRefused(t *testing.T) {
	c, ctx := clienttest.New(t), t.Context()
	_, err := c.Get(ctx, "")
	requireError(t, "Get of an empty key", err, clientcore.ErrInvalid)
	_, err = c.PutBytes(ctx, strings.Repeat("k", clientcore.MaxKeyLength+1), nil)
	requireError(t, "Put of a long key", err, clientcore.ErrTooLarge)
	_, err = c.GetRange(ctx, "key", -1, 1)
	requireError(t, "GetRange at a negative offset", err, clientcore.ErrInvalid)
	_, err = c.List(ctx, clientcore.ListRequest{Limit: clientcore.MaxListLimit + 1})
	requireError(t, "List above the limit", err, clientcore.ErrInvalid)
	_, err = c.Apply(ctx)
	requireError(t, "empty transaction", err, clientcore.ErrInvalid)
	_, err = c.Apply(ctx, clientcore.Patch("absent", 0, clientcore.Zeros(1)))
	requireError(t, "Patch of an absent key", err, clientcore.ErrNotFound)
	_, err = c.Put(ctx, "key", iotest.ErrReader(io.ErrUnexpectedEOF))
	requireError(t, "Put from a failing reader", err, io.ErrUnexpectedEOF)
	_, err = c.Apply(ctx, clientcore.Put("sparse", clientcore.Zeros(clientcore.MaxObjectSize)))
	requireError(t, "Put of a hole", err, nil)
	_, err = c.Get(ctx, "sparse")
	requireError(t, "Get of a terabyte", err, clientcore.ErrTooLarge)
	_, err = c.Apply(ctx, clientcore.Append("sparse", clientcore.Zeros(1)), clientcore.Delete("sparse"), clientcore.Patch("x", -1, clientcore.Zeros(1)))
	requireError(t, "Patch at a negative offset", err, clientcore.ErrInvalid)
}

func TestScanHoldsGarbageCollectionWhileItRuns(t *testing.T) {
	c := clienttest.Start(t, clienttest.Options{ClusterVersion: protocol.First}).NewClient(t, 0)
	putObject(t, c, "key", nil)
	countHolds := func() int {
		page, err := c.List(t.Context(), clientcore.ListRequest{Prefix: maintenance.HoldPrefix, After: maintenance.HoldPrefix})
		requireError(t, "List", err, nil)
		return len(page.Entries)
	}
	holdCount := 0
	_, err := c.Scan(t.Context(), "key", func(clientcore.Object) error {
		holdCount = countHolds()
		return nil
	})
	if err != nil || holdCount != 1 {
		t.Errorf("Scan = %v with %d holds, expected 1", err, holdCount)
	}
	waitUntil(t, "the hold is released", func() bool { return countHolds() == 0 })
}

func TestRecycledBuffersReachNoOtherRead(t *testing.T) {
	c, ctx, data := clienttest.New(t), t.Context(), objecttest.GenerateBytes(1, 24<<20)
	if _, err := c.PutBytes(ctx, "key", data); err != nil {
		t.Fatal(err)
	}
	reader, err := c.OpenReader(ctx, "key")
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	const peekOffset = 2 << 20
	peeked, _, err := reader.BorrowAt(ctx, peekOffset, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	var group sync.WaitGroup
	for worker := range 4 {
		group.Go(func() {
			var copied bytes.Buffer
			if _, err := reader.WriteRangeTo(&copied, int64(worker)<<21, 8<<20); err != nil || !bytes.Equal(copied.Bytes(), data[worker<<21:][:8<<20]) {
				t.Errorf("worker %d read other bytes than were stored, error %v", worker, err)
			}
		})
	}
	group.Wait()
	if !bytes.Equal(peeked, data[peekOffset:][:len(peeked)]) {
		t.Error("an unreleased result of BorrowAt changed during later reads")
	}
}
