package backup

import (
	"cmp"
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// largeContent is an open version of a large object. Its zero value is an absent one.
type largeContent struct {
	reader *clientcore.Reader
	// extents holds the layout from the position of the comparison on.
	extents object.Value
	buffer  []byte
}

func (c *largeContent) openContent(ctx context.Context, snapshot *clientcore.Snapshot, key string) error {
	return retryTransient(ctx, snapshot.GetClient(), "", func() error {
		pinned, err := snapshot.Read(ctx, clientcore.ReadRequest{Key: key, Pin: true})
		if err == nil {
			c.reader, c.extents = snapshot.GetClient().NewReader(ctx, pinned), pinned.GetExtents()
			c.buffer = make([]byte, maxBufferedSize)
		}
		return err
	})
}

func (c *largeContent) closeContent() {
	if c.reader != nil {
		// Close never fails.
		_ = c.reader.Close()
	}
}

// dropBytes moves the position by length, which is at most that of the first extent.
func (c *largeContent) dropBytes(length int64) {
	if len(c.extents) > 0 {
		if c.extents[0].Length, c.extents[0].Offset = c.extents[0].Length-length, c.extents[0].Offset+length; c.extents[0].Length == 0 {
			c.extents = c.extents[1:]
		}
	}
}

// readRange returns the part of [start, end) that the object has. The next call overwrites it.
func (c *largeContent) readRange(ctx context.Context, client *clientcore.Client, start, end int64) (data []byte, _ error) {
	if c.reader == nil || start >= c.reader.Size {
		return nil, nil
	}
	data = c.buffer[:min(end, c.reader.Size)-start]
	return data, retryTransient(ctx, client, "", func() error {
		_, err := c.reader.ReadAtContext(ctx, data, start)
		return err
	})
}

// classifyRange returns the next run of content that the layouts alone decide, or runData for one that must be read.
func classifyRange(content, base *largeContent) (kind runKind, length int64) {
	extent := &content.extents[0]
	length = extent.Length
	if len(base.extents) > 0 {
		old := &base.extents[0]
		length = min(length, old.Length)
		if extent.IsStored() && extent.Block == old.Block && extent.Offset == old.Offset {
			kind = runBase
		}
	}
	if !extent.IsStored() && !extent.IsInline() {
		kind = runZeros
	}
	content.dropBytes(length)
	base.dropBytes(length)
	return kind, length
}

// writeLargeObject reads neither holes nor the blocks that the base shares. It compares the other ranges
// with the base too, because destaging and compaction give equal bytes different blocks.
func (w *snapshotWriter) writeLargeObject(ctx context.Context, d *difference) error {
	var content, base largeContent
	defer content.closeContent()
	defer base.closeContent()
	err := content.openContent(ctx, w.Snapshot, d.Key)
	if err == nil && d.base.Size > 0 {
		err = base.openContent(ctx, w.Base, d.Key)
	}
	if err == nil {
		err = w.writeEntry(kindRunEntry, d.Key, &d.Info)
	}
	// The bytes from written to classified must be read.
	var written, classified int64
	copyData := func() {
		for written < classified && err == nil {
			end := min(written+maxBufferedSize, classified)
			data, readErr := content.readRange(ctx, w.client, written, end)
			old, baseErr := base.readRange(ctx, w.client, written, end)
			if err = cmp.Or(readErr, baseErr); err == nil {
				written, err = end, w.runs.addPages(data, old)
			}
		}
	}
	for len(content.extents) > 0 && err == nil {
		kind, length := classifyRange(&content, &base)
		if kind != runData {
			copyData()
			written, err = written+length, cmp.Or(err, w.runs.addRun(kind, length, nil))
		}
		classified += length
	}
	if copyData(); err != nil {
		return err
	}
	if written != d.Size {
		return fmt.Errorf("the layout has %d bytes, expected %d: %w", written, d.Size, object.ErrCorrupt)
	}
	return w.runs.finishContent()
}
