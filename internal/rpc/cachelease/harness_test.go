package cachelease

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	testLease   = 10 * time.Millisecond
	grantorNode = 1
)

// harness is a metadata process with a model of its executor.
type harness struct {
	*testing.T
	now       time.Duration
	directory *Directory
	records   map[string]*object.Record
	pending   map[string]bool
	// afterCheck, if not nil, runs once just after IsSettled has computed its result.
	afterCheck   func()
	releaseCount int
}

func newTestConfig() Config {
	return Config{LeaseDuration: testLease, Validity: object.MaxValidity, MaxSize: 1 << 20, SlotCount: 1 << 12}
}

func newHarness(t *testing.T, config Config) *harness {
	h := &harness{T: t, now: time.Second, records: make(map[string]*object.Record), pending: make(map[string]bool)}
	h.startDirectory(config, 1<<20)
	h.applyWrite("key", 1)
	h.applyWrite("other", 1)
	return h
}

func (h *harness) startDirectory(config Config, incarnation uint64) {
	h.directory = NewDirectory(config, h, incarnation)
	h.directory.SetRosterExpiry(time.Hour)
}

func (h *harness) IsSettled(key string, record *object.Record) bool {
	isSettled := !h.pending[key] && h.records[key] == record
	if action := h.afterCheck; action != nil {
		h.afterCheck = nil
		action()
	}
	return isSettled
}

func (h *harness) ReleaseReceipts() { h.releaseCount++ }

func (h *harness) receiveWrite(key string, timestamp object.Timestamp) {
	h.pending[key] = true
	h.directory.Invalidate(h.now, timestamp, []Change{{Key: key}})
}

func (h *harness) applyWrite(key string, timestamp object.Timestamp) {
	h.records[key], h.pending[key] = &object.Record{Info: object.Info{Version: timestamp}, Revision: timestamp}, false
}

func (h *harness) isHeld(timestamp object.Timestamp) bool {
	limit, _ := h.directory.GetReceiptLimit(h.now, timestamp)
	return limit < timestamp
}

func (h *harness) requireHeld(timestamp object.Timestamp, expected bool) {
	h.Helper()
	if actual := h.isHeld(timestamp); actual != expected {
		h.Fatalf("at %v the receipt of %d is held = %t, expected %t", h.now, timestamp, actual, expected)
	}
}

// finishWrite waits until the receipt may be reported, applies the write and returns the wait.
func (h *harness) finishWrite(key string, timestamp object.Timestamp) time.Duration {
	start := h.now
	for h.isHeld(timestamp) {
		_, h.now = h.directory.GetReceiptLimit(h.now, timestamp)
	}
	h.applyWrite(key, timestamp)
	return h.now - start
}

func (h *harness) commitWrite(key string, timestamp object.Timestamp) time.Duration {
	h.receiveWrite(key, timestamp)
	return h.finishWrite(key, timestamp)
}

// testNode is a holder. Its start methods run the directory's side of a call and
// return the delivery of the reply.
type testNode struct {
	*harness
	id     cluster.NodeID
	holder *Holder[*object.Record]
}

func (h *harness) newNode(id cluster.NodeID) *testNode {
	return &testNode{h, id, NewHolder(uint64(id), NewTable(1<<30, (*object.Record).GetMemorySize))}
}

func (n *testNode) startLookup(key string) (deliver func()) {
	call, cached, record := n.holder.NewCall(n.now, grantorNode), n.holder.Get(n.now, key, 0).Record, n.records[key]
	reply := n.directory.Grant(n.now, n.now, n.id, key, record, &call.Request)
	return func() { n.holder.AcceptLookup(&call, &reply, key, cached, record) }
}

func (n *testNode) startRenewal() (deliver func()) {
	call := n.holder.NewCall(n.now, grantorNode)
	grant := n.directory.Renew(n.now, n.id, &call.Renewal)
	return func() { n.holder.AcceptGrant(&call, &grant) }
}

func (n *testNode) bindKey(key string) {
	n.Helper()
	n.startLookup(key)()
	n.requireFresh(key, true)
}

func (n *testNode) requireFresh(key string, expected bool) {
	n.Helper()
	if hit := n.holder.Get(n.now, key, 0); hit.IsFresh != expected {
		n.Fatalf("at %v node %d answers %q from memory = %t (version %d, current %d), expected %t",
			n.now, n.id, key, hit.IsFresh, hit.Record.GetVersion(), n.records[key].GetVersion(), expected)
	}
}

func (h *harness) requestValidity(key string) time.Duration {
	return h.directory.Grant(h.now, h.now, 0, key, h.records[key], &Request{RequestedValidity: object.DefaultValidity}).Validity
}
