package backup

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
)

// layer is one backup of a chain, positioned at the content of entry, or after its trailer.
type layer struct {
	entryReader
	entry *record
}

func (l *layer) advance() (err error) {
	previous := l.entry
	l.entry, err = l.readEntry()
	if err == nil && previous != nil && l.entry != nil && l.entry.key <= previous.key {
		return fmt.Errorf("key %q follows %q: %w", l.entry.key, previous.key, object.ErrCorrupt)
	}
	return err
}

// openChain reads the headers of inputs, and checks that each continues the one before.
func openChain(inputs []io.Reader) (layers []*layer, last record, _ error) {
	for index, input := range inputs {
		l := &layer{entryReader: entryReader{input: bufio.NewReaderSize(input, 256<<10)}}
		header, err := readHeader(l.input)
		switch {
		case err != nil:
		case header.kind != kindOrderedHeader || header.summary.Snapshot == 0:
			err = fmt.Errorf("it has an older format, which cannot be part of a chain: %w", object.ErrInvalid)
		case index == 0 && header.summary.Base != 0:
			err = newIncrementalError(&header)
		case header.summary.Base != last.summary.Snapshot || index > 0 && header.summary.Prefix != last.summary.Prefix:
			err = fmt.Errorf("it has the changes of prefix %q since version %d, and the backup before it has prefix %q at version %d: %w",
				header.summary.Prefix, header.summary.Base, last.summary.Prefix, last.summary.Snapshot, object.ErrInvalid)
		default:
			err = l.advance()
		}
		if err != nil {
			return nil, last, fmt.Errorf("backup %d of the chain: %w", index+1, err)
		}
		layers, last = append(layers, l), header
	}
	return layers, last, nil
}

func newIncrementalError(header *record) error {
	return fmt.Errorf("the backup has only the changes since version %d; pass the full backup and each later one in order: %w",
		header.summary.Base, object.ErrInvalid)
}

// Merge writes the full backup that equals a full one followed by incremental ones. All are in key
// order, so it reads each once, with bounded memory.
func Merge(inputs []io.Reader, output io.Writer) error {
	layers, header, err := openChain(inputs)
	if err != nil {
		return err
	}
	header.summary.Base = 0
	w := newStreamWriter(output, header.summary)
	for err = w.writeHeader(&header); err == nil; {
		// current holds the layers that have the lowest key, from the newest.
		var current []*layer
		for _, l := range slices.Backward(layers) {
			switch {
			case l.entry == nil:
			case len(current) == 0 || l.entry.key < current[0].entry.key:
				current = append(current[:0], l)
			case l.entry.key == current[0].entry.key:
				current = append(current, l)
			}
		}
		if len(current) == 0 {
			return w.writeTrailer()
		}
		if err := w.mergeEntries(current); err != nil {
			return fmt.Errorf("key %q: %w", current[0].entry.key, err)
		}
		for _, l := range current {
			err = cmp.Or(err, l.advance())
		}
	}
	return err
}

// mergeEntries writes the object that layers, from the newest, have under one key, and reads all their contents.
func (w *streamWriter) mergeEntries(layers []*layer) (err error) {
	contents := make([]*contentReader, len(layers))
	for index, l := range layers {
		if l.entry.kind != kindDeletion {
			contents[index] = newContentReader(l.input, l.entry)
		}
	}
	if newest := layers[0].entry; contents[0] != nil {
		err = w.writeEntry(kindRunEntry, newest.key, &newest.info)
		if err == nil {
			err = resolveRange(contents, 0, newest.info.Size, w.runs.addRun)
		}
	}
	// The checksum of the result follows the verification of all that it was made of.
	for _, content := range contents {
		if content != nil && err == nil {
			err = content.finishContent(discardRuns)
		}
	}
	if contents[0] == nil || err != nil {
		return err
	}
	return w.runs.finishContent()
}

// resolveRange passes [start, end) of the first of contents to sink, and takes each runBase from the others.
func resolveRange(contents []*contentReader, start, end int64, sink runSink) error {
	if len(contents) == 0 || contents[0] == nil {
		return errNoBase
	}
	content := contents[0]
	if err := content.readUntil(start, discardRuns); err != nil {
		return err
	}
	return content.readUntil(end, func(kind runKind, length int64, data []byte) error {
		if kind == runBase {
			return resolveRange(contents[1:], content.offset, content.offset+length, sink)
		}
		return sink(kind, length, data)
	})
}

// ChainReader reads the result of Merge. It can seek if its inputs can, by merging them again.
type ChainReader struct {
	inputs []io.Reader
	// starts holds the offset of each input, and is nil if one cannot seek.
	starts []int64
	offset int64
	pipe   *io.PipeReader
	// merged is closed once Merge has returned.
	merged chan struct{}
}

// NewChainReader starts to merge inputs. The caller must call Close.
func NewChainReader(inputs []io.Reader) *ChainReader {
	r := &ChainReader{inputs: inputs}
	for _, input := range inputs {
		if seeker, isSeeker := input.(io.Seeker); isSeeker {
			if start, err := seeker.Seek(0, io.SeekCurrent); err == nil {
				r.starts = append(r.starts, start)
			}
		}
	}
	if len(r.starts) < len(inputs) {
		r.starts = nil
	}
	r.startMerge()
	return r
}

func (r *ChainReader) startMerge() {
	reader, writer := io.Pipe()
	merged := make(chan struct{})
	r.offset, r.pipe, r.merged = 0, reader, merged
	go func() {
		defer close(merged)
		writer.CloseWithError(Merge(r.inputs, writer))
	}()
}

// Read implements io.Reader.
func (r *ChainReader) Read(buffer []byte) (int, error) {
	count, err := r.pipe.Read(buffer)
	r.offset += int64(count)
	return count, err
}

// Seek implements io.Seeker for an offset from the start, and for the current position.
func (r *ChainReader) Seek(offset int64, whence int) (int64, error) {
	switch {
	case r.starts != nil && whence == io.SeekCurrent && offset == 0:
		return r.offset, nil
	case r.starts == nil || whence != io.SeekStart:
		return 0, fmt.Errorf("seek a chain of backups to offset %d with whence %d: %w", offset, whence, errors.ErrUnsupported)
	}
	err := r.Close()
	<-r.merged
	for index, input := range r.inputs {
		_, seekErr := input.(io.Seeker).Seek(r.starts[index], io.SeekStart)
		err = cmp.Or(err, seekErr)
	}
	if err != nil {
		return 0, err
	}
	r.startMerge()
	return io.CopyN(io.Discard, r, offset)
}

// Close ends the merge at its next write.
func (r *ChainReader) Close() error { return r.pipe.Close() }
