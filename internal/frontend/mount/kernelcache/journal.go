package kernelcache

import (
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

const (
	journalFormatVersion = 2
	// minJournalRewriteCount is the number of records that never causes a rewrite.
	minJournalRewriteCount = 4096
)

// nodeJournal records the node IDs of directories and of covered files in a memory file that the
// supervisor keeps. With it, working directories, bind mounts of subdirectories and
// mounts on files outlive a crash of the worker.
type nodeJournal struct {
	file *os.File
	size int64
	// The file is rewritten when recordCount reaches rewriteCount.
	recordCount, rewriteCount int
}

// journalRecord follows its length, four bytes, in the file.
type journalRecord struct {
	id, parentID uint64
	name         string
	address      fstree.Address
}

// Code implements codec.Message.
func (j *journalRecord) Code(c *codec.Coder) {
	codec.FormatVersion(c, "mount journal", journalFormatVersion)
	codec.Uint(c, &j.id)
	codec.Uint(c, &j.parentID)
	codec.String(c, &j.name)
	j.address.Code(c)
}

func isJournaled(n *Node) bool { return n.IsVolumeDirectory() && n.ID != RootNodeID || n.isCovered }

func (j *nodeJournal) appendRecord(buffer []byte, n *Node) []byte {
	j.recordCount++
	fields := journalRecord{id: n.ID, address: n.Address}
	if n.isCovered && n.parent != nil {
		fields.parentID = n.parent.ID
	} else if n.Directory != nil && n.Directory.lastParent != nil {
		fields.parentID = n.Directory.lastParent.ID
	}
	if n.parent != nil {
		fields.name = n.name
	}
	record := codec.Append(nil, &fields)
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(record))), record...)
}

// recordNode requires table.mutex. A failed write costs only ESTALE after a crash.
func (j *nodeJournal) recordNode(table *Table, n *Node) {
	if j == nil || !isJournaled(n) {
		return
	}
	if j.recordCount >= j.rewriteCount {
		j.rewrite(table)
	} else {
		j.writeRecords(j.appendRecord(nil, n))
	}
}

// rewrite replaces the file's content by the current nodes.
func (j *nodeJournal) rewrite(table *Table) {
	var records []byte
	j.size, j.recordCount = 0, 0
	for _, n := range table.nodes {
		if isJournaled(n) {
			records = j.appendRecord(records, n)
		}
	}
	j.rewriteCount = 2*j.recordCount + len(table.nodes)/16 + minJournalRewriteCount
	_ = j.file.Truncate(0)
	j.writeRecords(records)
}

func (j *nodeJournal) writeRecords(records []byte) {
	length, _ := j.file.WriteAt(records, j.size)
	j.size += int64(length)
}

// restoreNode adds a node of the previous worker. The kernel's reference count is
// unknown, so the node is never forgotten.
func (t *Table) restoreNode(id uint64, fileType uint32, at fstree.Address) *Node {
	n := t.newNode(id, t.trees.Volume, fileType, at)
	n.lookupCount = math.MaxInt64
	t.addNode(n)
	// Later IDs must exceed those of the previous worker, including the ones without a record.
	t.lastID = max(t.lastID, id+1<<48)
	return n
}

// RestoreNodes adds the directories of the previous worker, and continues file.
func (t *Table) RestoreNodes(file *os.File) error {
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return fmt.Errorf("read the directory journal: %w", err)
	}
	t.journal = &nodeJournal{file: file}
	records := make(map[uint64]journalRecord)
	for len(data) >= 4 {
		end := 4 + int(binary.LittleEndian.Uint32(data))
		if end > len(data) {
			break
		}
		var record journalRecord
		if err := codec.Decode(data[4:end], &record); err != nil {
			return fmt.Errorf("decode the directory journal: %w", err)
		}
		records[record.id], data = record, data[end:]
	}
	// Of two nodes with one name or FileID, the kernel uses the newer one.
	ids := slices.Sorted(maps.Keys(records))
	for _, id := range ids {
		if at := records[id].address; fstree.IsDirectoryKey(at.Key) {
			t.restoreNode(id, unix.S_IFDIR, at)
		} else {
			n := t.restoreNode(id, unix.S_IFREG, at)
			n.isCovered, n.unopenedLookupCount, n.size = true, 1, unknownSize
		}
	}
	for _, id := range ids {
		if parent := t.nodes[records[id].parentID]; parent != nil {
			t.nodes[id].attach(parent, records[id].name)
		}
		if records[id].name == "" {
			t.nodes[id].detach()
		}
	}
	return nil
}

// RewriteJournal fills the empty journal of a worker that has decoded its predecessor's state.
func (t *Table) RewriteJournal() { t.journal.rewrite(t) }
