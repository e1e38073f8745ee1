package clientcore

import (
	"context"
	"fmt"
	"math/rand/v2"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Scan visits every object under prefix as of one snapshot, which it returns, in
// no particular order and for as long as that takes. NewReader gives an object's
// content; none of it is collected meanwhile. A scan runs on one node, and fails
// if that node does.
func (c *Client) Scan(ctx context.Context, prefix string, visit func(Object) error) (Version, error) {
	// Hello chooses the node, because no request of a scan may be retried on another.
	hello := call{
		method: transport.MethodClientHello, request: &clientwire.HelloRequest{}, reply: new(clientwire.HelloReply),
	}
	if err := c.pool.invoke(ctx, &hello); err != nil {
		return 0, fmt.Errorf("scan prefix %q: %w", prefix, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	id, peer := rand.Uint64(), hello.target.getPeer(trafficBulk)
	newRequest := func(action clientwire.ScanAction) *clientwire.ScanRequest {
		return &clientwire.ScanRequest{ID: id, Prefix: prefix, Action: action}
	}
	defer peer.Send(transport.MethodClientScan, newRequest(clientwire.ScanStop))
	go func() {
		for clock.Sleep(ctx, clientwire.ScanIdleTimeout/4) == nil {
			peer.Send(transport.MethodClientScan, newRequest(clientwire.ScanKeepAlive))
		}
	}()
	for action := clientwire.ScanStart; ; action = clientwire.ScanNext {
		var page clientwire.ScanReply
		callCtx, cancelCall := context.WithTimeout(ctx, max(c.pool.timeout, DefaultTimeout))
		err := peer.Call(callCtx, transport.MethodClientScan, newRequest(action), &page)
		cancelCall()
		if err != nil {
			return 0, fmt.Errorf("scan prefix %q on node %s: %w", prefix, hello.target.Name, err)
		}
		for _, entry := range page.Entries {
			state := ContentState{layout: entry.Layout}
			if err := visit(Object{Key: entry.Key, Info: entry.Info, ContentState: state}); err != nil {
				return 0, err
			}
		}
		if page.IsComplete {
			return page.At, nil
		}
	}
}
