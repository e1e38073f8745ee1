package cache

import (
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

type fetchRequest struct {
	key             segmentKey
	role            role
	acceptsRedirect bool
}

func (r *fetchRequest) Code(c *codec.Coder) {
	r.key.Code(c)
	codec.Bool(c, &r.key.isBulk)
	codec.Uint(c, &r.role)
	codec.Bool(c, &r.acceptsRedirect)
	codec.String(c, &r.key.objectKey)
	if r.role >= roleCount || r.key.isSpan() && r.key.Length != spanSize {
		c.Fail("role or segment length is out of range")
	}
}

type fetchReply struct {
	fill
	isRedirected bool
}

func (r *fetchReply) Code(c *codec.Coder) {
	codec.Bool(c, &r.isRedirected)
	codec.Uint(c, &r.tier)
	codec.Uint(c, &r.checksum)
	codec.Bytes(c, &r.data)
	if r.tier >= object.TierCount {
		c.Fail("unknown tier")
	}
}

func (c *Cache) handleFetch(request *transport.Request) {
	var fetch fetchRequest
	if !blockstore.DecodeRequest(request, &fetch) {
		return
	}
	if fetch.acceptsRedirect && fetch.key.Length >= minRedirectedLength && c.heat.recordRequest(fetch.key.GetHash()) {
		c.redirectCount.Add(1)
		request.Reply(&fetchReply{isRedirected: true})
		return
	}
	if content, found := c.memory.get(fetch.key); found {
		c.servedCount.Add(1)
		request.Reply(&fetchReply{fill: fill{content, object.TierMemory}})
		return
	}
	c.admissions[fetch.role].Submit(fetch.key.getPriority(), request, func() {
		result, err := c.fillSegment(c.lifetime, fetch.key, fetch.role)
		if err == nil {
			c.servedCount.Add(1)
		} else if c.lifetime.Err() != nil {
			err = object.ErrUnavailable
		}
		blockstore.Respond(request, &fetchReply{fill: result}, err)
	})
}
