package clientcore

import (
	"context"
	"encoding/json"
	"fmt"

	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Locations says which nodes hold an object. It is meant for diagnosis.
type Locations = clientwire.Locations

// Locate returns the locations of key, or ErrNotFound.
func (c *Client) Locate(ctx context.Context, key string) (locations Locations, _ error) {
	var reply clientwire.DataReply
	if err := c.pool.invoke(ctx,
		&call{method: transport.MethodClientLocate, request: &clientwire.Read{Key: key}, reply: &reply}); err != nil {
		return locations, err
	}
	if err := json.Unmarshal(reply.Data, &locations); err != nil {
		return locations, fmt.Errorf("decode the locations of key %q: %w", key, err)
	}
	return locations, nil
}
