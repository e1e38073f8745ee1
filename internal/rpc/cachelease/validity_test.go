package cachelease

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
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

func TestOnlyAQuietKeyGetsAValidityAboveMaxDelay(t *testing.T) {
	config := newTestConfig()
	config.MaxDelay = config.Validity / 2
	for _, testCase := range []struct {
		writeCount    int
		age, expected time.Duration
	}{
		{1, 0, config.Validity},
		{maxWriteBurst, 0, config.Validity},
		{maxWriteBurst + 1, 0, config.MaxDelay},
		{100, minWriteInterval - 1, config.MaxDelay},
		{100, minWriteInterval, config.Validity},
	} {
		h := newHarness(t, config)
		for index := range testCase.writeCount {
			h.commitWrite("key", object.Timestamp(5+index))
		}
		h.now += testCase.age
		validity := h.directory.Grant(h.now, h.now, 0, "key", h.records["key"], &Request{RequestedValidity: time.Hour}).Validity
		wait := h.commitWrite("key", object.Timestamp(5+testCase.writeCount))
		if wait != testCase.expected || validity != getValidity(testCase.expected) {
			t.Errorf("%v after %d writes: the validity is %v and the next write waited %v, expected %v",
				testCase.age, testCase.writeCount, validity, wait, testCase.expected)
		}
	}
}

func TestMergedHoldsWaitForTheLongestValidity(t *testing.T) {
	h := newHarness(t, newTestConfig())
	changes := make([]Change, 2*maxSeparateBarriers)
	for index := range changes {
		changes[index].Key = fmt.Sprint(index)
		h.requestValidity(changes[index].Key)
	}
	h.directory.Grant(h.now, h.now, 0, changes[len(changes)-2].Key, nil, &Request{RequestedValidity: object.MaxValidity})
	h.directory.Invalidate(h.now, 5, changes)
	if holdCount, wait := len(h.directory.barriers), h.finishWrite("0", 5); holdCount > maxSeparateBarriers+1 || wait != object.MaxValidity {
		t.Errorf("%d holds delayed the write by %v, expected at most %d and %v", holdCount, wait, maxSeparateBarriers+1, object.MaxValidity)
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
