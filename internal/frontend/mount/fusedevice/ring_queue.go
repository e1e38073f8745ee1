package fusedevice

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// A request occupies its entry until the reply, so a queue adds entryBatchSize entries
	// whenever it runs out. The kernel cannot remove one. Beyond guaranteedQueueEntries,
	// all queues share maxExtraEntries.
	entryBatchSize, guaranteedQueueEntries, maxExtraEntries = 16, 256, 4 * MaxBlockedRequests
	// An entry keeps the pages of a large message for trimDelay, unless all entries
	// together have more than maxPayloadMemory.
	trimDelay, maxPayloadMemory = 10 * time.Second, 128 << 20
	// Freeing pages interrupts the other CPUs, so a queue trims one entry per trimInterval.
	trimInterval    = 50 * time.Millisecond
	probeRetryDelay = 100 * time.Millisecond
	timeSlice       = 300 * time.Microsecond
	queueNiceness   = -20
	// These are enum fuse_uring_cmd.
	commandRegister, commandCommitAndFetch = 1, 2
	// wakeTag marks the completions of futex waits. Any other tag is the index of an entry.
	wakeTag = maxQueueEntries
)

// ringEntry carries one request at a time. From the start of the handler to the reply
// it belongs to that request, and otherwise to its queue's thread.
type ringEntry struct {
	*ringBuffer
	queue *ringQueue
	index int
	// isLast says that the queue has no other entry left, so the request must not wait.
	isLast bool
	// afterReply and nextReply are set while the entry is in ringQueue.replies.
	afterReply func()
	nextReply  *ringEntry

	// These always belong to the queue's thread. payloadMemory excludes the first page.
	isBusy        bool
	payloadMemory int
}

// ringQueue serves the requests of one CPU over io_uring, on a thread that is pinned to it.
type ringQueue struct {
	server   *Server
	cpuIndex int
	buffers  *queueBuffers

	// replies is a stack of the entries whose replies other threads have written.
	replies                          atomic.Pointer[ringEntry]
	isWaiting, isTrimDue, isProbeDue atomic.Bool
	wakeCount, unchangedWord         atomic.Uint32
	requestCount                     atomic.Uint64

	// The rest belongs to the queue's thread.
	uring   *uring
	entries []*ringEntry
	// inherited has the requests that the previous server received but did not begin.
	inherited                   []*ringEntry
	busyCount, unsentProbeCount int
	lastProbeID                 uint64
	isTrimScheduled, hasEnded   bool
	// trimIndex is the first entry that the current pass has not trimmed.
	trimIndex int
}

// run never unlocks its thread, which therefore exits along with its affinity.
func (q *ringQueue) run() {
	runtime.LockOSThread()
	q.pinThread()
	raisePriority()
	var err error
	q.uring, err = newUring()
	if err != nil {
		q.server.stopWithError(err)
		return
	}
	// A pending futex wait makes the kernel withdraw the available entries as soon as the thread
	// is killed. Otherwise it would fail the requests for them until the process has freed its memory.
	q.uring.addFutexWait(&q.unchangedWord, wakeTag)
	q.uring.addFutexWait(&q.wakeCount, wakeTag)
	q.adoptEntries()
	if len(q.entries) == 0 {
		q.addEntries()
	}
	for !q.hasEnded {
		q.runRunner()
	}
	q.occupyEntries()
	_ = q.uring.close()
}

// raisePriority is for a pinned thread, which cannot move away from a busy CPU, even while it holds
// a lock. Without CAP_SYS_NICE it only gets an earlier deadline. See journal/mount-io-uring.md.
func raisePriority() {
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), queueNiceness)
	attributes, err := unix.SchedGetAttr(0, 0)
	if err == nil {
		attributes.Runtime = uint64(timeSlice)
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}

// pinThread fails for a CPU that is offline, and so sends no requests.
func (q *ringQueue) pinThread() {
	var cpus unix.CPUSet
	cpus.Set(q.cpuIndex)
	_ = unix.SchedSetaffinity(0, &cpus)
}

