package client

import (
	"context"

	"tierstore.example/tierstore/internal/clientwire"
)

// StageBlocks does at once what an Uploader does every stagingInterval.
func (u *Uploader) StageBlocks() error {
	u.inFlight.Wait()
	return u.stageBlocks()
}

// GetLayout returns the tickets of an object that was read with Pin.
func (o *Object) GetLayout() Value { return Value{o.layout} }

// GetSegments exposes a value so that a test can alter its tickets.
func (v Value) GetSegments() clientwire.Value { return v.segments }

// GetLogTime makes the client learn log time now.
func (c *Client) GetLogTime(ctx context.Context) (Version, error) { return c.pool.getLogTime(ctx) }
