package fusedevice

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
)

const (
	// handoverTime bounds the time from the end of one request to the arrival of
	// the next one that waited for the same inode lock.
	handoverTime = 100 * time.Millisecond
	// drainTime is how long after a timeout the requests behind it fail at once. It also
	// bounds the pause between two requests of a call that waits for no lock.
	drainTime = time.Second
	// queueSlotCount bounds both tables. A collision costs one estimate.
	queueSlotCount = 1 << 14
	// maxLaterLookupCount bounds the lookups of one call after that of its directory.
	maxLaterLookupCount = 32
	// renameLockID stands for the lock that all renames between directories take.
	renameLockID = 0
)

// queueEstimator applies the timeout to calls that wait in the kernel. The
// kernel holds an inode's lock across most requests that change it or look up an
// uncached name, so n calls would otherwise take n timeouts. It does not report
// the wait, which is therefore inferred from the order of requests.
type queueEstimator struct {
	threads [queueSlotCount]struct {
		mutex sync.Mutex
		threadRecord
	}
	inodes [queueSlotCount]inodeRecord
}

// threadRecord says that the thread's call has been on its way to the lock of nodeID since
// startedAt. Its requests since then were lookups, of which the latest ended at repliedAt.
type threadRecord struct {
	threadID         uint32
	laterLookupCount uint8
	// isReported says that startedAt is from Request.ReportWait, and hasLock that a later lookup was in nodeID.
	isReported, hasLock bool
	// isRefused says that the latest lookup failed with EBUSY, and hasFoundDirectory that it found a directory.
	isRefused, hasFoundDirectory bool
	nodeID                       uint64
	startedAt, repliedAt         time.Duration
}

// isWaitOf reports whether r, which arrived at arrivedAt, needed the lock that t waits for.
func (t *threadRecord) isWaitOf(r *Request, arrivedAt time.Duration) bool {
	return t.threadID == r.Pid && t.nodeID != 0 && (t.nodeID == r.NodeId || t.nodeID == r.GetTargetNodeID()) &&
		(!t.hasLock || arrivedAt-t.repliedAt < drainTime)
}

// outlastsLookup reports whether t has a wait that also belongs to the request after the lookup r.
func (t *threadRecord) outlastsLookup(r *Request, hasFoundDirectory bool, arrivedAt time.Duration) bool {
	switch {
	case t.threadID != r.Pid || t.nodeID == 0 || t.laterLookupCount == maxLaterLookupCount:
		return false
	case !t.isReported && arrivedAt-t.startedAt < handoverTime:
		return false
	case t.nodeID == r.NodeId:
		return t.isWaitOf(r, arrivedAt)
	case hasFoundDirectory:
		// A rename walks to both directories before it locks them.
		return t.isReported && !t.hasLock && arrivedAt-t.repliedAt < drainTime
	}
	// It then looks its source up first.
	return !t.hasLock || arrivedAt-t.repliedAt < drainTime
}

// inodeRecord describes the blocked requests of one inode.
type inodeRecord struct {
	mutex  sync.Mutex
	nodeID uint64
	// The requests from busySince to endedAt have left no pause of drainTime.
	busySince, endedAt time.Duration
	// The deadlines are those of a request that was aborted, or zero after an
	// answer. Reads may succeed while changes time out.
	readDeadline, changeDeadline time.Duration
}

func (i *inodeRecord) getDeadline(r *Request) *time.Duration {
	if r.Opcode == OpLookup || r.Opcode == OpReadDir {
		return &i.readDeadline
	}
	return &i.changeDeadline
}

// GetTargetNodeID returns the new directory of a rename, and NodeId for any other request.
func (r *Request) GetTargetNodeID() uint64 {
	if r.Opcode == OpRename || r.Opcode == OpRename2 {
		return GetInput[RenameInput](r).NewDirectory
	}
	return r.NodeId
}

// getLockIDs returns the nodes whose locks the kernel may hold during r.
func getLockIDs(r *Request, buffer *[3]uint64) []uint64 {
	*buffer = [...]uint64{r.NodeId, r.GetTargetNodeID(), renameLockID}
	if buffer[1] != r.NodeId {
		return buffer[:]
	}
	switch r.Opcode {
	case OpLookup, OpReadDir, OpMknod, OpMkdir, OpSymlink, OpLink, OpCreate, OpUnlink, OpRmdir, OpRename, OpRename2,
		OpSetAttr, OpSetXattr, OpRemoveXattr, OpWrite, OpFsync, OpFsyncDir, OpFallocate:
		return buffer[:1]
	}
	return nil
}

// recordReply must be called before the reply is sent.
func (q *queueEstimator) recordReply(r *Request, errno unix.Errno, now time.Duration) {
	q.recordThread(r, errno, now)
	if r.call == nil {
		return
	}
	for _, lockID := range getLockIDs(r, new([3]uint64)) {
		q.inodes[lockID%queueSlotCount].recordReply(lockID, r, errno, now)
	}
}

