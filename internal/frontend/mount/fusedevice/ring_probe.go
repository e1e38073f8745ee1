package fusedevice

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
)

// A request that finds no available entry joins its queue's backlog. The kernel takes
// requests from there only when an entry commits a reply, not when one is registered. So a
// server gives each new entry a request of its own to commit: a probe. It is the kernel's
// answer to a FUSE_NOTIFY_RETRIEVE of an empty file that exists for this purpose.
const (
	probeNodeID = math.MaxUint64
	// probeIDFlag separates the IDs of probes from those that the kernel assigns.
	probeIDFlag = 1 << 62
)

// probeName is longer than the name of any real file.
var probeName = strings.Repeat("p", unix.NAME_MAX) + ".io_uring-probe"

// watchProbeFile keeps the file's inode in the kernel until watcher is closed. Unlike a
// descriptor, a watch does not keep the mount busy. It waits for a server.
func watchProbeFile(watcher *os.File, directory string) {
	raw, _ := watcher.SyscallConn()
	for isPending := true; isPending; {
		isPending = false
		_ = raw.Control(func(descriptor uintptr) {
			_, err := unix.InotifyAddWatch(int(descriptor), filepath.Join(directory, probeName), unix.IN_DELETE_SELF)
			isPending = errors.Is(err, unix.ECONNABORTED) || errors.Is(err, unix.ECANCELED)
		})
	}
}

// handleProbe reports whether r is a probe or the lookup of their file, and prepares its reply.
func handleProbe(r *Request) bool {
	if r.Opcode != OpLookup || r.NodeId != fuse.FUSE_ROOT_ID {
		return handleRetrieval(r)
	}
	name := GetPayload[fuse.InHeader](r)
	if string(name[:len(name)-1]) != probeName {
		return false
	}
	*AddOutput[fuse.EntryOut](r) = fuse.EntryOut{NodeId: probeNodeID, Attr: fuse.Attr{Mode: unix.S_IFREG, Nlink: 1}}
	return true
}

// sendProbes returns the number of probes that it could not send, which
// happens before the lookup of their file.
func (q *ringQueue) sendProbes(count int) int {
	// A CPU that goes offline resets the affinity of its threads.
	q.pinThread()
	for ; count > 0; count-- {
		// The clock keeps the IDs of successive servers apart. An odd ID would mean an interrupt.
		q.lastProbeID = max(q.lastProbeID+2, probeIDFlag|uint64(clock.Now())<<1)
		retrieval := fuse.NotifyRetrieveOut{NotifyUnique: q.lastProbeID, Nodeid: probeNodeID}
		if writeNotification(q.server.device, notifyRetrieve, &retrieval, 0) != 0 {
			break
		}
	}
	return count
}
