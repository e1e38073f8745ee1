package clientcore

import (
	"context"

	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// LoadHomes has the homes in the client's site cache a range of key, and reports what they
// lacked. It fails while one of them is unreachable. It needs cluster version 5.
func (c *Client) LoadHomes(ctx context.Context, key string, offset, length int64) (reply clientwire.LoadHomesReply, _ error) {
	err := c.pool.invoke(ctx, &call{
		method: transport.MethodClientLoadHomes, traffic: trafficBulk, key: key,
		request: &clientwire.Read{Key: key, Offset: offset, Length: length}, reply: &reply,
	})
	return reply, err
}
