package mount

import (
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestTruncationKeepsAppendThatBeginsWithZeros(t *testing.T) {
	a, b, _ := startMounts(t)
	const record = "\x00\x00\x00\x04seat"
	a.write("log", "old")
	truncating := a.open("log", unix.O_WRONLY)
	check(t, truncating.Truncate(0))
	b.append("log", record)
	check(t, truncating.Close())
	b.expectContent("log", record)
}

func TestReaderReachesEndOfLogThatItsMountAppendsTo(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{CommitDelay: 10 * time.Millisecond})
	m := startMount(t, cluster.WriteConfig(0))
	m.write("log", "")
	appending, reading := m.open("log", unix.O_WRONLY|unix.O_APPEND), m.open("log", unix.O_RDONLY)
	var isDone atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isDone.Store(true)
	group.Go(func() {
		for !isDone.Load() {
			must(appending.WriteString("record\n"))
		}
	})
	// A reader can also find the end by chance, so the test counts the ends.
	const expectedEndCount, maxReadCount = 50, 500
	buffer, endCount := make([]byte, 128<<10), 0
	for readCount, wasAtEnd := 0, true; endCount < expectedEndCount; {
		_, err := reading.Read(buffer)
		if err != io.EOF { //nolint:errorlint // Read returns io.EOF itself.
			check(t, err)
			readCount++
		} else if !wasAtEnd {
			endCount++
		}
		wasAtEnd = err != nil
		if readCount > maxReadCount {
			t.Fatalf("%d reads reached the end %d times, expected %d", readCount, endCount, expectedEndCount)
		}
	}
}