func (q *queueEstimator) recordThread(r *Request, errno unix.Errno, now time.Duration) {
	if r.Pid == 0 {
		return
	}
	thread := &q.threads[r.Pid%queueSlotCount]
	thread.mutex.Lock()
	defer thread.mutex.Unlock()
	next, hasFoundDirectory, arrivedAt := threadRecord{threadID: r.Pid, startedAt: now}, false, now
	if r.Opcode == OpLookup && errno == 0 {
		found := GetOutput[fuse.EntryOut](r)
		next.nodeID, hasFoundDirectory = found.NodeId, found.Mode&unix.S_IFMT == unix.S_IFDIR
	}
	if r.call != nil {
		arrivedAt = r.call.startedAt
	}
	// The kernel repeats the failed lookup of a cached name once.
	isFirstRefusal := errno == unix.EBUSY && !thread.isRefused
	mayContinue := r.Opcode == OpLookup && (errno == 0 || errno == unix.ENOENT || isFirstRefusal)
	if mayContinue && thread.outlastsLookup(r, hasFoundDirectory, arrivedAt) {
		next = thread.threadRecord
		next.laterLookupCount++
		next.hasLock = next.hasLock || next.nodeID == r.NodeId
	}
	next.repliedAt, next.isRefused, next.hasFoundDirectory = now, isFirstRefusal, hasFoundDirectory
	thread.threadRecord = next
}

// isInsidePath reports whether the thread's latest request was a lookup that found a directory.
func (q *queueEstimator) isInsidePath(threadID uint32) bool {
	thread := &q.threads[threadID%queueSlotCount]
	thread.mutex.Lock()
	defer thread.mutex.Unlock()
	return thread.threadID == threadID && thread.hasFoundDirectory
}

func (i *inodeRecord) recordReply(lockID uint64, r *Request, errno unix.Errno, now time.Duration) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.nodeID != lockID {
		i.nodeID, i.endedAt, i.readDeadline, i.changeDeadline = lockID, 0, 0, 0
	}
	if r.call.startedAt-i.endedAt >= drainTime {
		i.busySince = r.call.startedAt
	}
	i.busySince, i.endedAt = min(i.busySince, r.call.startedAt), now
	switch {
	case errno == 0 || errno == unix.ENOENT:
		*i.getDeadline(r) = 0
	case r.call.refusal == unix.EBUSY || r.call.isShortened:
		// The calls behind it may have waited less.
	case r.GetAbortCause() != nil && r.call.refusal == 0 || r.call.hasUsedTimeout(now):
		*i.getDeadline(r) = r.call.deadline
	}
}

// getWaitStart returns the time since which the call of r may have waited for the lock that r holds.
func (q *queueEstimator) getWaitStart(r *Request, now time.Duration) (startedAt time.Duration, isReported bool) {
	thread := &q.threads[r.Pid%queueSlotCount]
	thread.mutex.Lock()
	defer thread.mutex.Unlock()
	if thread.isWaitOf(r, now) {
		return thread.startedAt, thread.isReported
	}
	return now, false
}

// setDeadline completes r.call, which has just started to wait.
func (q *queueEstimator) setDeadline(r *Request, timeout time.Duration) {
	call := r.call
	now, busySince, inherited := call.startedAt, call.startedAt, time.Duration(0)
	for _, lockID := range getLockIDs(r, new([3]uint64)) {
		inode := &q.inodes[lockID%queueSlotCount]
		inode.mutex.Lock()
		if inode.nodeID == lockID && now-inode.endedAt < drainTime {
			busySince = min(busySince, inode.busySince)
		}
		if inode.nodeID == lockID && now-inode.endedAt < handoverTime {
			inherited = max(inherited, *inode.getDeadline(r))
		}
		inode.mutex.Unlock()
	}
	startedAt, isReported := q.getWaitStart(r, now)
	if !isReported {
		// The earlier call may have ended with its lookup, as an open with O_PATH does.
		startedAt = max(startedAt, busySince)
	}
	call.deadline, call.kernelWait = startedAt+timeout, now-startedAt
	switch {
	case inherited != 0 && now < inherited-handoverTime:
		call.deadline = inherited
	case inherited != 0 && now < inherited+drainTime:
		call.deadline, call.refusal = inherited, unix.ETIMEDOUT
	case call.deadline-now < timeout/10:
		// A commit that began this late would often end with an unknown outcome.
		call.refusal = unix.EBUSY
	default:
		call.isShortened = now-startedAt > timeout/2
	}
}

// GetLockWait estimates how long the call has waited for the lock of a directory of r, which
// has just arrived. The estimate includes the time that r spent in the kernel's queue, and if
// isReported also the delay of ReportWait.
func (r *Request) GetLockWait() (_ time.Duration, isReported bool) {
	now := clock.Now()
	startedAt, isReported := r.server.queues.getWaitStart(r, now)
	return now - startedAt, isReported
}

// ReportWait records that the lookup r has delayed its call on the way to the lock of nodeID. The
// timeout of the call's requests under that lock then counts from startedAt, a clock time.
func (r *Request) ReportWait(nodeID uint64, startedAt time.Duration) {
	thread := &r.server.queues.threads[r.Pid%queueSlotCount]
	thread.mutex.Lock()
	defer thread.mutex.Unlock()
	thread.threadRecord = threadRecord{
		threadID: r.Pid, isReported: true, nodeID: nodeID, startedAt: startedAt, repliedAt: clock.Now(),
	}
}

// HasReportedWait reports whether an earlier lookup of the same call has called ReportWait.
func (r *Request) HasReportedWait() bool {
	thread := &r.server.queues.threads[r.Pid%queueSlotCount]
	thread.mutex.Lock()
	defer thread.mutex.Unlock()
	return thread.isReported && thread.outlastsLookup(r, true, clock.Now())
}
