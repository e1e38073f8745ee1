package mount

import (
	"bytes"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

// This file decides whether a rewrite is committed before its first fsync or close.

const (
	// logDelay is how long a log stays uncommitted.
	logDelay = 10 * time.Second
	// maxLineWriteSize is below the buffer sizes of stdio and its equivalents, whose writes may also end in a newline.
	maxLineWriteSize = 2048
	// maxFlattenedSize bounds the memory of flattenRanges.
	maxFlattenedSize = 16 << 20
)

// writePattern tells a log that was opened with mode "w" from a file that is incomplete until its
// close. The flags of their opens are equal, but a log is written sequentially and line by line.
type writePattern struct {
	writeCount, lineWriteCount, intervalCount int
	isAtLineEnd, hasSeek                      bool
}

// recordWrite precedes a write of data at offset to a content of size bytes.
func (p *writePattern) recordWrite(offset, size int64, data []byte) {
	p.hasSeek = p.hasSeek || offset != size
	p.isAtLineEnd = bytes.HasSuffix(data, []byte("\n"))
	p.writeCount++
	if p.isAtLineEnd && len(data) <= maxLineWriteSize {
		p.lineWriteCount++
	}
}

// isDueLog reports whether the content is a log that has been uncommitted for logDelay.
func (p *writePattern) isDueLog() bool {
	return p.intervalCount >= int(logDelay/writeBackDelay) &&
		p.isAtLineEnd && !p.hasSeek && 2*p.lineWriteCount >= p.writeCount
}

// canFlattenRanges reports whether flattenRanges would avoid a commit in the middle of a rewrite.
func (d *writeBuffer) canFlattenRanges() bool {
	return d.isReplacement() && len(d.ranges) >= maxWriteBufferRanges && d.size <= maxFlattenedSize && !d.isMemoryLow()
}

// flattenRanges stores the content of a replacement as one write. After an error the write buffer must be discarded.
func (d *writeBuffer) flattenRanges(w waiter) error {
	err := d.finishUpload(w)
	if err != nil {
		return err
	}
	content, err := d.volume.client.ReadValue(w.GetContext(), d.getValue(clientcore.Value{}))
	if err != nil {
		return err
	}
	d.discard()
	d.ranges, d.lower, d.lowerOffset, d.uploader, d.uploadedSize = nil, clientcore.Value{}, 0, nil, 0
	d.isUploading, d.hasUploadBuffer = false, false
	return d.write(w, 0, content)
}
