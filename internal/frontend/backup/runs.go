package backup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/object"
)

// The content of a kindRunEntry is a sequence of runs, and then a checksum of their encoding.
// A run is its kind, its length in 8 bytes, and for runData its bytes.
type runKind uint8

const (
	runData runKind = iota
	runZeros
	// runBase stands for the bytes at the same offset of the object in the previous backup of the chain.
	runBase
	runHeaderSize = 9
)

// runSink receives content in order. length is len(data) for runData, and otherwise data is nil.
type runSink func(kind runKind, length int64, data []byte) error

func discardRuns(runKind, int64, []byte) error { return nil }

// runWriter encodes runs, and joins adjacent ones of one kind.
type runWriter struct {
	output io.Writer
	hash   xxh3.Hasher
	// The pending run has kind and length, and for runData its bytes in data.
	kind   runKind
	length int64
	data   []byte
}

// addRun implements runSink.
func (w *runWriter) addRun(kind runKind, length int64, data []byte) (err error) {
	if kind != w.kind || len(w.data) >= maxBufferedSize {
		err = w.flushRun()
	}
	w.kind, w.length, w.data = kind, w.length+length, append(w.data, data...)
	return err
}

func (w *runWriter) flushRun() error {
	if w.length == 0 {
		return nil
	}
	output := io.MultiWriter(w.output, &w.hash)
	_, headerErr := output.Write(binary.LittleEndian.AppendUint64([]byte{byte(w.kind)}, uint64(w.length)))
	_, err := output.Write(w.data)
	w.length, w.data = 0, w.data[:0]
	return cmp.Or(headerErr, err)
}

// finishContent ends the content of one entry, and prepares for the next.
func (w *runWriter) finishContent() error {
	err := w.flushRun()
	defer w.hash.Reset()
	return cmp.Or(err, binary.Write(w.output, binary.LittleEndian, w.hash.Sum64()))
}

// addPages adds data as the pages that equal those of base, the pages of zeros, and the others.
func (w *runWriter) addPages(data, base []byte) (err error) {
	for offset := 0; offset < len(data) && err == nil; offset += len(zeroPage) {
		switch page := data[offset:min(offset+len(zeroPage), len(data))]; {
		case bytes.Equal(page, zeroPage[:len(page)]):
			err = w.addRun(runZeros, int64(len(page)), nil)
		case bytes.HasPrefix(base[min(offset, len(base)):], page):
			err = w.addRun(runBase, int64(len(page)), nil)
		default:
			err = w.addRun(runData, int64(len(page)), page)
		}
	}
	return err
}

// contentReader decodes the content of one entry.
type contentReader struct {
	input        io.Reader
	hash         *xxh3.Hasher
	offset, size int64
	// The current run has kind, and ends at runEnd.
	kind   runKind
	runEnd int64
	buffer []byte
}

func newContentReader(input io.Reader, entry *record) *contentReader {
	const maxBufferSize = 64 << 10
	r := &contentReader{input: input, hash: xxh3.New(), size: entry.info.Size, buffer: make([]byte, min(entry.info.Size, maxBufferSize))}
	if entry.kind == kindEntry {
		r.runEnd = r.size
	}
	return r
}

func (r *contentReader) readBytes(buffer []byte) error {
	_, err := io.ReadFull(r.input, buffer)
	_, _ = r.hash.Write(buffer)
	return describeReadError(err)
}

func (r *contentReader) readRunHeader() error {
	header := make([]byte, runHeaderSize)
	if err := r.readBytes(header); err != nil {
		return err
	}
	kind, length := runKind(header[0]), binary.LittleEndian.Uint64(header[1:])
	if kind > runBase || length == 0 || length > uint64(r.size-r.offset) {
		return fmt.Errorf("run at offset %d of %d has kind %d and length %d: %w", r.offset, r.size, kind, length, object.ErrCorrupt)
	}
	r.kind, r.runEnd = kind, r.offset+int64(length)
	return nil
}

// readUntil passes the content up to offset end to sink. During a call of sink, r.offset is the start of its run.
func (r *contentReader) readUntil(end int64, sink runSink) (err error) {
	if end > r.size {
		return fmt.Errorf("the previous backup has %d bytes of the object, expected at least %d: %w", r.size, end, object.ErrCorrupt)
	}
	for r.offset < end && err == nil {
		if r.offset == r.runEnd {
			err = r.readRunHeader()
			continue
		}
		length := min(end, r.runEnd) - r.offset
		var data []byte
		if r.kind == runData {
			length = min(length, int64(len(r.buffer)))
			data = r.buffer[:length]
			err = r.readBytes(data)
		}
		if err == nil {
			err = sink(r.kind, length, data)
		}
		r.offset += length
	}
	return err
}

// finishContent passes the rest of the content to sink, and then verifies all of it.
func (r *contentReader) finishContent(sink runSink) error {
	if err := r.readUntil(r.size, sink); err != nil {
		return err
	}
	return verifyChecksum(r.input, r.hash.Sum64())
}

// readContent passes the content of entry to sink, and then verifies it.
func readContent(input io.Reader, entry *record, sink runSink) error {
	if entry.kind == kindDeletion {
		return nil
	}
	return newContentReader(input, entry).finishContent(sink)
}

var errNoBase = fmt.Errorf("content refers to an object that no earlier backup has: %w", object.ErrCorrupt)
