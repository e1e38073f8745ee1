package objectserver

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/object"
)

func pushNumberedPages(ctx context.Context, spool *scanSpool, pageCount int) error {
	for index := range pageCount {
		if err := spool.pushPage(ctx, []object.KeyedRecord{{Key: fmt.Sprint(index), Record: new(object.Record)}}); err != nil {
			return err
		}
	}
	spool.finishInput()
	return nil
}

func TestScanSpoolKeepsOrderWithAndWithoutDiskSpace(t *testing.T) {
	const pageCount = 2000
	for _, directory := range []string{t.TempDir(), filepath.Join(t.TempDir(), "missing")} {
		spool, visitedCount := newScanSpool(directory), 0
		var producer errgroup.Group
		producer.Go(func() error { return pushNumberedPages(t.Context(), spool, pageCount) })
		require.NoError(t, spool.visitPages(t.Context(), func(records []object.KeyedRecord) error {
			require.Equal(t, fmt.Sprint(visitedCount), records[0].Key)
			visitedCount++
			return nil
		}))
		require.NoError(t, producer.Wait())
		require.Equal(t, pageCount, visitedCount)
		spool.closeFile()
	}
}

func TestScanSpoolReportsDamagedFile(t *testing.T) {
	spool := newScanSpool(t.TempDir())
	defer spool.closeFile()
	require.NoError(t, pushNumberedPages(t.Context(), spool, 3))
	_, err := spool.file.WriteAt([]byte("9"), 2)
	require.NoError(t, err)
	require.ErrorIs(t, spool.visitPages(t.Context(), func([]object.KeyedRecord) error { return nil }), object.ErrCorrupt)
}
