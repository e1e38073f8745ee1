package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/client"
)

const (
	maxBatchCount      = 1000
	maxBatchSize       = 4 << 20
	maxParallelCommits = 8
)

type restorer struct {
	client    *client.Client
	input     *bufio.Reader
	group     *errgroup.Group
	batch     []client.Mutation
	batchSize int
}

// Restore writes the objects of a backup with their attributes. It commits an
// object only after verifying it, and is not atomic. Unless mayOverwrite is set,
// the backup's prefix must be empty.
func Restore(ctx context.Context, store *client.Client, input io.Reader, mayOverwrite bool) (Summary, error) {
	r := restorer{client: store, input: bufio.NewReaderSize(input, maxBufferedSize)}
	prefix, err := readHeader(r.input)
	if err == nil && !mayOverwrite {
		err = checkEmpty(ctx, store, prefix)
	}
	if err != nil {
		return Summary{}, err
	}
	r.group, ctx = errgroup.WithContext(ctx)
	r.group.SetLimit(maxParallelCommits)
	summary, err := readEntries(r.input, func(entry *record) error { return r.restoreObject(ctx, entry) })
	if err == nil {
		r.commitBatch(ctx, nil)
	}
	return summary, cmp.Or(r.group.Wait(), err)
}

func checkEmpty(ctx context.Context, store *client.Client, prefix string) error {
	for entry, err := range store.ListAll(ctx, client.ListRequest{Prefix: prefix, Delimiter: "/", Limit: 3}) {
		if err != nil {
			return err
		}
		if isOwnMarker := entry.Key == prefix && entry.Size == 0; !isOwnMarker && entry.Key != client.ReservedPrefix {
			return fmt.Errorf("prefix %q already holds %q; pass --overwrite to restore over existing objects: %w", prefix, entry.Key, client.ErrConflict)
		}
	}
	return nil
}

func (r *restorer) restoreObject(ctx context.Context, entry *record) error {
	addMutation := func(value client.Value) {
		r.batch = append(r.batch, client.Put(entry.key, value).WithAttributes(entry.info.Attributes, client.SetAll).WithFileID(entry.info.FileID))
	}
	if entry.info.Size > maxBufferedSize {
		uploader := r.client.NewUploader(ctx)
		err := readContent(r.input, uploader, entry.info.Size)
		if err != nil {
			return cmp.Or(err, uploader.Close())
		}
		value, err := uploader.Flush()
		if err != nil {
			return cmp.Or(err, uploader.Close())
		}
		addMutation(value)
		r.commitBatch(ctx, uploader)
		return ctx.Err()
	}
	content := bytes.NewBuffer(make([]byte, 0, entry.info.Size+bytes.MinRead))
	if err := readContent(r.input, content, entry.info.Size); err != nil {
		return err
	}
	addMutation(client.Bytes(content.Bytes()))
	r.batchSize += content.Len() + len(entry.key)
	for _, attribute := range entry.info.Extended {
		r.batchSize += len(attribute.Name) + len(attribute.Value)
	}
	if len(r.batch) == maxBatchCount || r.batchSize >= maxBatchSize {
		r.commitBatch(ctx, nil)
	}
	return ctx.Err()
}

// commitBatch starts committing the batch, and then closes uploader unless it is nil.
func (r *restorer) commitBatch(ctx context.Context, uploader *client.Uploader) {
	batch := r.batch
	if r.batch, r.batchSize = nil, 0; len(batch) == 0 {
		return
	}
	r.group.Go(func() error {
		if uploader != nil {
			defer uploader.Close()
		}
		return client.RetryOverloaded(ctx, func() error {
			_, err := r.client.Apply(ctx, batch...)
			return err
		})
	})
}
