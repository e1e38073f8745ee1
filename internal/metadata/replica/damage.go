package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// No process takes a damaged entry from another, so such an entry never commits, and its damage stays in one process.
// That process restarts from its disk, and discards its log if the damage is there too (I9).

// damageReport tells the sender of an entry that it did not match its checksum.
type damageReport struct {
	Stream uint8
	Index  uint64
}

func (d *damageReport) Code(c *codec.Coder) {
	codec.Uint(c, &d.Stream)
	codec.Uint(c, &d.Index)
}

// codeSubmission omits the checksum for a reader from before protocol.V5, and then also a submission that is damaged.
func codeSubmission(c *codec.Coder, submission *[]byte) {
	if !c.IsDecoding() && !c.Includes(protocol.V5) {
		submission = new(stream.VerifySubmission(*submission))
	}
	codec.Bytes(c, submission)
}

// addSubmissionChecksums completes a decoded message from before protocol.V5.
func (m *message) addSubmissionChecksums() {
	addChecksums := func(submissions [][]byte) {
		for index, encoded := range submissions {
			submissions[index] = stream.AppendSubmissionChecksum(slices.Clip(encoded))
		}
	}
	if m.Packet != nil {
		addChecksums(m.Packet.Transactions)
	}
	if m.Forward != nil {
		addChecksums(m.Forward.Transactions)
	}
}

// isOwnEntryDamaged is stream.IsDamaged for an entry of this process. The data of a stub is verified when it is read.
func isOwnEntryDamaged(entry *raftpb.Entry) bool {
	return !stream.IsStub(entry) && stream.IsDamaged(entry)
}

func findDamagedEntry(group int, entries []*raftpb.Entry, isDamaged func(*raftpb.Entry) bool) *damageReport {
	if group == controlGroup {
		return nil
	}
	if offset := slices.IndexFunc(entries, isDamaged); offset >= 0 {
		return &damageReport{uint8(group), entries[offset].GetIndex()}
	}
	return nil
}

// findDamage returns the report of an entry in m that does not match its checksum, or nil.
func (m *message) findDamage() (found *damageReport) {
	if m.Transfer != nil && m.Transfer.Suffix != nil {
		found = findDamagedEntry(int(m.Transfer.Group), m.Transfer.Suffix.Raft.GetEntries(), stream.IsDamaged)
	}
	if p := m.Packet; p != nil {
		for index := 0; index < len(p.Raft) && found == nil; index++ {
			found = findDamagedEntry(p.Raft[index].Group, p.Raft[index].Raft.GetEntries(), stream.IsDamaged)
		}
		for index := 0; index < len(p.Chunks) && found == nil; index++ {
			found = findDamagedEntry(int(p.Chunks[index].Stream), p.Chunks[index].Entries, stream.IsDamaged)
		}
	}
	return found
}

// checkReportedEntry stops the replica if its own copy of the entry is damaged. Otherwise the entry is sent again, as after a lost packet.
func (c *consensus) checkReportedEntry(from cluster.NodeID, report *damageReport) {
	if report.Stream >= streamCount {
		return
	}
	entry := c.log.feeds[report.Stream].GetEntry(report.Index)
	if isOwnEntryDamaged(c.groups[report.Stream].GetEntry(report.Index)) || entry != nil && isOwnEntryDamaged(entry.Raft) {
		c.stop(fmt.Errorf("entry %d of stream %d, which node %d has refused: %w", report.Index, report.Stream, from, object.ErrMemoryDamaged))
	}
}

// checkRecoveredEntries finds an entry that was damaged before it was written, and so has a valid frame.
func checkRecoveredEntries(recovered *wal.GroupUpdate) error {
	if damage := findDamagedEntry(recovered.Group, recovered.Entries, isOwnEntryDamaged); damage != nil {
		return fmt.Errorf("entry %d of stream %d in the log does not match its checksum: %w", damage.Index, damage.Stream, object.ErrCorrupt)
	}
	return nil
}
