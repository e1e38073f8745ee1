package clientcore

import "context"

// RetainBlocks does at once what a client does every timeouts.RetentionRenewal.
func (c *Client) RetainBlocks(ctx context.Context) error { return c.retainBlocks(ctx) }
