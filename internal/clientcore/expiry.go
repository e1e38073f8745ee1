package clientcore

import (
	"context"
	"errors"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// MaxTTL is the longest time to live.
const MaxTTL = object.MaxTTL

// WithTTL makes the cluster delete the mutation's object once ttl has passed since the commit. It needs cluster version 6.
func (m Mutation) WithTTL(ttl time.Duration) Mutation {
	m.wire.Attributes.SetExpiry(object.Expiry{TTL: ttl})
	return m
}

// SetTTL replaces the TTL of key, which must exist.
func SetTTL(key string, ttl time.Duration) Mutation {
	return newMutation(object.SetAttributes, key, 0, Value{}).WithTTL(ttl)
}

// ClearTTL removes the TTL of key, which must exist.
func ClearTTL(key string) Mutation {
	mutation := newMutation(object.SetAttributes, key, 0, Value{})
	mutation.wire.Attributes.ClearExpiry()
	return mutation
}

// WithExpiryOf gives the Put of a move the deadline of source, if that has one.
func (m Mutation) WithExpiryOf(source *Info) Mutation {
	if expiry, isFound := source.GetExpiry(); isFound {
		m.wire.Attributes.SetExpiry(expiry)
	}
	return m
}

// checkExpiryChanges refuses a TTL that an older node would not get, and so would drop without an error.
func (c *Client) checkExpiryChanges(ctx context.Context, mutations []clientwire.Mutation) error {
	for index := range mutations {
		if mutations[index].Attributes.ChangesExpiry() {
			return c.checkFinalized(ctx, "a TTL")
		}
	}
	return nil
}

// GetRemainingTTL estimates the time until the object of info expires. It is zero once that is due.
func (c *Client) GetRemainingTTL(ctx context.Context, info *Info) (_ time.Duration, hasTTL bool, _ error) {
	expiry, hasTTL := info.GetExpiry()
	if !hasTTL {
		return 0, false, nil
	}
	jumps, err := c.ReadTimeJumps(ctx)
	if err != nil {
		return 0, true, err
	}
	now, err := c.pool.getLogTime(ctx)
	if err == nil && len(jumps) > 0 && now < jumps[len(jumps)-1].End {
		// The estimate is from before the jump.
		var hello clientwire.HelloReply
		hello, err = c.pool.sendHello(ctx)
		now = hello.LogTime
	}
	return jumps.PostponeExpiry(expiry, now).GetRemaining(now), true, err
}

// ReadTimeJumps returns the parts of log time in which no TTL has run.
func (c *Client) ReadTimeJumps(ctx context.Context) (object.TimeJumps, error) {
	info, err := c.Stat(ctx, object.TimeJumpsKey)
	// A node of a release that records no jumps shows the key only to an administrator.
	if err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrPermission) {
		return nil, err
	}
	return object.DecodeTimeJumps(&info)
}
