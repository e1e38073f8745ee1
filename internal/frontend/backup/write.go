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

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

// maxParallelReads hides the latency of the durable tier for small objects.
const maxParallelReads = 64

// directoryBatchCount is the number of directories whose times one request reads.
const directoryBatchCount = 256

type writer struct {
	client  *clientcore.Client
	mutex   sync.Mutex
	output  *bufio.Writer
	summary Summary
	// directories holds the markers that await their times. Only the scan's visitor uses it.
	directories []clientcore.Object
}

// Write backs up the objects under prefix as of one snapshot, while writes
// continue. Internal objects belong to their cluster and are left out. A prefix
// that matches no object is an error.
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
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelReads)
	snapshot, err := store.Scan(groupCtx, prefix, func(entry clientcore.Object) error {
		switch {
		case strings.HasPrefix(entry.Key, clientcore.ReservedPrefix):
		case object.IsDirectory(entry.Key):
			// Blocks are certain to be retained only while the scan runs.
			if w.directories = append(w.directories, entry); entry.Size > 0 || len(w.directories) == directoryBatchCount {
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
		err = fmt.Errorf("no key starts with prefix %q: %w", prefix, clientcore.ErrNotFound)
	}
	if err != nil {
		return Summary{}, err
	}
	w.summary.Snapshot = snapshot
	return w.summary, cmp.Or(writeRecord(w.output, &record{kind: kindTrailer, summary: w.summary}), w.output.Flush())
}

// flushDirectories writes w.directories with the times that a mount shows, which their markers
// lack. The times have no history, so those of a directory that changes meanwhile are after the snapshot.
func (w *writer) flushDirectories(ctx context.Context) error {
	directories, keys := w.directories, make([]string, len(w.directories))
	w.directories = nil
	for index := range directories {
		keys[index] = directories[index].Key
	}
	var times []clientcore.DirectoryTimes
	err := retryTransient(ctx, w.client, "", func() (err error) {
		times, err = w.client.GetDirectoryTimes(ctx, keys...)
		return err
	})
	for index := 0; err == nil && index < len(directories); index++ {
		directory, stored := &directories[index], directories[index].Info
		times[index].ApplyTo(&directory.Attributes)
		if directory.ChangeTime != stored.ChangeTime || directory.ModifyTime != stored.ModifyTime {
			directory.Extended = s3record.GetAttributesWithTimes(&stored, &directory.Attributes)
		}
		err = w.writeObject(ctx, directories[index])
	}
	return err
}

func (w *writer) writeObject(ctx context.Context, entry clientcore.Object) error {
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
	w.summary.ObjectCount++
	w.summary.ObjectBytes += entry.Size
	err := writeRecord(w.output, &record{kind: kindEntry, key: entry.Key, info: entry.Info})
	err = cmp.Or(err, writeContent(w.output, content))
	if err != nil {
		return fmt.Errorf("back up key %q: %w", entry.Key, err)
	}
	return nil
}
