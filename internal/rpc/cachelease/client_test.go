package cachelease

import (
	"testing"

	"tierstore.example/tierstore/internal/base/clock"
)

const clientLease = testLease / 2

func newClientHarness(t *testing.T) *harness {
	config := newTestConfig()
	config.ClientLeaseDuration = clientLease
	return newHarness(t, config)
}

func (h *harness) newClient(holderID uint64) *testNode {
	client := h.newNode(Client)
	client.holder.id = holderID
	return client
}

func (n *testNode) startWatch(done func(Grant)) {
	call := n.holder.NewCall(n.now, grantorNode)
	n.directory.Watch(n.now, n.id, &call.Renewal, func(grant Grant) {
		n.holder.AcceptGrant(&call, &grant)
		done(grant)
	})
}

func TestH17WriteWaitsForEachClientUntilItAcknowledges(t *testing.T) {
	h := newClientHarness(t)
	prompt, silent := h.newClient(1), h.newClient(2)
	prompt.bindKey("key")
	silent.bindKey("key")
	var acknowledge func(Grant)
	acknowledge = func(Grant) { prompt.startWatch(acknowledge) }
	prompt.startWatch(acknowledge)
	h.receiveWrite("key", 5)
	prompt.requireFresh("key", false)
	if wait, expected := h.finishWrite("key", 5), clock.GetGrantorExpiry(0, clientLease); wait != expected {
		t.Errorf("write waited %v for a silent client, expected %v", wait, expected)
	}
	silent.requireFresh("key", false)
	prompt.bindKey("key")
	if wait := h.commitWrite("key", 6); wait != 0 {
		t.Errorf("write waited %v for a client that had acknowledged", wait)
	}
}

func TestClientsAreNotListedAsHolders(t *testing.T) {
	h := newClientHarness(t)
	h.newClient(1).bindKey("key")
	if holders := h.directory.GetHolders("key"); len(holders) != 0 {
		t.Errorf("GetHolders = %v, expected no node", holders)
	}
}

func TestClientsLeaveSessionsForNodes(t *testing.T) {
	h := newClientHarness(t)
	for holderID := range uint64(maxSessionCount) {
		grant := h.directory.Renew(h.now, Client, &Renewal{Holder: 1 + holderID})
		if actual, expected := grant.Duration > 0, holderID < maxSessionCount/2; actual != expected {
			t.Fatalf("client %d got a lease = %t, expected %t", holderID, actual, expected)
		}
	}
	if grant := h.directory.Renew(h.now, 2, &Renewal{Holder: 1}); grant.Duration != testLease {
		t.Errorf("a node got a lease of %v, expected %v", grant.Duration, testLease)
	}
}

// An unanswered call would count against its connection for ever.
func TestEveryWatchIsAnswered(t *testing.T) {
	h := newClientHarness(t)
	client, answerCount := h.newClient(1), 0
	client.bindKey("key")
	for range 2 {
		client.startWatch(func(Grant) { answerCount++ })
	}
	h.now += 2 * clientLease
	h.commitWrite("key", 5)
	if answerCount != 1 {
		t.Errorf("%d watches are answered after a write without a running lease, expected only the replaced one", answerCount)
	}
	h.now += sessionTimeout
	h.requireHeld(6, false)
	if answerCount != 2 {
		t.Errorf("%d watches are answered after the session has ended, expected 2", answerCount)
	}
}
