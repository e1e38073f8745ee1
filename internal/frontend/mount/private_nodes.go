package mount

import (
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
)

// The descriptors of one node share its pages and its cached size, and the mount does not
// see one use the pages of another. So for privateNodeTime after a transfer, or a page
// fault on a shared node, each open in that directory gets a node that no other descriptor has.
const privateNodeTime = 10 * time.Minute

func (t *nodeTable) requirePrivateNodes(n *node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n.parent != nil {
		n.parent.directory.transferredAt.Store(int64(clock.Now()))
	}
}

// nodeUse says with whom the call that a lookup belongs to may share a node.
type nodeUse int

const (
	sharedUse nodeUse = iota
	privateOpen
	// besidePrivateOpens is any other call, such as stat, which may change the cached size.
	besidePrivateOpens
	// separateRewrite is an open with O_TRUNC, whose node no other lookup may return.
	separateRewrite
)

// getNodeUse takes the lookup r. An open with O_TRUNC also keeps away from mappings,
// which the kernel would truncate.
func (t *nodeTable) getNodeUse(r *request, at *location, found *entry) nodeUse {
	transferredAt := time.Duration(at.parent.directory.transferredAt.Load())
	hasTransfers := transferredAt != 0 && clock.Now()-transferredAt < privateNodeTime
	if found.getMode()&unix.S_IFMT != unix.S_IFREG {
		return sharedUse
	}
	if !hasTransfers {
		if use := t.getUseBesideRewrites(r, found); use != sharedUse || !t.mayBeMapped(at) {
			return use
		}
	}
	call, err := getCall(r)
	flags, isOpen := call.GetOpenFlags()
	at.mayAttachMount = hasTransfers && (call.IsMount() || flags&unix.O_PATH != 0)
	switch {
	case hasTransfers && (isOpen || err != nil) || flags&unix.O_TRUNC != 0:
		return privateOpen
	case hasTransfers:
		return besidePrivateOpens
	}
	return sharedUse
}

// mayBeMapped includes a mapping that has had no page fault yet.
func (t *nodeTable) mayBeMapped(at *location) bool {
	if !at.parent.directory.hasMappings.Load() {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := at.parent.children[at.name]
	return n != nil && len(n.openFiles) > 0
}

// nodeUsers describes a node's lookups other than of sharedUse. nodeTable.mutex guards it.
type nodeUsers struct {
	// openedAt is zero until the first privateOpen.
	openedAt       time.Duration
	openerThreadID uint32
	hasOtherCalls  bool
}

// isAvailableFor requires nodeTable.mutex.
func (n *node) isAvailableFor(use nodeUse, threadID uint32) bool {
	if use == separateRewrite || n.isSeparateRewrite {
		return false
	} else if use == sharedUse {
		return true
	}
	users := &n.getPages().users
	hasOtherOpener := users.openedAt != 0 && users.openerThreadID != threadID
	if use == privateOpen {
		return len(n.openFiles) == 0 && !hasOtherOpener && !users.hasOtherCalls
	}
	return !hasOtherOpener || clock.Now()-users.openedAt > maxPassIdleTime
}

// recordUse requires nodeTable.mutex.
func (n *node) recordUse(use nodeUse, threadID uint32) {
	switch use {
	case privateOpen:
		n.getPages().users = nodeUsers{openedAt: clock.Now(), openerThreadID: threadID}
	case besidePrivateOpens:
		n.getPages().users.hasOtherCalls = true
	case separateRewrite:
		n.isSeparateRewrite = true
	case sharedUse:
	}
}
