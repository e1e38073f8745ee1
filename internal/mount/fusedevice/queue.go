package fusedevice

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// handoverTime bounds the time from the end of one request to the arrival of
	// the next one that waited for the same inode lock.
	handoverTime = 100 * time.Millisecond
	// drainTime is how long after a timeout the requests behind it fail at once.
	drainTime = time.Second
	// queueSlotCount bounds both tables. A collision costs one estimate.
	queueSlotCount = 4096
)

// queueEstimator applies the timeout to calls that wait in the kernel. The
// kernel holds an inode's lock across most requests that change it or look up an
// uncached name, so n calls would otherwise take n timeouts. It does not report
// the wait, which is therefore inferred from the order of requests.
type queueEstimator struct {
	threads [queueSlotCount]threadRecord
	inodes  [queueSlotCount]inodeRecord
}

// threadRecord says that the thread's latest request was a lookup that returned
// nodeID at repliedAt. Its next request on that node belongs to the same call.
type threadRecord struct {
	mutex     sync.Mutex
	threadID  uint32
	nodeID    uint64
	repliedAt time.Duration
}

// inodeRecord describes the blocked requests of one inode.
type inodeRecord struct {
	mutex   sync.Mutex
	nodeID  uint64
	endedAt time.Duration
	// The deadlines are those of a request that was aborted, or zero after an
	// answer. Lookups may succeed while changes time out.
	lookupDeadline, changeDeadline time.Duration
}

func (i *inodeRecord) getDeadline(r *Request) *time.Duration {
	if r.Opcode == OpLookup {
		return &i.lookupDeadline
	}
	return &i.changeDeadline
}

// getLockID returns the node whose lock the kernel may hold during r, or false.
// Renames between directories all take one lock, which has the ID zero.
func getLockID(r *Request) (uint64, bool) {
	switch r.Opcode {
	case OpRename, OpRename2:
		if GetInput[RenameInput](r).NewDirectory != r.NodeId {
			return 0, true
		}
		return r.NodeId, true
	case OpLookup, OpMknod, OpMkdir, OpSymlink, OpCreate, OpUnlink, OpRmdir, OpSetAttr, OpSetXattr, OpRemoveXattr, OpWrite, OpFsync:
		return r.NodeId, true
	}
	return 0, false
}

// recordReply must be called before the reply is sent.
func (q *queueEstimator) recordReply(r *Request, errno unix.Errno, now time.Duration) {
	thread := &q.threads[r.Pid%queueSlotCount]
	thread.mutex.Lock()
	thread.threadID, thread.nodeID, thread.repliedAt = r.Pid, 0, now
	if r.Opcode == OpLookup && errno == 0 {
		thread.nodeID = getOutput[fuse.EntryOut](r).NodeId
	}
	thread.mutex.Unlock()
	lockID, isLocked := getLockID(r)
	if !isLocked || r.call == nil {
		return
	}
	inode := &q.inodes[lockID%queueSlotCount]
	inode.mutex.Lock()
	defer inode.mutex.Unlock()
	if inode.nodeID != lockID {
		inode.nodeID, inode.lookupDeadline, inode.changeDeadline = lockID, 0, 0
	}
	inode.endedAt = now
	switch {
	case errno == 0 || errno == unix.ENOENT:
		*inode.getDeadline(r) = 0
	case r.GetAbortCause() != nil && r.call.refusal == 0 || r.call.hasUsedTimeout(now):
		*inode.getDeadline(r) = r.call.deadline
	}
}

// getDeadline returns the deadline of a request that starts to wait at now, and
// the errno that ends it at once if its call has already waited for timeout.
func (q *queueEstimator) getDeadline(r *Request, now, timeout time.Duration) (time.Duration, unix.Errno) {
	lockID, isLocked := getLockID(r)
	if !isLocked {
		return now + timeout, 0
	}
	inode := &q.inodes[lockID%queueSlotCount]
	inode.mutex.Lock()
	isQueued, inherited := inode.nodeID == lockID && now-inode.endedAt < handoverTime, *inode.getDeadline(r)
	inode.mutex.Unlock()
	switch {
	case !isQueued:
		return now + timeout, 0
	case inherited != 0 && now < inherited-handoverTime:
		return inherited, 0
	case inherited != 0 && now < inherited+drainTime:
		return inherited, unix.ETIMEDOUT
	}
	thread := &q.threads[r.Pid%queueSlotCount]
	thread.mutex.Lock()
	defer thread.mutex.Unlock()
	// Every thread outside the server's PID namespace has the ID zero.
	if r.Pid != 0 && thread.threadID == r.Pid && thread.nodeID == r.NodeId && now-thread.repliedAt > timeout {
		return now + timeout, unix.EBUSY
	}
	return now + timeout, 0
}
