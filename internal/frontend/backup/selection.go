package backup

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"filippo.io/age"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
)

// Selection is one key, or the keys that start with a prefix. The zero value selects every key.
type Selection struct {
	Prefix string
	// IsExact selects only the key that equals Prefix.
	IsExact bool
}

// Contains reports whether key is selected.
func (s Selection) Contains(key string) bool {
	return key == s.Prefix || !s.IsExact && strings.HasPrefix(key, s.Prefix)
}

// keyMapping replaces the selected prefix by destination.
type keyMapping struct {
	Selection
	destination string
}

// newKeyMapping resolves options for a backup of backupPrefix.
func newKeyMapping(options *Options, backupPrefix string) (keyMapping, error) {
	m := keyMapping{options.Selection, options.Destination}
	if m.Selection == (Selection{}) {
		m.Prefix = backupPrefix
	}
	switch {
	case m.destination == "":
		m.destination = m.Prefix
	case m.Prefix == "" || object.IsDirectory(m.Prefix):
		m.destination = object.GetDirectoryPrefix(m.destination)
	case object.IsDirectory(m.destination):
		m.destination += m.Prefix[len(object.GetParent(m.Prefix)):]
	}
	suffix, isWider := strings.CutPrefix(backupPrefix, m.Prefix)
	if isWider && !m.IsExact {
		m.Prefix += suffix
		m.destination += suffix
	}
	if m.isMove() && (Selection{m.destination, m.IsExact}).Contains(object.ReservedPrefix) ||
		strings.HasPrefix(m.destination, object.ReservedPrefix) {
		return m, fmt.Errorf("destination %q overlaps the reserved prefix %q: %w",
			m.destination, object.ReservedPrefix, object.ErrInvalid)
	}
	return m, nil
}

func (m *keyMapping) isMove() bool { return m.destination != m.Prefix }

func (m *keyMapping) mapKey(key string) string { return m.destination + key[len(m.Prefix):] }

// getParent returns the directory that receives the top-level objects.
func (m *keyMapping) getParent() string {
	if m.Prefix == "" {
		return m.destination
	}
	return object.GetParent(m.destination)
}

// scanSelection verifies the rest of input, adds the directories above the selection to
// header.ancestors, and copies the selected entries with a trailer to output. A backup has
// no order, so those directories can follow the objects that they protect.
func scanSelection(input *bufio.Reader, header *record, selection Selection, output io.Writer, visit func(*record) error) error {
	buffered := bufio.NewWriterSize(output, maxBufferedSize)
	trailer := record{kind: kindTrailer}
	summary, err := readEntries(input, func(entry *record) error {
		if !selection.Contains(entry.key) {
			if object.IsDirectory(entry.key) && strings.HasPrefix(selection.Prefix, entry.key) {
				header.ancestors = append(header.ancestors, ancestor{entry.key, entry.info.GetAccess()})
			}
			return readContent(input, entry, discardRuns)
		}
		trailer.summary.ObjectCount++
		trailer.summary.ObjectBytes += entry.info.Size
		if err := cmp.Or(visit(entry), writeRecord(buffered, entry)); err != nil {
			return err
		}
		return readContent(io.TeeReader(input, buffered), entry, discardRuns)
	})
	if err != nil {
		return err
	}
	if trailer.summary.ObjectCount == 0 && selection != (Selection{Prefix: summary.Prefix}) {
		return fmt.Errorf("no key in the backup of prefix %q matches %q: %w",
			summary.Prefix, selection.Prefix, object.ErrNotFound)
	}
	// Each ancestor is a prefix of the next, except the root.
	slices.SortFunc(header.ancestors, func(a, b ancestor) int {
		return cmp.Compare(strings.TrimPrefix(a.key, object.RootKey), strings.TrimPrefix(b.key, object.RootKey))
	})
	trailer.summary.Snapshot = summary.Snapshot
	return cmp.Or(writeRecord(buffered, &trailer), buffered.Flush())
}

// verifyInput runs scanSelection, and then points r.input at the first entry again. If source,
// which r.input reads, cannot seek, the selected entries pass through r.spool.
func (r *restorer) verifyInput(source io.Reader, header *record, visit func(*record) error) (err error) {
	var offset int64
	file, canSeek := source.(io.ReadSeeker)
	if canSeek {
		offset, err = file.Seek(0, io.SeekCurrent)
		offset -= int64(r.input.Buffered())
	}
	scan := func(output io.Writer) error { return scanSelection(r.input, header, r.Selection, output, visit) }
	if canSeek && err == nil {
		err = scan(io.Discard)
	} else {
		offset = 0
		file, err = r.writeSpool(scan)
	}
	if err != nil {
		return fmt.Errorf("verify the backup before restoring: %w", err)
	}
	r.rewindInput = func() error {
		r.input.Reset(file)
		_, err := file.Seek(offset, io.SeekStart)
		return err
	}
	return r.rewindInput()
}

// writeSpool fills r.spool by write, and returns a reader of it. The spool is encrypted to a
// key that only this process has, so the objects of an encrypted backup reach no disk as plaintext.
func (r *restorer) writeSpool(write func(io.Writer) error) (io.ReadSeeker, error) {
	identity, err := age.GenerateHybridIdentity()
	if err == nil {
		r.spool, err = diskio.CreateUnlinkedFile("")
	}
	if err != nil {
		return nil, fmt.Errorf("create a temporary file for the selected objects: %w", err)
	}
	reader := &decryptingReader{source: sourceReader{Reader: r.spool}, identities: []age.Identity{identity}}
	return reader, Encrypt(r.spool, []age.Recipient{identity.Recipient()}, write)
}

// visitKeys passes each restored key to visit, if verifyInput has run.
func (r *restorer) visitKeys(visit func(key string)) error {
	if r.rewindInput == nil {
		return nil
	}
	_, err := readEntries(r.input, func(entry *record) error {
		if r.Contains(entry.key) {
			visit(r.mapKey(entry.key))
		}
		return readContent(r.input, entry, discardRuns)
	})
	return cmp.Or(err, r.rewindInput())
}
