package transport_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Calls that are never answered make both ends hold their frames, so each echo
// depends on the scheduler. The handler also reuses its request.
func TestHeldFramesAndDeferredTransientRepliesArrive(t *testing.T) {
	c := startCluster(t)
	caller, server := c.Networks[0], c.Networks[1]
	server.HandleTransient(methodOther, transport.AccessNode, func(request *transport.Request) {
		kept := *request
		kept.Payload = bytes.Clone(request.Payload)
		go handleEcho(&kept)
	})
	for range 200 {
		caller.Go(server.GetSelf(), transport.ClassRequest, methodIgnore, new(codec.Empty), 0, func([]byte, error) {})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var group sync.WaitGroup
	for worker := range 4 {
		group.Go(func() {
			for index := range 200 {
				sent, received := blob{bytes.Repeat(fmt.Append(nil, worker, index), 1+3*index)}, blob{}
				if err := caller.Call(ctx, server.GetSelf(), transport.ClassRequest, methodOther, &sent, &received); err != nil || !bytes.Equal(received.data, sent.data) {
					t.Errorf("call %d of worker %d = %d bytes, %v; expected its own %d", index, worker, len(received.data), err, len(sent.data))
					return
				}
			}
		})
	}
	group.Wait()
}

func TestReservationsBoundTheRepliesInMemory(t *testing.T) {
	const replyBytes, callCount, expectedReserved, expectedWaiting = 4 << 20, 40, 2, 24
	c := startCluster(t)
	caller, server := c.Networks[0], c.Networks[1]
	var reservedCount, repliedCount, rejectedCount atomic.Int64
	mayReply := make(chan struct{})
	server.Handle(methodOther, transport.AccessNode, func(request *transport.Request) {
		go func() {
			if err := request.ReserveReply(t.Context(), replyBytes); err != nil {
				request.Fail(err)
				return
			}
			reservedCount.Add(1)
			<-mayReply
			request.Reply(nil)
		}()
	})
	call := func(count int) {
		for range count {
			caller.Go(server.GetSelf(), transport.ClassBulk, methodOther, nil, 0, func(_ []byte, err error) {
				if err == nil {
					repliedCount.Add(1)
				} else if errors.Is(err, object.ErrOverloaded) {
					rejectedCount.Add(1)
				}
			})
		}
	}
	for count := int64(1); count <= expectedReserved; count++ {
		call(1)
		waitUntil(t, "a reply is reserved", func() bool { return reservedCount.Load() == count })
	}
	call(callCount - expectedReserved)
	waitUntil(t, "the excess is rejected", func() bool { return rejectedCount.Load() == callCount-expectedReserved-expectedWaiting })
	if actual := reservedCount.Load(); actual != expectedReserved {
		t.Errorf("%d replies are reserved, expected %d", actual, expectedReserved)
	}
	close(mayReply)
	waitUntil(t, "the others are answered", func() bool { return repliedCount.Load() == expectedReserved+expectedWaiting })
}
