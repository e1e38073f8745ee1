package client

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

// MaxTTL is the longest time to live.
const MaxTTL = clientcore.MaxTTL

// WithTTL makes the cluster delete the mutation's object once ttl has passed since the commit: never earlier, and
// normally within a second. A later Put, or a Truncate to zero, clears the TTL unless it sets one. Other mutations and
// a Move keep it, and no copy has it. The commit fails with ErrInvalid for a directory, or unless 0 < ttl <= MaxTTL.
func (m Mutation) WithTTL(ttl time.Duration) Mutation {
	return Mutation(clientcore.Mutation(m).WithTTL(ttl))
}

// SetTTL replaces the TTL of key, as WithTTL does. The transaction fails with
// ErrNotFound if key has already been deleted, and otherwise the old TTL deletes nothing.
func SetTTL(key string, ttl time.Duration) Mutation { return Mutation(clientcore.SetTTL(key, ttl)) }

// ClearTTL makes key permanent. The transaction fails with ErrNotFound if key has already been deleted.
func ClearTTL(key string) Mutation { return Mutation(clientcore.ClearTTL(key)) }

// GetTTL returns the TTL that the object was last given, or zero if it has none.
func (i *Info) GetTTL() time.Duration {
	expiry, _ := convert[*clientcore.Info](i).GetExpiry()
	return expiry.TTL
}

// GetRemainingTTL estimates, without the wall clock, the time until the object of info expires. It is zero once that is due.
func (c *Client) GetRemainingTTL(ctx context.Context, info Info) (_ time.Duration, hasTTL bool, _ error) {
	return c.getCore().GetRemainingTTL(ctx, convert[*clientcore.Info](&info))
}