// wakeThread follows any change that waitForEvent checks for.
func (q *ringQueue) wakeThread() {
	if q.isWaiting.Swap(false) {
		q.wakeCount.Add(1)
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&q.wakeCount)), futexWake|futexPrivate, 1)
	}
}

func (q *ringQueue) setFlagAfter(delay time.Duration, flag *atomic.Bool) {
	time.AfterFunc(delay, func() {
		flag.Store(true)
		q.wakeThread()
	})
}

func (q *ringQueue) appendEntry() *ringEntry {
	entry := &ringEntry{ringBuffer: &q.buffers[len(q.entries)], queue: q, index: len(q.entries)}
	q.entries = append(q.entries, entry)
	return entry
}

func (q *ringQueue) addCommand(command uint32, entry *ringEntry) {
	q.uring.addSubmission(&submission{
		opcode: opcodeCommand, descriptor: int32(q.server.device), command: command,
		address: entry.prepareVectors(), length: uint32(len(entry.vectors)),
		tag: uint64(entry.index), commitID: entry.commitID, queueIndex: uint16(q.cpuIndex),
	})
}

func (q *ringQueue) registerEntry(entry *ringEntry) {
	q.addCommand(commandRegister, entry)
	q.unsentProbeCount++
	q.isProbeDue.Store(true)
}

// addEntries returns false at the limit.
func (q *ringQueue) addEntries() bool {
	if len(q.entries)+entryBatchSize > maxQueueEntries {
		return false
	}
	if len(q.entries) >= guaranteedQueueEntries && q.server.extraEntryCount.Add(entryBatchSize) > maxExtraEntries {
		return false
	}
	for range entryBatchSize {
		q.registerEntry(q.appendEntry())
	}
	return true
}

// adoptEntries continues the entries of a previous server. It fails the requests that
// this server had begun, as the kernel does for a closed device. If such a request has
// had its reply, the commit fails with ENOENT.
func (q *ringQueue) adoptEntries() {
	for len(q.entries) < maxQueueEntries && q.buffers[len(q.entries)].wasRegistered() {
		entry := q.appendEntry()
		switch {
		case entry.hasNewRequest():
			q.inherited = append(q.inherited, entry)
		case entry.commitID == 0:
			q.registerEntry(entry)
		default:
			entry.freePages()
			*getPointer[fuse.OutHeader](entry.header[:], 0) = newOutputHeader(entry.commitID, 0, unix.ECONNABORTED)
			q.addCommand(commandCommitAndFetch, entry)
		}
	}
	q.server.extraEntryCount.Add(int64(max(len(q.entries)-guaranteedQueueEntries, 0)))
}

// occupyEntries fills the available entries with probes, so that new requests wait for the
// next server. The kernel would fail those that it assigned to an entry of a closed io_uring.
func (q *ringQueue) occupyEntries() {
	q.uring.submitAll()
	q.sendProbes(len(q.entries))
	for hasMore := true; hasMore; {
		q.uring.enter()
		_, hasMore = q.uring.takeCompletion()
	}
}

// receiveRequest returns false once the server has stopped and every request has its reply.
func (q *ringQueue) receiveRequest(request *Request) bool {
	for {
		q.commitReplies()
		if q.server.hasStopped() && q.busyCount == 0 {
			q.hasEnded = true
			return false
		}
		entry := q.takeEntry()
		if entry == nil {
			q.waitForEvent()
			continue
		}
		if q.server.hasStopped() {
			// The request is left to the next server.
			continue
		}
		q.startRequest(entry, request)
		if !handleProbe(request) {
			q.requestCount.Add(1)
			return true
		}
		request.sendReply(0)
	}
}

// takeEntry returns an entry that has a new request, or nil.
func (q *ringQueue) takeEntry() *ringEntry {
	if len(q.inherited) > 0 {
		entry := q.inherited[0]
		q.inherited = q.inherited[1:]
		return entry
	}
	for {
		next, isFound := q.uring.takeCompletion()
		switch errno := unix.Errno(-next.result); {
		case !isFound:
			return nil
		case next.tag == wakeTag:
			q.uring.addFutexWait(&q.wakeCount, wakeTag)
		case errno == 0:
			return q.entries[next.tag]
		case errno == unix.ENOENT:
			q.registerEntry(q.entries[next.tag])
		case errno != unix.ENOTCONN && errno != unix.ECONNABORTED:
			q.server.stopWithError(fmt.Errorf("io_uring command of CPU %d: %w", q.cpuIndex, errno))
		}
	}
}

