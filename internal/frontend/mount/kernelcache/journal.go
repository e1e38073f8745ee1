package kernelcache

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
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

// The IDs that deriveNodeID returns have these bits, and no other ID has both.
const derivedIDBits = 3 << 61

// deriveNodeID returns the ID of a file's first node. A successor can compute it, so it needs no record.
func deriveNodeID(salt, fileID uint64) uint64 { return (salt+fileID)&(1<<61-1) | derivedIDBits }

// nodeJournal records the node IDs that cannot be derived in a memory file that the
// supervisor keeps. With it, working directories, bind mounts of subdirectories and
// mounts on files outlive a crash of the worker.
type nodeJournal struct {
	file *os.File
	size int64
	// The file is rewritten when recordCount reaches rewriteCount.
	recordCount, rewriteCount int
}

// journalRecord follows its length, four bytes, in the file. If id is zero, parentID is Table.fileNodeSalt,
// and address.FileID is Table.lastID, or zero from an older release.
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

// journalContent is what a journal says of the nodes of files.
type journalContent struct {
	fileNodeSalt uint64
	// nodeIDs has, by FileID, the node that has last taken the file's name, if that has a record.
	nodeIDs map[uint64]uint64
}

func (c *journalContent) getFileNodeID(fileID uint64) uint64 {
	return cmp.Or(c.nodeIDs[fileID], deriveNodeID(c.fileNodeSalt, fileID))
}

func (t *Table) isJournaled(n *Node) bool {
	return n.isInVolume && n.ID != RootNodeID && n.ID != deriveNodeID(t.fileNodeSalt, n.FileID)
}

func (j *nodeJournal) appendNode(buffer []byte, n *Node) []byte {
	fields := journalRecord{id: n.ID, address: n.Address}
	if n.Directory != nil && n.Directory.lastParent != nil {
		fields.parentID = n.Directory.lastParent.ID
	}
	if n.parent != nil {
		fields.name = n.name
	}
	return j.appendRecord(buffer, &fields)
}

func (j *nodeJournal) appendRecord(buffer []byte, fields *journalRecord) []byte {
	j.recordCount++
	record := codec.Append(nil, fields)
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(record))), record...)
}

// recordNode requires table.mutex. A failed write costs only ESTALE after a crash.
func (j *nodeJournal) recordNode(table *Table, n *Node) {
	if table.isJournaled(n) {
		j.recordChange(table, n)
	}
}

// recordChange is recordNode for a node that needs a record even if its ID is derived.
func (j *nodeJournal) recordChange(table *Table, n *Node) {
	if j == nil || !n.isInVolume {
		return
	}
	if j.recordCount >= j.rewriteCount {
		j.rewrite(table)
	} else {
		j.writeRecords(j.appendNode(nil, n))
	}
}

// rewrite replaces the file's content by the current nodes.
func (j *nodeJournal) rewrite(table *Table) {
	j.size, j.recordCount = 0, 0
	records := j.appendRecord(nil, &journalRecord{parentID: table.fileNodeSalt, address: fstree.Address{FileID: table.lastID}})
	for _, n := range table.nodes {
		if table.isJournaled(n) {
			records = j.appendNode(records, n)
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
	if id&derivedIDBits != derivedIDBits {
		t.skipIDsOfWorker(id)
	}
	return n
}

// skipIDsOfWorker makes later IDs exceed all those of the previous worker that has issued id, including the ones without
// a record. The random part separates workers that find the same id, as they do if the journal is empty or of an older release.
func (t *Table) skipIDsOfWorker(id uint64) {
	const maxIDsPerWorker = 1 << 46
	if t.lastID < id+maxIDsPerWorker {
		t.lastID = id + maxIDsPerWorker + rand.Uint64N(maxIDsPerWorker/4)
	}
}

// RestoreNodes adds the directories and the covered files of the previous worker, and continues file.
func (c *Cache) RestoreNodes(file *os.File) error {
	t := c.nodes
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return fmt.Errorf("read the directory journal: %w", err)
	}
	t.journal = &nodeJournal{file: file}
	records, files := make(map[uint64]journalRecord), journalContent{nodeIDs: make(map[uint64]uint64)}
	for len(data) >= 4 {
		end := 4 + int(binary.LittleEndian.Uint32(data))
		if end > len(data) {
			break
		}
		var record journalRecord
		if err := codec.Decode(data[4:end], &record); err != nil {
			return fmt.Errorf("decode the directory journal: %w", err)
		}
		data = data[end:]
		switch fileID := record.address.FileID; {
		case record.id == 0:
			files.fileNodeSalt = record.parentID
			t.skipIDsOfWorker(fileID)
		case fstree.IsDirectoryKey(record.address.Key):
			records[record.id] = record
		case record.name != "":
			files.nodeIDs[fileID] = record.id
		case files.nodeIDs[fileID] == record.id:
			delete(files.nodeIDs, fileID)
		}
	}
	// Of two nodes with one name or FileID, the kernel uses the newer one.
	ids := slices.Sorted(maps.Keys(records))
	for _, id := range ids {
		t.starts.addInherited(t.restoreNode(id, unix.S_IFDIR, records[id].address))
	}
	for _, id := range ids {
		if parent := t.nodes[records[id].parentID]; parent != nil {
			t.nodes[id].attach(parent, records[id].name)
		}
		if records[id].name == "" {
			t.nodes[id].detach()
		}
	}
	if files.fileNodeSalt != 0 {
		c.restoreCoveredFiles(&files)
	}
	t.RewriteJournal()
	return nil
}

// RewriteJournal records the nodes of a worker that has restored or decoded its predecessor's state.
func (t *Table) RewriteJournal() { t.journal.rewrite(t) }
