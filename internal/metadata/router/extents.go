package router

import (
	"context"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// maxSmallQueryLength is the longest range whose extents share a connection with lookups.
const maxSmallQueryLength = 128 << 10

// QueryExtents implements object.Metadata.
func (r *Router) QueryExtents(ctx context.Context, query object.ExtentQuery) (page object.ExtentPage, err error) {
	c := newReadCall(transport.MethodMetadataQueryExtents, r.GetMap().GetKeySlots(query.Key), &query, &page)
	if query.Selection != object.SelectAll || query.End-query.Start > maxSmallQueryLength {
		c.class, c.hedgeDelay = transport.ClassBulk, timeouts.SlowHedge
	}
	_, err = r.route(ctx, c)
	return page, err
}

func (r *Router) serveQueryExtents(
	local *replica.Replica, request *transport.Request, query *object.ExtentQuery,
) error {
	e, reported, err := local.GetKeyExecutor(query.Key)
	if err != nil {
		return err
	}
	e.WaitForSnapshot(max(query.Revision, query.Version), reported, func(err error) {
		if err != nil {
			request.Fail(err)
			return
		}
		go runAdmitted(r.readLimits.shortReads, request, func() {
			page, err := e.QueryExtents(query)
			completeRequest(request, &page, err)
		})
	})
	return nil
}
