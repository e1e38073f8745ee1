package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// A chunk of small objects ends at maxChunkLength entries or maxChunkSize bytes. Reading
	// maxParallelChunks at once hides the latency of the durable tier.
	maxChunkLength, maxChunkSize, maxParallelChunks = 256, 8 << 20, 6
)

// Source selects what a backup holds.
type Source struct {
	Prefix string
	// Snapshot is the state to back up. If it is nil, that is the current one.
	Snapshot *clientcore.Snapshot
	// Base, unless it is nil, makes the backup incremental: it has what differs from that older snapshot.
	Base *clientcore.Snapshot
}

// Write is WriteSource for a full backup of the current objects under prefix.
func Write(ctx context.Context, store *clientcore.Client, prefix string, output io.Writer) (Summary, error) {
	return WriteSource(ctx, store, Source{Prefix: prefix}, output)
}

// WriteSource backs up the objects of source as of one snapshot, while writes continue. Internal
// objects belong to their cluster and are left out. A prefix that matches no object is an error.
func WriteSource(ctx context.Context, store *clientcore.Client, source Source, output io.Writer) (summary Summary, _ error) {
	if source.Snapshot != nil {
		return writeSnapshot(ctx, source, output)
	}
	isFinalized, err := store.IsFinalized(ctx)
	if err != nil {
		return Summary{}, err
	} else if !isFinalized {
		return writeUnordered(ctx, store, source.Prefix, output)
	}
	err = store.PinSnapshot(ctx, source.Prefix, func(snapshot *clientcore.Snapshot) (err error) {
		source.Snapshot = snapshot
		summary, err = writeSnapshot(ctx, source, output)
		return err
	})
	return summary, err
}

// difference is a key of a backup.
type difference struct {
	// Object does not exist if the key has been deleted. Its Data is set for up to maxBufferedSize bytes.
	clientcore.Object
	// base describes the key in Source.Base. Its Data is the range of Object.Data.
	base clientcore.Object
	// isOmitted marks a directory that is unchanged, even in its times.
	isOmitted bool
}

// chunk is a run of differences, whose small contents are read while earlier chunks are written.
type chunk struct {
	differences []difference
	size        int64
	// isRead delivers the result of the read.
	isRead chan error
}

type snapshotWriter struct {
	Source
	*streamWriter
	client *clientcore.Client
	jumps  object.TimeJumps
}

