package cachelease

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

func TestH13PendingKeyIsNotLeased(t *testing.T) { requireNoLeaseOnPendingKey(t) }

func requireNoLeaseOnPendingKey(t *testing.T) {
	t.Helper()
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	h.receiveWrite("key", 5)
	node.startLookup("key")()
	node.requireFresh("key", false)
	if validity := h.requestValidity("key"); validity != 0 {
		t.Fatalf("pending key has validity %v, expected 0", validity)
	}
}

func TestH14RecordWithoutLeaseIsNotFresh(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	node.bindKey("key")
	h.commitWrite("key", 5)
	node.requireFresh("key", false)
}

func TestH15WriteDuringGrantFindsTheLease(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	h.afterCheck = func() { h.receiveWrite("key", 5) }
	node.startLookup("key")()
	h.requireHeld(5, true)
	h.afterCheck = func() { h.receiveWrite("other", 4) }
	h.requestValidity("other")
	h.requireHeld(4, true)
}

func TestH15ReplyOvertakenByInvalidationIsNotBound(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	deliverLookup := node.startLookup("key")
	h.commitWrite("key", 5)
	node.startRenewal()()
	deliverLookup()
	node.requireFresh("key", false)
}

func TestH15OvertakenReplyIsBoundOnlyIfItsKeyIsCertainlyUnchanged(t *testing.T) {
	for _, testCase := range []struct {
		otherWriteCount       int
		isWritten, isExpected bool
	}{
		{recentInvalidationCount, false, true},
		{recentInvalidationCount - 1, true, false},
		{recentInvalidationCount, true, false},
	} {
		h := newHarness(t, newTestConfig())
		h.directory.SetRosterExpiry(h.now + time.Hour)
		node := h.newNode(2)
		node.bindKey("other")
		deliverLookup := node.startLookup("key")
		if testCase.isWritten {
			h.commitWrite("key", 5)
		}
		for index := range testCase.otherWriteCount {
			h.commitWrite("other", object.Timestamp(6+index))
			node.bindKey("other")
		}
		deliverLookup()
		node.requireFresh("key", testCase.isExpected)
	}
}

func TestH16LostInvalidationIsRepeated(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	node.bindKey("key")
	node.bindKey("other")
	h.commitWrite("key", 5)
	node.startRenewal()
	node.startRenewal()()
	node.requireFresh("key", false)
	node.requireFresh("other", true)
}

func TestH17SentRenewalDoesNotReleaseReceipt(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	node.bindKey("key")
	h.receiveWrite("key", 5)
	deliver := node.startRenewal()
	h.requireHeld(5, true)
	h.requireHeld(4, false)
	deliver()
	h.requireHeld(5, true)
	node.startRenewal()
	h.requireHeld(5, false)
	if h.releaseCount != 1 {
		t.Fatalf("ReleaseReceipts was called %d times, expected once", h.releaseCount)
	}
}

func TestH17ForgottenHolderStillHoldsReceipt(t *testing.T) {
	for name, forget := range map[string]func(h *harness, node *testNode){
		"evicted entry": func(h *harness, _ *testNode) {
			for index := 0; len(h.directory.GetHolders("key")) > 0; index++ {
				h.newNode(3).startLookup(fmt.Sprint(index))
			}
		},
		"full queue": func(h *harness, node *testNode) {
			for index := 0; len(h.directory.GetHolders("key")) > 0; index++ {
				key := fmt.Sprint(strings.Repeat("k", 4000), index)
				node.startLookup(key)
				h.receiveWrite(key, 100)
			}
		},
		"later write that arrived first": func(h *harness, _ *testNode) { h.receiveWrite("key", 100) },
		"layout change": func(h *harness, _ *testNode) {
			h.directory.Invalidate(h.now, 3, []Change{{"key", ChangeLayout}})
			h.requireHeld(3, false)
		},
		"reset": func(h *harness, _ *testNode) { h.directory.Reset(h.now) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, newTestConfig())
			node := h.newNode(2)
			node.bindKey("key")
			forget(h, node)
			h.commitWrite("key", 5)
			node.requireFresh("key", false)
			node.startRenewal()()
			node.requireFresh("key", false)
		})
	}
}

func TestH17AcknowledgementWaitsForPassedOnValidity(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	node.bindKey("key")
	validity := node.holder.Get(h.now, "key", object.DefaultValidity).Validity
	if validity <= 0 {
		t.Fatalf("hit has validity %v, expected a positive one", validity)
	}
	h.receiveWrite("key", 5)
	node.startRenewal()()
	h.now += validity
	node.startRenewal()()
	h.requireHeld(5, true)
	h.now += object.DefaultValidity - validity
	node.startRenewal()
	h.requireHeld(5, false)
}

func TestH17WriteWaitsForValidity(t *testing.T) {
	for _, key := range []string{"key", "absent"} {
		h := newHarness(t, newTestConfig())
		validity := h.requestValidity(key)
		// The client's clock may be 1% slow and the directory's 1% fast.
		if wait := h.commitWrite(key, 5); validity == 0 || wait*99 < validity*101-101 || wait > object.DefaultValidity {
			t.Errorf("write of %q waited %v for a validity of %v", key, wait, validity)
		}
	}
}

func TestH18NewEpochDropsBindings(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	node.bindKey("key")
	h.now += 2 * testLease
	h.startDirectory(newTestConfig(), 2<<20)
	h.commitWrite("key", 5)
	node.bindKey("other")
	node.requireFresh("key", false)
}

func TestH18LateReplyDoesNotRestoreEpoch(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	deliverLookup := node.startLookup("key")
	h.receiveWrite("key", 5)
	node.startRenewal()()
	node.startRenewal()()
	h.finishWrite("key", 5)
	h.directory.Reset(h.now)
	node.startRenewal()()
	deliverLookup()
	node.requireFresh("key", false)
}

// A renewal from before the reset acknowledges as many invalidations as the new session has queued.
func TestH18OldEpochAcknowledgesNothing(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	node.bindKey("other")
	h.commitWrite("other", 3)
	node.startRenewal()()
	delayed := node.holder.NewCall(h.now, grantorNode)
	h.directory.Reset(h.now)
	h.now += 2 * object.MaxValidity
	node.bindKey("key")
	h.receiveWrite("key", 5)
	h.directory.Renew(h.now, node.id, &delayed.Renewal)
	h.finishWrite("key", 5)
	node.requireFresh("key", false)
}

// The write's invalidations are sent before the lookup, which still finds the old record.
func TestH19LookupAfterInvalidationGetsNoLease(t *testing.T) { requireNoLeaseOnPendingKey(t) }

func TestLeasesEndWithinRosterLease(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	h.directory.SetRosterExpiry(h.now + time.Millisecond)
	node.bindKey("key")
	if validity := h.requestValidity("key"); validity >= time.Millisecond {
		t.Errorf("validity is %v, expected less than the roster lease's 1ms", validity)
	}
	h.now += time.Millisecond
	node.requireFresh("key", false)
	node.startRenewal()()
	node.requireFresh("key", false)
}

func TestLeaseCountsFromBeforeTheRequest(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	deliver := node.startLookup("key")
	h.commitWrite("key", 5)
	deliver()
	node.requireFresh("key", false)
}
