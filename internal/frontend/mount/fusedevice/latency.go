package fusedevice

import (
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/latency"
	"tierstore.example/tierstore/internal/base/slowlog"
)

// latencySamplePeriod is the number of requests without a wait of which one is timed, because each
// takes only a few microseconds. Every request that waits is timed. See journal/diagnosis.md.
const latencySamplePeriod = 16

// operationNames are those of the opcodes that have a reply.
var operationNames = [OpcodeCount]string{
	OpLookup: "lookup", OpGetAttr: "getattr", OpSetAttr: "setattr", OpReadlink: "readlink", OpSymlink: "symlink",
	OpMknod: "mknod", OpMkdir: "mkdir", OpUnlink: "unlink", OpRmdir: "rmdir", OpRename: "rename", OpLink: "link",
	OpOpen: "open", OpRead: "read", OpWrite: "write", OpStatfs: "statfs", OpRelease: "release", OpFsync: "fsync",
	OpSetXattr: "setxattr", OpGetXattr: "getxattr", OpListXattr: "listxattr", OpRemoveXattr: "removexattr",
	OpFlush: "flush", OpOpenDir: "opendir", OpReadDir: "readdir", OpReleaseDir: "releasedir", OpFsyncDir: "fsyncdir",
	OpGetLock: "getlk", OpSetLock: "setlk", OpSetLockWait: "setlkw", OpAccess: "access", OpCreate: "create",
	OpIoctl: "ioctl", OpFallocate: "fallocate", OpRename2: "rename2", OpTmpFile: "tmpfile",
}

// latencyRecorder has the durations of a server's requests, by opcode.
type latencyRecorder struct {
	histograms [OpcodeCount]latency.Histogram
	// slowOperations has nil elements until LogSlowRequests.
	slowOperations [OpcodeCount]*slowlog.Operation
	describe       func(*Request, *slowlog.Entry)
}

// LogSlowRequests must precede Serve. describe adds the caller and the key to an entry, and must not block.
func (s *Server) LogSlowRequests(log *slowlog.Log, describe func(*Request, *slowlog.Entry)) {
	s.latencies.describe = describe
	for opcode, name := range operationNames {
		if name != "" {
			s.latencies.slowOperations[opcode] = log.AddOperation(name)
		}
	}
}

// GetLatencies returns the histogram of each operation that has occurred, by its name.
func (s *Server) GetLatencies() map[string]latency.Snapshot {
	snapshots := make(map[string]latency.Snapshot)
	for opcode, name := range operationNames {
		if snapshot := s.latencies.histograms[opcode].GetSnapshot(); name != "" && snapshot.GetCount() > 0 {
			snapshots[name] = snapshot
		}
	}
	return snapshots
}

// sampleArrival decides at random, since the requests of a system call repeat with a short period.
func (r *Request) sampleArrival() {
	r.sampledAt = 0
	if rand.Uint32()%latencySamplePeriod == 0 {
		r.sampledAt = clock.Now()
	}
}

// recordReply must precede Server.finishCall.
func (l *latencyRecorder) recordReply(r *Request, errno unix.Errno, now time.Duration) {
	call := r.call
	if call == nil && r.sampledAt == 0 || r.Opcode >= OpcodeCount {
		return
	}
	duration, count, kernelWait := now-r.sampledAt, uint64(latencySamplePeriod), time.Duration(0)
	if call != nil {
		duration, count, kernelWait = now-call.startedAt, 1, call.kernelWait
		// Any other request that sleeps is a poll for events, which lasts as long as its caller has asked.
		if call.trace != nil && r.Opcode != OpSetLockWait && call.trace.GetDuration(slowlog.WaitLock) > 0 {
			return
		}
	}
	l.histograms[r.Opcode].Add(duration, count)
	if operation := l.slowOperations[r.Opcode]; operation != nil && operation.Admit(kernelWait+duration) {
		entry := newSlowEntry(call, duration, now)
		if errno != 0 {
			entry.Result = unix.ErrnoName(errno)
		}
		l.describe(r, entry)
		operation.Record(entry)
	}
}

// newSlowEntry describes a request that has been in this process for duration. call is nil if it has not waited.
func newSlowEntry(call *waitingCall, duration, now time.Duration) *slowlog.Entry {
	entry := &slowlog.Entry{Duration: duration}
	if call != nil {
		trace := call.trace
		if trace == nil {
			trace = slowlog.NewTrace(duration)
		}
		var waits []slowlog.Stage
		waits, entry.Node, entry.Key = trace.Describe(now)
		entry.Stages = append([]slowlog.Stage{{Name: "kernel", Duration: call.kernelWait}}, waits...)
		entry.Duration += call.kernelWait
	}
	remainder := entry.Duration
	for _, stage := range entry.Stages {
		remainder -= stage.Duration
	}
	entry.Stages = append(entry.Stages, slowlog.Stage{Name: "mount", Duration: max(remainder, 0)})
	return entry
}
