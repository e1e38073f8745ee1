package kernelcache

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// dropRecorder implements the methods of Kernel that a drop of pages uses.
type dropRecorder struct {
	Kernel
	dropped []readpass.Range
}

func (*dropRecorder) CallKernel(call func()) { call() }

func (d *dropRecorder) InvalidatePages(_ uint64, offset, length int64) {
	d.dropped = append(d.dropped, readpass.Range{Start: offset, End: offset + length})
}

// waitingCaller implements only Caller.GetContext.
type waitingCaller struct {
	Caller
	ctx context.Context
}

func (c waitingCaller) GetContext() context.Context { return c.ctx }

func TestRequestDropsOtherContentIfEarlierDropIsBlocked(t *testing.T) {
	kernel, n := new(dropRecorder), new(Node)
	cache, pages := &Cache{config: Config{Kernel: kernel}}, n.getPages()
	newRead := func(end int64, version clientcore.Version) *pageRead {
		record := &fstree.Record{Info: clientcore.Info{Version: version}}
		return &pageRead{Range: readpass.Range{End: end}, cache: cache, node: n, pages: pages, version: record}
	}
	earlier, waiting := newRead(4*pageSize, 1), newRead(pageSize, 2)
	pages.served, pages.undropped = earlier, []*pageRead{earlier}
	pages.addRead(waiting)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(t, waiting.waitForOtherContent(waitingCaller{ctx: ctx}))
	require.Equal(t, []readpass.Range{{Start: pageSize, End: 4 * pageSize}}, kernel.dropped)
}
