package fusedevice

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// notifyPrune is FUSE_NOTIFY_PRUNE.
const notifyPrune = 9

// PruneNodes makes the kernel drop the unused entries of nodeIDs, and forget the nodes that then have
// no reference. It has no effect before Linux 6.18.
func (s *Server) PruneNodes(nodeIDs []uint64) {
	message := struct {
		fuse.OutHeader
		fuse.NotifyPruneOut
	}{fuse.OutHeader{Status: notifyPrune}, fuse.NotifyPruneOut{Count: uint32(len(nodeIDs))}}
	head := unsafe.Slice((*byte)(unsafe.Pointer(&message)), unsafe.Sizeof(message))
	payload := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(nodeIDs))), len(nodeIDs)*int(unsafe.Sizeof(nodeIDs[0])))
	message.Length = uint32(len(head) + len(payload))
	s.CallKernel(func() { _, _ = unix.Writev(s.device, [][]byte{head, payload}) })
}
