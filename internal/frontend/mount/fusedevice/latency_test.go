package fusedevice

import (
	"log/slog"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/slowlog"
)

func TestReplyIsCountedAndLoggedWithItsStages(t *testing.T) {
	const start, second = time.Hour, time.Second
	newTrace := func(wait slowlog.Wait) *slowlog.Trace {
		trace := slowlog.NewTrace(second)
		trace.EndWait(wait, trace.BeginWait(wait, start+second), start+3*second, "s0n1", "key")
		return trace
	}
	for name, testCase := range map[string]struct {
		opcode         uint32
		request        Request
		expectedCount  uint64
		expectedStages string
	}{
		"not sampled": {OpRead, Request{}, 0, ""},
		"sampled":     {OpRead, Request{sampledAt: start}, latencySamplePeriod, "mount:4s"},
		"suspended":   {OpLookup, Request{call: &waitingCall{startedAt: start}}, 1, "read:4s"},
		"blocked": {
			OpCreate, Request{sampledAt: start, call: &waitingCall{startedAt: start, kernelWait: 5 * second, trace: newTrace(slowlog.WaitCommit)}},
			1, "kernel:5s,commit:2s,read:1s,mount:1s",
		},
		"file lock":       {OpSetLockWait, Request{call: &waitingCall{startedAt: start, trace: newTrace(slowlog.WaitLock)}}, 1, "read:1s,lock:2s,mount:1s"},
		"poll for events": {OpIoctl, Request{call: &waitingCall{startedAt: start, trace: newTrace(slowlog.WaitLock)}}, 0, ""},
	} {
		server, log := new(Server), slowlog.New(slog.New(slog.DiscardHandler), 0)
		server.LogSlowRequests(log, func(_ *Request, entry *slowlog.Entry) { entry.Client = "caller" })
		testCase.request.InHeader = &fuse.InHeader{Opcode: testCase.opcode}
		server.latencies.recordReply(&testCase.request, unix.EIO, start+4*second)
		snapshot := server.GetLatencies()[operationNames[testCase.opcode]]
		require.Equal(t, testCase.expectedCount, snapshot.GetCount(), name)
		require.Equal(t, time.Duration(testCase.expectedCount)*4*second, snapshot.Sum, name)
		log.Flush(0)
		var stages string
		for _, entry := range log.ListSlowest(0, 1) {
			stages = entry.FormatStages()
			require.Equal(t, "caller EIO", entry.Client+" "+entry.Result, name)
		}
		require.Equal(t, testCase.expectedStages, stages, name)
	}
}

func BenchmarkRecordReply(b *testing.B) {
	server := new(Server)
	server.LogSlowRequests(slowlog.New(slog.New(slog.DiscardHandler), time.Hour), nil)
	request := &Request{InHeader: &fuse.InHeader{Opcode: OpLookup}}
	b.Run("immediate", func(b *testing.B) {
		for b.Loop() {
			request.sampleArrival()
			server.latencies.recordReply(request, 0, request.sampledAt)
		}
	})
	b.Run("blocked for one call", func(b *testing.B) {
		request.call = new(waitingCall)
		for b.Loop() {
			request.sampleArrival()
			trace := slowlog.NewTrace(0)
			trace.EndWait(slowlog.WaitRead, trace.BeginWait(slowlog.WaitRead, clock.Now()), clock.Now(), "node", "key")
			request.call.trace = trace
			server.latencies.recordReply(request, 0, time.Millisecond)
		}
	})
}
