package transport_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
	"tierstore.example/tierstore/internal/test/polltest"
)

const (
	methodEcho transport.Method = iota + 1
	methodIgnore
	methodOther
)

type blob struct{ data []byte }

func (b *blob) Code(coder *codec.Coder) { codec.Bytes(coder, &b.data) }

func handleEcho(request *transport.Request) {
	var message blob
	if err := codec.Decode(request.Payload, &message); err != nil {
		request.Fail(err)
		return
	}
	request.Reply(&message)
}

func startCluster(t testing.TB) *transporttest.Cluster {
	c := transporttest.Start(t, 1)
	for _, network := range c.Networks {
		network.Handle(methodEcho, transport.AccessClient, handleEcho)
		network.Handle(methodIgnore, transport.AccessNode, func(*transport.Request) {})
	}
	return c
}

func callEcho(network *transport.Network, to cluster.NodeID, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return network.Call(ctx, to, transport.ClassControl, methodEcho, &blob{[]byte("x")}, new(blob))
}

var waitUntil = polltest.Poller{Timeout: 20 * time.Second, Interval: 5 * time.Millisecond}.WaitUntil

func TestConcurrentCallsReturnTheirOwnPayloads(t *testing.T) {
	c := startCluster(t)
	c.Faults.SetRoundTrip(0, 2, 2*time.Millisecond)
	var group sync.WaitGroup
	for worker := range 24 {
		group.Go(func() {
			source := rand.NewChaCha8([32]byte{byte(worker)})
			random := rand.New(source)
			for range 100 {
				request, response := blob{make([]byte, random.IntN(1<<random.IntN(22)))}, blob{}
				_, _ = source.Read(request.data)
				to := cluster.NodeID(1 + worker%3)
				err := c.GetNetwork(1).Call(t.Context(), to, transport.ClassBulk, methodEcho, &request, &response)
				if err != nil || !bytes.Equal(request.data, response.data) {
					t.Errorf("Call(node %d, %d bytes) = %d bytes, %v", to, len(request.data), len(response.data), err)
					return
				}
			}
		})
	}
	group.Wait()
}

func TestMessagesStayInOrderAcrossDelayChangesAndCuts(t *testing.T) {
	c := startCluster(t)
	const messageCount = 20000
	var receivedCount atomic.Int64
	c.GetNetwork(2).Handle(methodOther, transport.AccessNode, func(request *transport.Request) {
		expected := codec.Append(nil, &blob{fmt.Append(nil, receivedCount.Add(1))})
		if !bytes.Equal(request.Payload, expected) || request.From != 1 {
			t.Errorf("received %q from node %d, expected %q from node 1", request.Payload, request.From, expected)
		}
	})
	for index := 1; index <= messageCount; index++ {
		if index%500 == 0 {
			c.Faults.SetRoundTrip(0, 1, time.Duration(index/500%3)*4*time.Millisecond)
			c.Faults.SetCut(1, 2, index%3500 == 0)
			time.Sleep(time.Millisecond)
		}
		if !c.GetNetwork(1).Send(2, transport.ClassLog, methodOther, &blob{fmt.Append(nil, index)}) {
			t.Fatalf("Send(message %d) = false", index)
		}
	}
	waitUntil(t, "every message arrives", func() bool { return receivedCount.Load() == messageCount })
}

func TestInjectedDelayAppliesToBothDirections(t *testing.T) {
	c := startCluster(t)
	const roundTrip = 30 * time.Millisecond
	c.Faults.SetRoundTrip(0, 1, roundTrip)
	for range 5 {
		start := time.Now()
		err := callEcho(c.GetNetwork(1), 2, time.Minute)
		t.Log(time.Since(start))
		if elapsed := time.Since(start); err != nil || elapsed < roundTrip-time.Millisecond/2 {
			t.Fatalf("call = %v after %v, expected success after at least %v", err, elapsed, roundTrip)
		}
	}
}

