// Package backup writes one consistent snapshot of a store to a stream, and
// restores it.
//
// A stream is a magic line with the format version, a header record, an entry
// record and its content for each object, and a trailer record. A record is its
// length, its encoding and a checksum; content is followed by a checksum.
//
// Format 3 is in key order, omits holes, and may hold only the changes since another backup.
// A cluster that is not finalized gets format 2, which the previous release can restore. If its root
// has extended attributes, it gets the header of format 3 without a snapshot, and the entries of format 2.
package backup

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

const (
	magic         = "tierstore backup "
	maxRecordSize = 2 << 20
	// maxBufferedSize is the largest object that is held in memory as a whole.
	maxBufferedSize = 1 << 20
)

type recordKind uint8

const (
	kindFirstHeader recordKind = iota
	kindEntry
	kindTrailer
	kindHeader
	kindOrderedHeader
	// kindRunEntry has its content in runs, and kindDeletion has none.
	kindRunEntry
	kindDeletion
)

// formatVersions holds the format that has each kind of header. kindFirstHeader has no ancestors.
var formatVersions = map[recordKind]string{kindFirstHeader: "1", kindHeader: "2", kindOrderedHeader: "3"}

func (k recordKind) isEntry() bool { return k == kindEntry || k == kindRunEntry || k == kindDeletion }

// Summary describes a backup.
type Summary struct {
	Prefix                   string
	ObjectCount, ObjectBytes int64
	// Snapshot is the version of the source cluster that the backup holds.
	Snapshot object.Timestamp
	// Base is the Snapshot of the backup that an incremental one continues, or zero. ObjectCount then includes the deletions.
	Base object.Timestamp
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
	// root belongs to an ordered header. It has one element if the backup is of a whole store whose root has attributes.
	root []object.Attributes
}

// Code implements codec.Message.
func (r *record) Code(c *codec.Coder) {
	codec.Uint(c, &r.kind)
	if r.kind.isEntry() {
		codec.String(c, &r.key)
		r.info.Code(c)
		r.codeExpiry(c)
	} else {
		codec.String(c, &r.summary.Prefix)
		codec.Int(c, &r.summary.ObjectCount)
		codec.Int(c, &r.summary.ObjectBytes)
		codec.Uint(c, &r.summary.Snapshot)
	}
	if r.kind == kindHeader || r.kind == kindOrderedHeader {
		codec.Messages(c, &r.ancestors)
	}
	if r.kind == kindOrderedHeader {
		codec.Uint(c, &r.summary.Base)
		codec.Messages(c, &r.root)
	}
	if c.IsDecoding() && (r.kind > kindDeletion || r.info.Size < 0) {
		c.Fail("unknown record kind or negative size")
	}
}

// codeExpiry ends the entry of an object that has a TTL. Its deadline is in the log time of the source, so that an incremental backup need not repeat it.
func (r *record) codeExpiry(c *codec.Coder) {
	if expiry, hasTTL := r.info.GetExpiry(); hasTTL || c.IsDecoding() && !c.IsAtEnd() {
		expiry.Code(c)
		if c.IsDecoding() {
			r.info.SetExpiry(expiry)
		}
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

func readHeader(input *bufio.Reader) (record, error) {
	line, err := input.ReadSlice('\n')
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
		return record{}, err
	}
	if bytes.HasPrefix(line, []byte(encryptionMagic)) {
		return record{}, fmt.Errorf("the backup is encrypted; pass the file of its private key with --identity: %w", object.ErrPermission)
	}
	if len(line) <= len(magic) || string(line[:len(magic)]) != magic {
		return record{}, fmt.Errorf("input starts with %.20q and is not a backup: %w", line, object.ErrInvalid)
	}
	version := string(line[len(magic) : len(line)-1])
	if !slices.Contains(slices.Collect(maps.Values(formatVersions)), version) {
		return record{}, fmt.Errorf("backup has format version %.20q; this program reads versions 1 to %d: %w", version, len(formatVersions), object.ErrInvalid)
	}
	header, err := readRecord(input)
	if err == nil && formatVersions[header.kind] != version {
		err = fmt.Errorf("backup starts with a record of kind %d: %w", header.kind, object.ErrCorrupt)
	}
	return header, err
}

// entryReader reads the records after a header.
type entryReader struct {
	input *bufio.Reader
	// summary counts the entries so far, and is that of the trailer after the last.
	summary Summary
}

// readEntry returns the next entry, whose content the caller must read, or nil after the last.
func (r *entryReader) readEntry() (*record, error) {
	count, size := r.summary.ObjectCount, r.summary.ObjectBytes
	next, err := readRecord(r.input)
	switch {
	case err != nil:
		return nil, fmt.Errorf("record after object %d: %w", count, err)
	case next.kind.isEntry():
		r.summary.ObjectCount, r.summary.ObjectBytes = count+1, size+next.info.Size
		return &next, nil
	case next.kind != kindTrailer || next.summary.ObjectCount != count || next.summary.ObjectBytes != size:
		return nil, fmt.Errorf("backup has %d objects of %d bytes, its trailer %+v: %w", count, size, next.summary, object.ErrCorrupt)
	}
	r.summary = next.summary
	return nil, checkEnd(r.input)
}

// readEntries calls consume, which must read the content, for each entry.
func readEntries(input *bufio.Reader, consume func(*record) error) (Summary, error) {
	for r := (entryReader{input: input}); ; {
		next, err := r.readEntry()
		if next == nil {
			return r.summary, err
		}
		if err := consume(next); err != nil {
			return Summary{}, fmt.Errorf("key %q: %w", next.key, err)
		}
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
	header, err := readHeader(buffered)
	if err != nil {
		return Summary{}, err
	}
	summary, err := readEntries(buffered, func(entry *record) error {
		if entry.kind != kindDeletion {
			visit(entry.key, &entry.info)
		}
		return readContent(buffered, entry, discardRuns)
	})
	summary.Base = header.summary.Base
	return summary, err
}
