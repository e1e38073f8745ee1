// Package backup writes one consistent snapshot of a store to a stream, and
// restores it.
//
// A stream is a magic line with the format version, a header record, an entry
// record and its content for each object, and a trailer record. A record is its
// length, its encoding and a checksum; content is followed by a checksum.
package backup

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

const (
	magic         = "tierstore backup "
	formatVersion = "2"
	// firstFormatVersion has a header of kindFirstHeader, without ancestors.
	firstFormatVersion = "1"
	maxRecordSize      = 2 << 20
	// maxBufferedSize is the largest object that is held in memory as a whole.
	maxBufferedSize = 1 << 20
)

type recordKind uint8

const (
	kindFirstHeader recordKind = iota
	kindEntry
	kindTrailer
	kindHeader
)

// Summary describes a backup.
type Summary struct {
	Prefix                   string
	ObjectCount, ObjectBytes int64
	// Snapshot is the version of the source cluster that the backup holds.
	Snapshot object.Timestamp
}

// ancestor is a directory above a backup's prefix, with its mode and owner.
type ancestor struct {
	key        string
	attributes object.Attributes
}

// Code implements codec.Message.
func (a *ancestor) Code(c *codec.Coder) {
	codec.String(c, &a.key)
	codec.Uint(c, &a.attributes.Mode)
	codec.Uint(c, &a.attributes.UID)
	codec.Uint(c, &a.attributes.GID)
}

type record struct {
	kind recordKind
	// key and info belong to an entry, and summary to the header and the trailer.
	key     string
	info    object.Info
	summary Summary
	// ancestors belong to the header, outermost first.
	ancestors []ancestor
}

// Code implements codec.Message.
func (r *record) Code(c *codec.Coder) {
	codec.Uint(c, &r.kind)
	if r.kind == kindEntry {
		codec.String(c, &r.key)
		r.info.Code(c)
	} else {
		codec.String(c, &r.summary.Prefix)
		codec.Int(c, &r.summary.ObjectCount)
		codec.Int(c, &r.summary.ObjectBytes)
		codec.Uint(c, &r.summary.Snapshot)
	}
	if r.kind == kindHeader {
		codec.Messages(c, &r.ancestors)
	}
	if c.IsDecoding() && (r.kind > kindHeader || r.info.Size < 0) {
		c.Fail("unknown record kind or negative size")
	}
}

func writeRecord(output io.Writer, r *record) error {
	encoded := codec.AppendVersion(make([]byte, 4), r, protocol.First) // The format has no tagged fields.
	binary.LittleEndian.PutUint32(encoded, uint32(len(encoded)-4))
	_, err := output.Write(binary.LittleEndian.AppendUint64(encoded, xxh3.Hash(encoded[4:])))
	return err
}

func writeContent(output io.Writer, content io.Reader) error {
	hash := xxh3.New()
	if _, err := io.Copy(io.MultiWriter(output, hash), content); err != nil {
		return err
	}
	return binary.Write(output, binary.LittleEndian, hash.Sum64())
}

var errTruncated = fmt.Errorf("backup ends before its trailer: %w", object.ErrCorrupt)

func describeReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errTruncated
	}
	return err
}

func verifyChecksum(input io.Reader, actual uint64) error {
	var expected uint64
	if err := binary.Read(input, binary.LittleEndian, &expected); err != nil {
		return describeReadError(err)
	}
	if actual != expected {
		return fmt.Errorf("checksum is %016x, expected %016x: %w", actual, expected, object.ErrCorrupt)
	}
	return nil
}

func readRecord(input io.Reader) (r record, _ error) {
	var size uint32
	if err := binary.Read(input, binary.LittleEndian, &size); err != nil {
		return r, describeReadError(err)
	}
	if size > maxRecordSize {
		return r, fmt.Errorf("record has %d bytes, limit %d: %w", size, maxRecordSize, object.ErrCorrupt)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(input, encoded); err != nil {
		return r, describeReadError(err)
	}
	if err := verifyChecksum(input, xxh3.Hash(encoded)); err != nil {
		return r, err
	}
	return r, codec.Decode(encoded, &r)
}

// readContent copies size bytes to output, and then verifies them.
func readContent(input io.Reader, output io.Writer, size int64) error {
	hash := xxh3.New()
	if _, err := io.CopyN(output, io.TeeReader(input, hash), size); err != nil {
		return describeReadError(err)
	}
	return verifyChecksum(input, hash.Sum64())
}

func readHeader(input *bufio.Reader) (record, error) {
	line, err := input.ReadSlice('\n')
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
		return record{}, err
	}
	if len(line) <= len(magic) || string(line[:len(magic)]) != magic {
		return record{}, fmt.Errorf("input starts with %.20q and is not a backup: %w", line, object.ErrInvalid)
	}
	version := string(line[len(magic) : len(line)-1])
	headerKind, isKnown := map[string]recordKind{firstFormatVersion: kindFirstHeader, formatVersion: kindHeader}[version]
	if !isKnown {
		return record{}, fmt.Errorf("backup has format version %.20q; this program reads versions %s and %s: %w",
			version, firstFormatVersion, formatVersion, object.ErrInvalid)
	}
	header, err := readRecord(input)
	if err == nil && header.kind != headerKind {
		err = fmt.Errorf("backup starts with a record of kind %d: %w", header.kind, object.ErrCorrupt)
	}
	return header, err
}

// readEntries calls consume, which must read the content, for each entry.
func readEntries(input *bufio.Reader, consume func(*record) error) (Summary, error) {
	var count, size int64
	for {
		next, err := readRecord(input)
		if err != nil {
			return Summary{}, fmt.Errorf("record after object %d: %w", count, err)
		}
		if next.kind != kindEntry {
			if next.kind != kindTrailer || next.summary.ObjectCount != count || next.summary.ObjectBytes != size {
				return Summary{}, fmt.Errorf("backup has %d objects of %d bytes, its trailer %+v: %w", count, size, next.summary, object.ErrCorrupt)
			}
			return next.summary, checkEnd(input)
		}
		if err := consume(&next); err != nil {
			return Summary{}, fmt.Errorf("key %q: %w", next.key, err)
		}
		count, size = count+1, size+next.info.Size
	}
}

// checkEnd accepts only zeros after the trailer, with which a tape or dd pads its last block.
func checkEnd(input *bufio.Reader) error {
	for {
		next, err := input.ReadByte()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case next != 0:
			return fmt.Errorf("input continues after the backup's trailer; pass concatenated backups one by one: %w", object.ErrInvalid)
		}
	}
}

// Verify reads a whole backup and checks its checksums.
func Verify(input io.Reader) (Summary, error) { return List(input, func(string, *object.Info) {}) }

// List is Verify, and calls visit for each object in the order of the backup.
func List(input io.Reader, visit func(key string, info *object.Info)) (Summary, error) {
	buffered := bufio.NewReaderSize(input, maxBufferedSize)
	if _, err := readHeader(buffered); err != nil {
		return Summary{}, err
	}
	return readEntries(buffered, func(entry *record) error {
		visit(entry.key, &entry.info)
		return readContent(buffered, io.Discard, entry.info.Size)
	})
}
