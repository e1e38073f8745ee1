package clientcore

import "tierstore.example/tierstore/internal/rpc/cachelease"

// ObserveCache is for the mount, which copies bindings into shared memory. The result is
// cachelease.Holder.Peek, and returns nil for a key that is not cached.
func (c *Client) ObserveCache(observer cachelease.Observer) (peek func(key string) (*Object, cachelease.Lease)) {
	if c.cache == nil {
		return func(string) (*Object, cachelease.Lease) { return nil, cachelease.Lease{} }
	}
	c.cache.SetObserver(observer)
	return func(key string) (*Object, cachelease.Lease) {
		record, lease := c.cache.Peek(key)
		if record == nil {
			return nil, lease
		}
		return &record.Object, lease
	}
}
