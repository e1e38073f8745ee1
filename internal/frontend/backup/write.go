package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/clientcore"
)

// maxParallelReads hides the latency of the durable tier for small objects.
const maxParallelReads = 64

type writer struct {
	client  *clientcore.Client
	mutex   sync.Mutex
	output  *bufio.Writer
	summary Summary
}

// Write backs up the objects under prefix as of one snapshot, while writes
// continue. Internal objects belong to their cluster and are left out.
func Write(ctx context.Context, store *clientcore.Client, prefix string, output io.Writer) (Summary, error) {
	w := writer{client: store, output: bufio.NewWriterSize(output, maxBufferedSize), summary: Summary{Prefix: prefix}}
	directories, err := store.ReadAncestors(ctx, prefix)
	if err != nil {
		return Summary{}, err
	}
	header := record{kind: kindHeader, summary: w.summary}
	for _, directory := range directories {
		if directory.Mode != 0 {
			header.ancestors = append(header.ancestors, ancestor{directory.Key, directory.Attributes})
		}
	}
	_, err = w.output.WriteString(magic + formatVersion + "\n")
	err = cmp.Or(err, writeRecord(w.output, &header))
	if err != nil {
		return Summary{}, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelReads)
	snapshot, err := store.Scan(ctx, prefix, func(object clientcore.Object) error {
		switch {
		case strings.HasPrefix(object.Key, clientcore.ReservedPrefix):
		case object.Size > maxBufferedSize:
			// Blocks are certain to be retained only while the scan runs.
			return w.writeObject(ctx, object)
		default:
			group.Go(func() error { return w.writeObject(ctx, object) })
		}
		return ctx.Err()
	})
	err = cmp.Or(group.Wait(), err)
	if err != nil {
		return Summary{}, err
	}
	w.summary.Snapshot = snapshot
	return w.summary, cmp.Or(writeRecord(w.output, &record{kind: kindTrailer, summary: w.summary}), w.output.Flush())
}

func (w *writer) writeObject(ctx context.Context, object clientcore.Object) error {
	reader := w.client.NewReader(ctx, object)
	defer reader.Close()
	var content io.Reader = reader
	if object.Size <= maxBufferedSize {
		data := make([]byte, object.Size)
		if _, err := reader.ReadAt(data, 0); err != nil {
			return err
		}
		content = bytes.NewReader(data)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.summary.ObjectCount++
	w.summary.ObjectBytes += object.Size
	err := writeRecord(w.output, &record{kind: kindEntry, key: object.Key, info: object.Info})
	err = cmp.Or(err, writeContent(w.output, content))
	if err != nil {
		return fmt.Errorf("back up key %q: %w", object.Key, err)
	}
	return nil
}
