package slowlog

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newBufferedLog() (*Log, *bytes.Buffer) {
	output := new(bytes.Buffer)
	return New(slog.New(slog.NewTextHandler(output, nil)), 0), output
}

func finishRequest(operation *Operation, entry Entry) (isAdmitted bool) {
	if isAdmitted = operation.Admit(entry.Duration); isAdmitted {
		operation.Record(&entry)
	}
	return isAdmitted
}

func TestLineHasTheSlowestRequestAndEscapesItsKey(t *testing.T) {
	log, output := newBufferedLog()
	read := log.AddOperation("read")
	require.False(t, finishRequest(read, Entry{Duration: DefaultThreshold - 1}))
	finishRequest(read, Entry{Duration: DefaultThreshold, Key: "first"})
	finishRequest(read, Entry{
		Duration: time.Second, Key: "a\nlevel=ERROR \x1b[2J\xff", Client: "reports@host", Result: "durable",
		Stages: []Stage{{"queue", time.Microsecond}, {"lookup", 250 * time.Millisecond}, {"content", 750 * time.Millisecond}},
	})
	finishRequest(read, Entry{Duration: 300 * time.Millisecond, Key: "last"})
	log.Flush(0)
	log.Flush(FlushInterval)
	_, line, _ := strings.Cut(output.String(), " ")
	require.Equal(t, `level=INFO msg="slow request" operation=read duration=1s stages=lookup:250ms,content:750ms `+
		`key="a\nlevel=ERROR \x1b[2J\xff" client=reports@host result=durable count=3`+"\n", line)
}

func TestOverloadCostsFewEntriesAndOneLineForEachInterval(t *testing.T) {
	const intervalCount, requestCount = 200, 2000
	log, output := newBufferedLog()
	commit := log.AddOperation("commit")
	for interval := range intervalCount {
		entryCount := 0
		for index := range requestCount {
			if finishRequest(commit, Entry{Duration: DefaultThreshold + time.Duration(index)*10*time.Millisecond}) {
				entryCount++
			}
		}
		require.LessOrEqual(t, entryCount, 21)
		log.Flush(time.Duration(interval) * FlushInterval)
	}
	require.Equal(t, intervalCount, strings.Count(output.String(), " count=2000\n"))
	require.Equal(t, intervalCount, strings.Count(output.String(), "\n"))
	require.Len(t, log.recent, int(RetentionTime/FlushInterval))
	log.Flush(intervalCount*FlushInterval + RetentionTime)
	require.Empty(t, log.ListSlowest(0, 1))
}

// blockedWriter signals entered, and returns when released is closed.
type blockedWriter struct{ entered, released chan struct{} }

func (w blockedWriter) Write(data []byte) (int, error) {
	close(w.entered)
	<-w.released
	return len(data), nil
}

func TestBlockedOutputDelaysNoRequestAndNoListing(t *testing.T) {
	output := blockedWriter{make(chan struct{}), make(chan struct{})}
	log := New(slog.New(slog.NewTextHandler(output, nil)), time.Millisecond)
	read := log.AddOperation("read")
	finishRequest(read, Entry{Duration: time.Second})
	var flusher, requests sync.WaitGroup
	flusher.Go(func() { log.Flush(0) })
	<-output.entered
	for index := range 100 {
		requests.Go(func() { finishRequest(read, Entry{Duration: time.Duration(index+1) * time.Second}) })
	}
	requests.Wait()
	require.Equal(t, time.Second, log.ListSlowest(time.Second, 5)[0].Age)
	require.EqualValues(t, 101, read.GetSlowCount())
	close(output.released)
	flusher.Wait()
}

func TestSelectionGivesEachOperationATurn(t *testing.T) {
	entries := []Entry{
		{Operation: "read", Duration: 1}, {Operation: "read", Duration: 2},
		{Operation: "upload", Duration: 7}, {Operation: "upload", Duration: 9}, {Operation: "upload", Duration: 8},
	}
	expected := []Entry{entries[3], entries[4], entries[1]}
	require.Equal(t, expected, SelectSlowest(entries, 3))
}

func TestTraceCountsOverlappingWaitsOnce(t *testing.T) {
	require.Nil(t, GetTrace(t.Context()))
	ctx, cancel := context.WithCancel(NewTrace(3))
	defer cancel()
	trace := GetTrace(ctx)
	trace.BeginWait(WaitUpload, 10)
	trace.BeginWait(WaitUpload, 12)
	trace.BeginWait(WaitRead, 15)
	trace.EndWait(WaitUpload, 10, 20, "first", "")
	trace.EndWait(WaitUpload, 12, 30, "longest", "key")
	trace.EndWait(WaitRead, 15, 32, "third", "")
	trace.BeginWait(WaitCommit, 50)
	stages, node, key := trace.Describe(55)
	require.Equal(t, []Stage{{"commit", 5}, {"upload", 20}, {"read", 5}}, stages)
	require.Equal(t, "longest key", node+" "+key)
}
