package mount

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

const (
	journalFormatVersion = 1
	// minJournalRewriteCount is the number of records that never causes a rewrite.
	minJournalRewriteCount = 4096
)

// nodeJournal records the node IDs of directories in a memory file that the
// supervisor keeps. With it, working directories and bind mounts of
// subdirectories outlive a crash of the worker.
type nodeJournal struct {
	file *os.File
	size int64
	// The file is rewritten when recordCount reaches rewriteCount.
	recordCount, rewriteCount int
}

// journalRecord follows its length, four bytes, in the file.
type journalRecord struct {
	id, parentID uint64
	key          string
}

// Code implements codec.Message.
func (j *journalRecord) Code(c *codec.Coder) {
	codec.FormatVersion(c, "mount journal", journalFormatVersion)
	codec.Uint(c, &j.id)
	codec.Uint(c, &j.parentID)
	codec.String(c, &j.key)
}

func isJournaled(n *node) bool {
	_, isVolume := n.tree.(*volume)
	return isVolume && n.fileType == unix.S_IFDIR && n.parent != nil
}

func (j *nodeJournal) appendRecord(buffer []byte, n *node) []byte {
	j.recordCount++
	record := codec.Append(nil, &journalRecord{n.id, n.parent.id, n.key})
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(record))), record...)
}

// recordNode requires table.mutex. A failed write costs only ESTALE after a crash.
func (j *nodeJournal) recordNode(table *nodeTable, n *node) {
	if j == nil || !isJournaled(n) {
		return
	}
	records := j.appendRecord(nil, n)
	if j.recordCount >= j.rewriteCount {
		records, j.size, j.recordCount = nil, 0, 0
		for _, other := range table.nodes {
			if isJournaled(other) {
				records = j.appendRecord(records, other)
			}
		}
		j.rewriteCount = 2*j.recordCount + len(table.nodes)/16 + minJournalRewriteCount
		_ = j.file.Truncate(0)
	}
	length, _ := j.file.WriteAt(records, j.size)
	j.size += int64(length)
}

// restoreNode adds a node of the previous worker. The kernel's reference count is
// unknown, so the node is never forgotten.
func (t *nodeTable) restoreNode(id uint64, fileType uint32, key string) *node {
	t.nodes[id] = newNode(id, t.nodes[rootNodeID].tree, fileType, key)
	t.nodes[id].lookupCount = math.MaxInt64
	return t.nodes[id]
}

// restoreNodes adds the directories of the previous worker, and continues file.
func (t *nodeTable) restoreNodes(file *os.File) error {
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
		t.restoreNode(record.id, unix.S_IFDIR, record.key)
	}
	for id, record := range records {
		if parent := t.nodes[record.parentID]; parent != nil && parent.key == object.GetParent(record.key) {
			// Of two nodes with one name, the kernel uses the newer one.
			name := strings.TrimSuffix(record.key[len(parent.key):], "/")
			if other := parent.children[name]; other == nil || other.id < id {
				t.nodes[id].attach(parent, name)
			}
		}
	}
	return nil
}
