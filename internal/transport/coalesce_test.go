package transport_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/transport"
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
