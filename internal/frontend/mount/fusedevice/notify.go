package fusedevice

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The notification codes of linux/fuse.h that are sent.
const notifyInvalidateInode, notifyStore, notifyRetrieve, notifyResend = 2, 4, 5, 7

// opNotifyReply answers a notifyRetrieve. retrievalIDFlag separates the IDs of HasPage from those of the kernel.
const opNotifyReply, retrievalIDFlag = 41, 1 << 61

// resentFlag is FUSE_UNIQUE_RESEND.
const resentFlag = 1 << 63

// Each invalidation or growth also makes the kernel ignore, for its own copy of the node's
// attributes, the replies to the requests that it has already sent.

// InvalidateAttributes has no other effect, and does not block.
func (s *Server) InvalidateAttributes(nodeID uint64) { s.InvalidatePages(nodeID, -1, 0) }

// InvalidatePages drops a range of the node's page cache, up to the end if length is
// zero. It waits for the replies to the READ requests of that range.
func (s *Server) InvalidatePages(nodeID uint64, offset, length int64) {
	sendNotification(s, notifyInvalidateInode, &fuse.NotifyInvalInodeOut{Ino: nodeID, Off: offset, Length: length}, 0)
}

// GrowSize raises the size that the kernel has cached for the node. After that it
// waits for the reply to any READ request of the last page.
func (s *Server) GrowSize(nodeID uint64, size int64) {
	// fuse_notify_store sets the size first. The byte then fails to copy, so no page
	// gets content.
	sendNotification(s, notifyStore, &fuse.NotifyStoreOut{Nodeid: nodeID, Offset: uint64(size - 1), Size: 1}, 1)
}

// HasPage reports whether the kernel has cached the node's page at offset. It returns true if ctx ends first, or if it cannot ask.
func (s *Server) HasPage(ctx context.Context, nodeID uint64, offset int64) bool {
	hasPage, errno := s.retrieve(ctx, nodeID, offset)
	return hasPage || errno != 0
}

// retrieve makes the kernel queue a request, and waits for that or for the end of ctx.
func (s *Server) retrieve(ctx context.Context, nodeID uint64, offset int64) (hasPage bool, errno unix.Errno) {
	// An odd ID would mean an interrupt.
	id, answer := retrievalIDFlag|rand.Uint64N(retrievalIDFlag)&^1, make(chan bool, 1)
	s.retrievals.Store(id, answer)
	defer s.retrievals.Delete(id)
	retrieval := fuse.NotifyRetrieveOut{NotifyUnique: id, Nodeid: nodeID, Offset: uint64(offset), Size: 1}
	errno = unix.ENOTCONN
	s.CallKernel(func() { errno = writeNotification(s.device, notifyRetrieve, &retrieval, 0) })
	if errno != 0 {
		return false, errno
	}
	select {
	case hasPage := <-answer:
		return hasPage, 0
	case <-ctx.Done():
		return true, 0
	}
}

// handleRetrieval reports whether r is the kernel's answer to a FUSE_NOTIFY_RETRIEVE, and passes it to HasPage.
func handleRetrieval(r *Request) bool {
	if r.Opcode != opNotifyReply {
		return false
	}
	answer, isAwaited := r.server.retrievals.LoadAndDelete(r.Unique)
	if isAwaited {
		answer.(chan bool) <- GetInput[fuse.NotifyRetrieveIn](r).Size > 0
	}
	return true
}

// IsResent reports whether a server that has died had read the request.
func (r *Request) IsResent() bool { return r.Unique&resentFlag != 0 }

// ResendRequests passes the requests that a dead server has read to the connection's next one, which fails all
// but RELEASE and READ. The dead server's device must still be open. It needs Linux 6.9.
func ResendRequests(device *os.File) error {
	errno := writeNotification(int(device.Fd()), notifyResend, new(struct{}), 0)
	if errno != 0 {
		return fmt.Errorf("send FUSE_NOTIFY_RESEND: %w", errno)
	}
	return nil
}

// CallKernel runs call, which may wait for one of the server's own replies, and delays a
// stop until it has returned. After Stop it does nothing.
func (s *Server) CallKernel(call func()) {
	s.beginKernelCall()
	defer s.kernelCallCount.Add(-1)
	if !s.isStopping.Load() {
		call()
	}
}

// sendNotification has no result, because it fails only if the kernel has forgotten the
// node or the connection.
func sendNotification[T any](s *Server, code int32, body *T, nullLength int) {
	s.CallKernel(func() { _ = writeNotification(s.device, code, body, nullLength) })
}

// writeNotification follows body with nullLength bytes from the null address.
func writeNotification[T any](device int, code int32, body *T, nullLength int) unix.Errno {
	bodySize := int(unsafe.Sizeof(*body))
	header := fuse.OutHeader{Length: uint32(outputHeaderSize + bodySize + nullLength), Status: code}
	vectors := [3]unix.Iovec{{Base: (*byte)(unsafe.Pointer(&header))}, {Base: (*byte)(unsafe.Pointer(body))}}
	vectors[0].SetLen(outputHeaderSize)
	vectors[1].SetLen(bodySize)
	vectors[2].SetLen(nullLength)
	_, _, errno := unix.Syscall(unix.SYS_WRITEV, uintptr(device), uintptr(unsafe.Pointer(&vectors)), uintptr(len(vectors)))
	return errno
}