func TestErrorsKeepTheirIdentity(t *testing.T) {
	c := startCluster(t)
	for _, to := range []cluster.NodeID{1, 2} {
		c.GetNetwork(to).Handle(methodOther, transport.AccessNode, func(request *transport.Request) {
			request.Fail(fmt.Errorf("key a: %w: %w", object.ErrConflict, transport.ErrNotSent))
		})
		err := c.GetNetwork(1).Call(t.Context(), to, transport.ClassRequest, methodOther, nil, nil)
		if !errors.Is(err, object.ErrConflict) || errors.Is(err, object.ErrNotFound) || errors.Is(err, transport.ErrNotSent) {
			t.Errorf("Call(node %d) = %v, expected ErrConflict and not ErrNotSent", to, err)
		}
		results := make(chan error)
		c.GetNetwork(1).Go(to, transport.ClassRequest, methodIgnore, nil, 10*time.Millisecond, func(_ []byte, err error) { results <- err })
		if err := <-results; !errors.Is(err, transport.ErrNoReply) || !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("unanswered call to node %d = %v, expected ErrNoReply", to, err)
		}
	}
	if err := callEcho(c.GetNetwork(1), 99, time.Minute); !errors.Is(err, transport.ErrNotSent) {
		t.Errorf("call to an unknown node = %v, expected ErrNotSent", err)
	}
	err := c.GetNetwork(1).Call(t.Context(), 2, transport.ClassBulk, methodEcho, &blob{make([]byte, transport.MaxPayloadBytes)}, nil)
	if !errors.Is(err, object.ErrTooLarge) || !errors.Is(err, transport.ErrNotSent) {
		t.Errorf("oversized call = %v, expected ErrTooLarge and ErrNotSent", err)
	}
}

func TestPeerIsRedialledAfterRestart(t *testing.T) {
	c := startCluster(t)
	if err := callEcho(c.GetNetwork(1), 2, time.Minute); err != nil {
		t.Fatal(err)
	}
	c.GetNetwork(2).Close()
	waitUntil(t, "calls fail with ErrNotSent", func() bool { return errors.Is(callEcho(c.GetNetwork(1), 2, time.Minute), transport.ErrNotSent) })
	c.Restart(2).Handle(methodEcho, transport.AccessNode, handleEcho)
	waitUntil(t, "calls succeed", func() bool { return callEcho(c.GetNetwork(1), 2, time.Minute) == nil })
}

func TestSilentConnectionIsClosedAndRecovers(t *testing.T) {
	c := startCluster(t)
	if err := callEcho(c.GetNetwork(1), 2, time.Minute); err != nil {
		t.Fatal(err)
	}
	c.SetSiteCut(1, true)
	if err := c.GetNetwork(1).Call(t.Context(), 2, transport.ClassControl, methodEcho, &blob{}, nil); !errors.Is(err, transport.ErrNoReply) {
		t.Fatalf("call without a deadline over a cut link = %v, expected ErrNoReply", err)
	}
	if err := callEcho(c.GetNetwork(1), 2, time.Minute); !errors.Is(err, transport.ErrNotSent) {
		t.Fatalf("call to a silent peer = %v, expected ErrNotSent", err)
	}
	c.SetSiteCut(1, false)
	waitUntil(t, "calls succeed", func() bool { return callEcho(c.GetNetwork(1), 2, time.Minute) == nil })
}

func TestOneWayCutDeliversTheOtherDirection(t *testing.T) {
	c := startCluster(t)
	c.Faults.SetCut(2, 1, true)
	var isDelivered atomic.Bool
	c.GetNetwork(2).Handle(methodEcho, transport.AccessNode, func(request *transport.Request) {
		isDelivered.Store(true)
		request.Reply(&blob{})
	})
	if err := callEcho(c.GetNetwork(1), 2, 100*time.Millisecond); !errors.Is(err, transport.ErrNoReply) {
		t.Errorf("call = %v, expected ErrNoReply", err)
	}
	waitUntil(t, "the request arrives", isDelivered.Load)
}

