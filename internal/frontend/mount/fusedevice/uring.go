package fusedevice

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The constants of linux/io_uring.h and linux/futex.h that are used.
const (
	setupSubmitAll, setupSQE128, setupSingleIssuer = 1 << 7, 1 << 10, 1 << 12
	setupDeferTaskRun, setupNoSQArray              = 1 << 13, 1 << 16
	enterGetEvents                                 = 1
	submissionsOffset                              = 0x10000000
	opcodeCommand, opcodeFutexWait                 = 46, 51
	futexWake, futexSize32, futexPrivate           = 1, 2, 128
)

// submissionCount fills one page. The kernel keeps the completions that overflow.
const submissionCount = 32

// uringParameters is struct io_uring_params.
type uringParameters struct {
	_, completionCount, flags uint32
	_                         [7]uint32
	submissionOffsets         struct {
		head, tail uint32
		_          [8]uint32
	}
	completionOffsets struct {
		head, tail, _, _, _, entries uint32
		_                            [4]uint32
	}
}

// submission is a 128-byte struct io_uring_sqe that ends with a struct fuse_uring_cmd_req.
type submission struct {
	opcode uint8
	_      [3]byte
	// A futex wait has its flags in descriptor and its expected value in command.
	descriptor int32
	command, _ uint32
	address    uint64
	length, _  uint32
	tag, _     uint64
	futexMask  uint64
	commitID   uint64
	queueIndex uint16
	_          [62]byte
}

// completion is struct io_uring_cqe.
type completion struct {
	tag    uint64
	result int32
	_      uint32
}

// uring is an io_uring instance. Only the thread that created it may use it, and the
// kernel accesses the buffers of its commands only during that thread's calls of enter.
type uring struct {
	descriptor                     int
	mappings                       [][]byte
	submissions                    []submission
	completions                    []completion
	submissionHead, submissionTail *atomic.Uint32
	completionHead, completionTail *atomic.Uint32
}

func getPointer[T any](memory []byte, offset int) *T { return (*T)(unsafe.Pointer(&memory[offset])) }

func newUring() (*uring, error) {
	parameters := uringParameters{
		flags: setupSubmitAll | setupSQE128 | setupSingleIssuer | setupDeferTaskRun | setupNoSQArray,
	}
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, submissionCount,
		uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return nil, fmt.Errorf("io_uring_setup: %w", errno)
	}
	u := &uring{descriptor: int(descriptor)}
	offsets := &parameters.completionOffsets
	queuesSize := int(offsets.entries) + int(parameters.completionCount)*int(unsafe.Sizeof(completion{}))
	for index, size := range []int{queuesSize, submissionCount * int(unsafe.Sizeof(submission{}))} {
		offset := int64(index) * submissionsOffset
		mapping, err := unix.Mmap(u.descriptor, offset, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("map %d bytes of an io_uring: %w", size, err), u.close())
		}
		u.mappings = append(u.mappings, mapping)
	}
	queues := u.mappings[0]
	u.submissions = unsafe.Slice(getPointer[submission](u.mappings[1], 0), submissionCount)
	u.submissionHead = getPointer[atomic.Uint32](queues, int(parameters.submissionOffsets.head))
	u.submissionTail = getPointer[atomic.Uint32](queues, int(parameters.submissionOffsets.tail))
	u.completions = unsafe.Slice(getPointer[completion](queues, int(offsets.entries)), parameters.completionCount)
	u.completionHead = getPointer[atomic.Uint32](queues, int(offsets.head))
	u.completionTail = getPointer[atomic.Uint32](queues, int(offsets.tail))
	return u, nil
}

func (u *uring) close() (err error) {
	for _, mapping := range u.mappings {
		err = errors.Join(err, unix.Munmap(mapping))
	}
	return errors.Join(err, unix.Close(u.descriptor))
}

func (u *uring) getUnsubmittedCount() uint32 {
	return u.submissionTail.Load() - u.submissionHead.Load()
}

// addSubmission queues added for the next call of enter.
func (u *uring) addSubmission(added *submission) {
	for u.getUnsubmittedCount() == submissionCount {
		u.enter()
	}
	u.submissions[u.submissionTail.Load()%submissionCount] = *added
	u.submissionTail.Add(1)
}

// addFutexWait queues a wait that completes when word has changed and been woken.
func (u *uring) addFutexWait(word *atomic.Uint32, tag uint64) {
	u.addSubmission(&submission{
		opcode: opcodeFutexWait, descriptor: futexSize32 | futexPrivate, address: getAddress(word),
		command: word.Load(), futexMask: math.MaxUint32, tag: tag,
	})
}

// submitAll returns once the kernel has issued every queued submission.
func (u *uring) submitAll() {
	for u.getUnsubmittedCount() > 0 {
		u.enter()
	}
}

// enter submits and collects completions without waiting. It has no result, because its
// failures are transient (EINTR, EAGAIN, EBUSY) and leave the submissions queued.
func (u *uring) enter() {
	count := uintptr(u.getUnsubmittedCount())
	_, _, _ = unix.RawSyscall6(unix.SYS_IO_URING_ENTER, uintptr(u.descriptor), count, 0, enterGetEvents, 0, 0)
}

// enterAndWait is enter, and waits for a completion or a signal.
func (u *uring) enterAndWait() {
	count := uintptr(u.getUnsubmittedCount())
	_, _, _ = unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(u.descriptor), count, 1, enterGetEvents, 0, 0)
}

func (u *uring) takeCompletion() (completion, bool) {
	head := u.completionHead.Load()
	if head == u.completionTail.Load() {
		return completion{}, false
	}
	result := u.completions[head%uint32(len(u.completions))]
	u.completionHead.Store(head + 1)
	return result, true
}
