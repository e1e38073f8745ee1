package objectserver

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/base/object"
)

// maxDenseReaderCount bounds the extentReaders that hold more than their allowance.
const maxDenseReaderCount = 2

// getExtentAllowance returns the extents that a request for length bytes may hold. Their
// memory is small beside the content by which the request was admitted.
func getExtentAllowance(length int64) int {
	const minCount, maxCount, bytesPerExtent = 64, 4096, 512
	return int(min(minCount+length/bytesPerExtent, maxCount))
}

// extentReader reads extents for one request. A short range can have very many, so a
// reader that exceeds its allowance waits for one of Server.denseReaders and keeps it until release.
type extentReader struct {
	server    *Server
	allowance int
	isDense   bool
}

// QueryExtents implements object.ExtentSource.
func (r *extentReader) QueryExtents(ctx context.Context, query object.ExtentQuery) (object.ExtentPage, error) {
	if r.allowance > 0 {
		query.MaxCount = r.allowance
	} else if !r.isDense {
		if r.server.denseReaders.Acquire(ctx, 1) != nil {
			return object.ExtentPage{}, fmt.Errorf("wait for other reads of many extents: %w", object.ErrOverloaded)
		}
		r.isDense = true
	}
	page, err := r.server.config.Metadata.QueryExtents(ctx, query)
	for _, span := range page.Spans {
		const inlineBytesPerExtent = 4 << 10
		r.allowance -= len(span.Value) + int(span.Value.GetInlineSize()/inlineBytesPerExtent)
	}
	return page, err
}

func (r *extentReader) release() {
	if r.isDense {
		r.server.denseReaders.Release(1)
	}
}
