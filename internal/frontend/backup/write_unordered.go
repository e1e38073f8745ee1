package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// maxParallelReads hides the latency of the durable tier for small objects.
const maxParallelReads = 64

// directoryBatchCount is the number of directories whose times one request reads.
const directoryBatchCount = 256

type unorderedWriter struct {
	*streamWriter
	client *clientcore.Client
	// mutex guards streamWriter.
	mutex sync.Mutex
	// directories holds the markers that await their times. Only the scan's visitor uses it.
	directories []*clientcore.Object
}

// writeUnordered is Write for a cluster that is not finalized, and so has no snapshot that a listing could outlast.
func writeUnordered(ctx context.Context, store *clientcore.Client, prefix string, output io.Writer) (Summary, error) {
	w := unorderedWriter{streamWriter: newStreamWriter(output, Summary{Prefix: prefix}), client: store}
	header, err := newHeader(ctx, store.GetCurrentState(), kindHeader, w.summary)
	if err == nil {
		err = w.writeHeader(&header)
	}
	if err != nil {
		return Summary{}, err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelReads)
	snapshot, err := store.Scan(groupCtx, prefix, func(entry clientcore.Object) error {
		switch {
		case strings.HasPrefix(entry.Key, clientcore.ReservedPrefix):
		case object.IsDirectory(entry.Key):
			// Blocks are certain to be retained only while the scan runs.
			if w.directories = append(w.directories, &entry); entry.Size > 0 || len(w.directories) == directoryBatchCount {
				return w.flushDirectories(groupCtx)
			}
		case entry.Size > maxBufferedSize:
			return w.writeObject(groupCtx, entry)
		default:
			group.Go(func() error { return w.writeObject(groupCtx, entry) })
		}
		return groupCtx.Err()
	})
	err = cmp.Or(group.Wait(), err)
	if err == nil {
		err = w.flushDirectories(ctx)
	}
	if err == nil && prefix != "" && w.summary.ObjectCount == 0 {
		err = newEmptyPrefixError(prefix)
	}
	if err != nil {
		return Summary{}, err
	}
	w.summary.Snapshot = snapshot
	return w.summary, w.writeTrailer()
}

func (w *unorderedWriter) flushDirectories(ctx context.Context) error {
	directories := w.directories
	w.directories = nil
	_, err := applyDirectoryTimes(ctx, w.client, directories)
	for index := 0; err == nil && index < len(directories); index++ {
		err = w.writeObject(ctx, *directories[index])
	}
	return err
}

func (w *unorderedWriter) writeObject(ctx context.Context, entry clientcore.Object) error {
	reader := w.client.NewReader(ctx, entry)
	defer reader.Close()
	var content io.Reader = reader
	if entry.Size <= maxBufferedSize {
		data := make([]byte, entry.Size)
		if _, err := reader.ReadAt(data, 0); err != nil {
			return err
		}
		content = bytes.NewReader(data)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := cmp.Or(w.writeEntry(kindEntry, entry.Key, &entry.Info), writeContent(w.output, content))
	if err != nil {
		return fmt.Errorf("back up key %q: %w", entry.Key, err)
	}
	return nil
}