func TestFullQueueRejectsWithoutAffectingOtherClasses(t *testing.T) {
	c := startCluster(t)
	unblock := make(chan struct{})
	defer close(unblock)
	c.GetNetwork(2).Handle(methodOther, transport.AccessNode, func(*transport.Request) { <-unblock })
	message := &blob{make([]byte, 1<<20)}
	for count := 0; c.GetNetwork(1).Send(2, transport.ClassBulk, methodOther, message); count++ {
		if count > 200 {
			t.Fatalf("queue accepted %d MiB, expected a bound", count)
		}
	}
	if err := callEcho(c.GetNetwork(1), 2, time.Minute); err != nil {
		t.Errorf("control call beside a full bulk queue = %v", err)
	}
}

func TestAccessLevels(t *testing.T) {
	c := startCluster(t)
	c.GetNetwork(1).Handle(methodOther, transport.AccessAdmin, handleEcho)
	otherAuthority, err := security.NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	foreignNode, err := otherAuthority.IssueIdentity(security.Credential{Name: "foreign", Node: 2})
	if err != nil {
		t.Fatal(err)
	}
	user := c.IssueIdentity(security.Credential{Name: "user"})
	admin := c.IssueIdentity(security.Credential{Name: "admin", Admin: true})
	for _, testCase := range []struct {
		identity *security.Identity
		method   transport.Method
		expected error
	}{
		{user, methodEcho, nil},
		{user, methodOther, object.ErrPermission},
		{user, methodIgnore, object.ErrPermission},
		{admin, methodOther, nil},
		{admin, methodIgnore, object.ErrPermission},
		{foreignNode, methodEcho, object.ErrPermission},
	} {
		peer := transport.NewPeer(testCase.identity, c.Map.Nodes[0].Address)
		if err := peer.Call(t.Context(), testCase.method, &blob{}, nil); !errors.Is(err, testCase.expected) {
			t.Errorf("%s calls method %d: %v, expected %v", testCase.identity.GetCredential().Name, testCase.method, err, testCase.expected)
		}
		peer.Close()
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkEcho counts the CPU time of both ends, with a heap target like a node's.
func BenchmarkEcho(b *testing.B) {
	defer runtime.KeepAlive(make([]byte, 128<<20))
	for _, load := range []struct{ inFlight, payloadBytes int }{{1, 1 << 10}, {16, 1 << 10}, {256, 1 << 10}, {4, 4 << 20}} {
		b.Run(fmt.Sprintf("in_flight=%d/bytes=%d", load.inFlight, load.payloadBytes), func(b *testing.B) {
			network, request := startCluster(b).GetNetwork(1), &blob{make([]byte, load.payloadBytes)}
			slots := make(chan struct{}, load.inFlight)
			done := func(_ []byte, err error) {
				if err != nil {
					b.Error(err)
				}
				<-slots
			}
			b.SetBytes(int64(load.payloadBytes))
			b.ReportAllocs()
			startCPUTime := getCPUTime(b)
			for b.Loop() {
				slots <- struct{}{}
				network.Go(2, transport.ClassRequest, methodEcho, request, time.Minute, done)
			}
			for range load.inFlight {
				slots <- struct{}{}
			}
			b.ReportMetric(float64(getCPUTime(b)-startCPUTime)/float64(b.N), "cpu-ns/op")
		})
	}
}

func TestStripedMessagesArriveWholeAndInOrder(t *testing.T) {
	const messageCount = 100
	c, received := startCluster(t), make(chan []byte, messageCount)
	c.GetNetwork(2).Handle(methodOther, transport.AccessNode, func(r *transport.Request) { received <- r.Payload })
	sender, source := c.GetNetwork(1), rand.NewChaCha8([32]byte{})
	sender.UseAllStripes(2)
	messages := make([]transport.Encoded, messageCount)
	for index := range messages {
		messages[index] = make([]byte, 1+rand.New(source).IntN(1<<(10+index%10)))
		_, _ = source.Read(messages[index])
		require.True(t, sender.SendStriped(2, methodOther, &messages[index]))
	}
	require.Greater(t, sender.UseAllStripes(2), uint64(10))
	waitUntil(t, "all messages have arrived", func() bool { return len(received) == messageCount })
	for index, expected := range messages {
		require.True(t, bytes.Equal(expected, <-received), "message %d differs", index)
	}
}
