package binding

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/object"
)

func TestWriteWaitsForTheRequestedValidity(t *testing.T) {
	for requested, expected := range map[time.Duration]time.Duration{
		-time.Second: 0, time.Millisecond: time.Millisecond, 12 * time.Millisecond: 12 * time.Millisecond, math.MaxInt64: object.MaxValidity,
	} {
		h := newHarness(t, newTestConfig())
		validity := h.directory.Grant(h.now, h.now, 0, "key", h.records["key"], &Request{RequestedValidity: requested}).Validity
		if wait := h.commitWrite("key", 5); wait != expected || validity != getValidity(expected) {
			t.Errorf("a request for %v got %v and delayed a write by %v, expected %v and %v", requested, validity, wait, getValidity(expected), expected)
		}
	}
}

func TestBindingThatEndsTooSoonGivesNoHit(t *testing.T) {
	node := newHarness(t, newTestConfig()).newNode(2)
	node.bindKey("key")
	for requested, expected := range map[time.Duration]bool{object.DefaultValidity + testLease/2: true, object.DefaultValidity + testLease: false} {
		if actual := node.holder.Get(node.now, "key", requested).IsFresh; actual != expected {
			t.Errorf("a request for %v under a lease of %v: IsFresh = %t, expected %t", requested, testLease, actual, expected)
		}
	}
}

func TestOnlyAValidityThatDelaysAReceiptIsPenalized(t *testing.T) {
	for received, isPenalized := range map[object.Timestamp]bool{4: false, 5: true} {
		config := newTestConfig()
		config.MaxPenalty = minPenalty
		h := newHarness(t, config)
		h.applyWrite("key", 1)
		h.requestValidity("key")
		h.receiveWrite("key", 5)
		_, h.now = h.directory.GetReceiptLimit(h.now, received)
		h.finishWrite("key", 5)
		if validity := h.requestValidity("key"); (validity == 0) != isPenalized {
			t.Errorf("the validity ended with timestamp %d received, and the next is %v; expected a penalty = %t", received, validity, isPenalized)
		}
	}
}

func TestMergedHoldsWaitForTheLongestValidity(t *testing.T) {
	h := newHarness(t, newTestConfig())
	changes := make([]Change, 2*maxSeparateHolds)
	for index := range changes {
		changes[index].Key = fmt.Sprint(index)
		h.requestValidity(changes[index].Key)
	}
	h.directory.Grant(h.now, h.now, 0, changes[len(changes)-2].Key, nil, &Request{RequestedValidity: object.MaxValidity})
	h.directory.Invalidate(h.now, 5, changes)
	if holdCount, wait := len(h.directory.holds), h.finishWrite("0", 5); holdCount > maxSeparateHolds+1 || wait != object.MaxValidity {
		t.Errorf("%d holds delayed the write by %v, expected at most %d and %v", holdCount, wait, maxSeparateHolds+1, object.MaxValidity)
	}
}

func TestHolderAnswersOnlyWithinTheValidityOfItsLookup(t *testing.T) {
	h := newHarness(t, newTestConfig())
	holder, call := h.newNode(2).holder, Call{SentAt: h.now}
	reply := h.directory.Grant(h.now, h.now, 2, "key", h.records["key"], &Request{RequestedValidity: object.MaxValidity})
	holder.AcceptLookup(&call, &reply, "key", nil, h.records["key"])
	for age, expected := range map[time.Duration]bool{reply.Validity - 1: true, reply.Validity: false} {
		if actual := holder.Get(call.SentAt+age, "key", 0).IsFresh; actual != expected {
			t.Errorf("%v after a lookup with a validity of %v: IsFresh = %t, expected %t", age, reply.Validity, actual, expected)
		}
	}
}