func writeSnapshot(ctx context.Context, source Source, output io.Writer) (Summary, error) {
	summary := Summary{Prefix: source.Prefix, Snapshot: source.Snapshot.GetVersion()}
	if source.Base != nil {
		summary.Base = source.Base.GetVersion()
	}
	if summary.Base >= summary.Snapshot {
		return Summary{}, fmt.Errorf("the base, at version %d, is not older than the snapshot, at version %d: %w", summary.Base, summary.Snapshot, clientcore.ErrInvalid)
	}
	header, err := newHeader(ctx, source.Snapshot, kindOrderedHeader, summary)
	if err != nil {
		return Summary{}, err
	}
	w := snapshotWriter{Source: source, streamWriter: newStreamWriter(output, summary), client: source.Snapshot.GetClient()}
	if err := retryTransient(ctx, w.client, "", func() (err error) {
		w.jumps, err = w.client.ReadTimeJumps(ctx)
		return err
	}); err != nil {
		return Summary{}, err
	}
	group, ctx := errgroup.WithContext(ctx)
	chunks := make(chan *chunk, maxParallelChunks-1)
	group.Go(func() error {
		defer close(chunks)
		return w.findDifferences(ctx, chunks)
	})
	group.Go(func() error {
		err := w.writeHeader(&header)
		for next := range chunks {
			if err = cmp.Or(err, <-next.isRead); err == nil {
				err = w.writeChunk(ctx, next)
			}
			if err != nil {
				break
			}
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return Summary{}, err
	}
	if w.Base == nil && w.Prefix != "" && w.summary.ObjectCount == 0 {
		return Summary{}, newEmptyPrefixError(w.Prefix)
	}
	return w.summary, w.writeTrailer()
}

// findDifferences sends the chunks of all differences in key order, and starts their reads.
func (w *snapshotWriter) findDifferences(ctx context.Context, chunks chan<- *chunk) error {
	next := &chunk{isRead: make(chan error, 1)}
	sendChunk := func() error {
		sent := next
		next = &chunk{isRead: make(chan error, 1)}
		select {
		case chunks <- sent:
			go func() { sent.isRead <- w.readChunk(ctx, sent) }()
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for pair, err := range clientcore.CompareListings(ctx, w.Snapshot, w.Base, w.Prefix) {
		if err != nil {
			return err
		}
		// A directory's times change without its version, and so does a deadline at a jump of log time.
		if pair.First.Version == pair.Second.Version && !object.IsDirectory(pair.Key) && !w.isPostponedSinceBase(&pair.First) {
			continue
		}
		w.jumps.ApplyTo(&pair.First, w.Snapshot.GetVersion())
		next.differences = append(next.differences, difference{
			Object: clientcore.Object{Key: pair.Key, Info: pair.First}, base: clientcore.Object{Key: pair.Key, Info: pair.Second},
		})
		next.size += min(pair.First.Size, maxBufferedSize) + int64(pair.First.GetExtendedSize())
		if len(next.differences) == maxChunkLength || next.size >= maxChunkSize {
			if err := sendChunk(); err != nil {
				return err
			}
		}
	}
	return sendChunk()
}

// isPostponedSinceBase reports whether the entry of an unchanged object has a later deadline than in the backup of Base.
func (w *snapshotWriter) isPostponedSinceBase(info *clientcore.Info) bool {
	_, hasTTL := info.GetExpiry()
	return hasTTL && w.jumps.GetSkippedTime(w.Base.GetVersion(), w.Snapshot.GetVersion()) > 0
}

func (w *snapshotWriter) readChunk(ctx context.Context, c *chunk) error {
	var directories, small, smallBases []*clientcore.Object
	var lengths []int64
	for index := range c.differences {
		d := &c.differences[index]
		if d.Exists() && object.IsDirectory(d.Key) {
			directories = append(directories, &d.Object)
		}
		if d.Size == 0 || d.Size > maxBufferedSize {
			continue
		}
		small = append(small, &d.Object)
		// A shorter object has only one page to compare.
		if d.base.Size > 0 && d.Size > int64(len(zeroPage)) {
			smallBases, lengths = append(smallBases, &d.base), append(lengths, d.Size)
		}
	}
	changeVersions, err := applyDirectoryTimes(ctx, w.client, directories)
	for index := range c.differences {
		d := &c.differences[index]
		d.isOmitted = object.IsDirectory(d.Key) && d.Version == d.base.Version && changeVersions[d.Key] <= w.Base.GetVersion()
	}
	if err == nil {
		err = readContents(ctx, w.Snapshot, small, func(int) int64 { return clientcore.ToEnd })
	}
	if err == nil {
		err = readContents(ctx, w.Base, smallBases, func(index int) int64 { return lengths[index] })
	}
	return err
}

// readContents sets the Data of each of objects to its first bytes in snapshot.
func readContents(ctx context.Context, snapshot *clientcore.Snapshot, objects []*clientcore.Object, getLength func(index int) int64) error {
	if len(objects) == 0 {
		return nil
	}
	reads := make([]clientcore.ReadRequest, len(objects))
	for index := range objects {
		reads[index] = clientcore.ReadRequest{Key: objects[index].Key, Length: getLength(index)}
	}
	return retryTransient(ctx, snapshot.GetClient(), "", func() error {
		results, err := snapshot.ReadMany(ctx, reads...)
		for index, result := range results {
			if result.Version != objects[index].Version {
				return fmt.Errorf("key %q has version %d in a read of the snapshot, and %d in its listing: %w",
					result.Key, result.Version, objects[index].Version, object.ErrCorrupt)
			}
			objects[index].Data = result.Data
		}
		return err
	})
}

func (w *snapshotWriter) writeChunk(ctx context.Context, c *chunk) (err error) {
	for index := range c.differences {
		switch d := &c.differences[index]; {
		case d.isOmitted:
		case !d.Exists():
			err = w.writeEntry(kindDeletion, d.Key, &d.Info)
		case d.Size > maxBufferedSize:
			err = w.writeLargeObject(ctx, d)
		default:
			err = cmp.Or(w.writeEntry(kindRunEntry, d.Key, &d.Info), w.runs.addPages(d.Data, d.base.Data), w.runs.finishContent())
		}
		if err != nil {
			return fmt.Errorf("back up key %q: %w", c.differences[index].Key, err)
		}
	}
	return nil
}