func (q *ringQueue) startRequest(entry *ringEntry, request *Request) {
	entry.startedID, entry.isBusy = entry.commitID, true
	q.busyCount++
	entry.isLast = q.busyCount == len(q.entries) && !q.addEntries()
	q.recordPayload(entry)
	request.entry = entry
	request.setMessage(entry.assembleMessage())
}

func (q *ringQueue) waitForEvent() {
	if q.isProbeDue.Swap(false) {
		q.uring.submitAll()
		q.unsentProbeCount = q.sendProbes(q.unsentProbeCount)
		if q.unsentProbeCount > 0 {
			q.setFlagAfter(probeRetryDelay, &q.isProbeDue)
		}
	}
	if q.isTrimDue.Swap(false) {
		q.trimNextEntry()
	}
	q.isWaiting.Store(true)
	hasWork := q.replies.Load() != nil || q.isProbeDue.Load() || q.isTrimDue.Load()
	if !hasWork && (q.busyCount > 0 || !q.server.hasStopped()) {
		q.uring.enterAndWait()
	}
	q.isWaiting.Store(false)
}

// postReply passes a reply to the queue's thread, which alone can commit it.
func (q *ringQueue) postReply(entry *ringEntry) {
	for isPosted := false; !isPosted; {
		entry.nextReply = q.replies.Load()
		isPosted = q.replies.CompareAndSwap(entry.nextReply, entry)
	}
	q.wakeThread()
}

func (q *ringQueue) commitReplies() {
	for entry := q.replies.Swap(nil); entry != nil; entry = entry.nextReply {
		q.commitReply(entry)
	}
}

func (q *ringQueue) commitReply(entry *ringEntry) {
	entry.isBusy = false
	q.busyCount--
	if entry.hasNewRequest() {
		// The request is left to the next server.
		return
	}
	q.recordPayload(entry)
	q.addCommand(commandCommitAndFetch, entry)
	if entry.afterReply != nil {
		q.uring.submitAll()
		entry.afterReply()
		entry.afterReply = nil
	}
	if entry.hasPayloadMemory() && q.server.payloadMemory.Load() > maxPayloadMemory {
		q.trimEntry(entry)
	}
}

func (q *ringQueue) recordPayload(entry *ringEntry) {
	growth := entry.getUsedSize() - os.Getpagesize() - entry.payloadMemory
	if growth > 0 {
		entry.payloadMemory += growth
		q.server.payloadMemory.Add(int64(growth))
		q.scheduleTrim()
	}
}

func (q *ringQueue) scheduleTrim() {
	if !q.isTrimScheduled {
		q.isTrimScheduled = true
		q.setFlagAfter(trimDelay, &q.isTrimDue)
	}
}

func (e *ringEntry) hasPayloadMemory() bool { return e.payloadMemory > 0 }

func (q *ringQueue) trimNextEntry() {
	offset := slices.IndexFunc(q.entries[q.trimIndex:], (*ringEntry).hasPayloadMemory)
	if offset >= 0 {
		q.trimEntry(q.entries[q.trimIndex+offset])
		q.trimIndex += offset + 1
		q.setFlagAfter(trimInterval, &q.isTrimDue)
		return
	}
	q.trimIndex, q.isTrimScheduled = 0, false
	if slices.ContainsFunc(q.entries, (*ringEntry).hasPayloadMemory) {
		q.scheduleTrim()
	}
}

func (q *ringQueue) trimEntry(entry *ringEntry) {
	q.uring.submitAll()
	if entry.isBusy || entry.hasNewRequest() {
		return
	}
	entry.freePages()
	q.server.payloadMemory.Add(-int64(entry.payloadMemory))
	entry.payloadMemory = 0
}
