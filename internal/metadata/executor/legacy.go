package executor

import (
	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// A store of format 1 has the same records as one of format 2. Its journal is in
// chunks under legacyJournalPrefix, and its verdicts name partitions by index.
const (
	legacyFormatVersion = 1
	legacyJournalPrefix = "j"
)

type legacyChange struct {
	Version object.Timestamp
	Key     string
}

func (h *legacyChange) Code(c *codec.Coder) {
	codec.Uint(c, &h.Version)
	codec.String(c, &h.Key)
}

type legacyChunk struct {
	Changes   []legacyChange
	Decisions []decision
	Verdicts  []Verdict
}

func (k *legacyChunk) Code(c *codec.Coder) {
	codec.Messages(c, &k.Changes)
	codec.Slice(c, &k.Decisions, func(c *codec.Coder, d *decision) {
		d.ID.Code(c)
		codec.Uint(c, &d.Deadline)
		d.Outcome.Code(c)
	})
	codec.Messages(c, &k.Verdicts)
}

// convertLegacyJournal returns the writes that replace the chunks by segments.
func (e *Executor) convertLegacyJournal(snapshot Snapshot) (pairs []Pair, err error) {
	var converted execution
	err = readPrefix(snapshot, legacyJournalPrefix, "", func(key, value []byte) (bool, error) {
		var chunk legacyChunk
		if err := decodeStored(value, &chunk); err != nil {
			return false, err
		}
		for _, change := range chunk.Changes {
			appendItem(&converted.journal[changeLog], change.Version, change.Key)
		}
		for _, decided := range chunk.Decisions {
			decided.DecidingSlots = e.slots
			converted.appendToJournal(decisionLog, decided.Outcome.Version, &decided)
		}
		for _, verdict := range chunk.Verdicts {
			indexes := verdict.Recipients
			verdict.Recipients = e.slots
			for index := range e.config.Partition.Count {
				if indexes&(1<<index) != 0 {
					verdict.Recipients |= cluster.Partition{Index: index, Count: e.config.Partition.Count}.GetSlots()
				}
			}
			converted.appendToJournal(verdictLog, verdict.Version, &verdict)
		}
		pairs = append(pairs, Pair{Key: getStoreKey(legacyJournalPrefix, string(key))})
		return true, nil
	})
	for log := range converted.journal {
		for _, added := range converted.journal[log].segments {
			pairs = append(pairs, Pair{getJournalKey(log, added.last), added.data})
		}
	}
	return pairs, err
}

// migrateStore computes the summaries from the records, and converts a legacy journal.
func (e *Executor) migrateStore() error {
	m, header := &e.maintenance, &e.maintenance.header
	var pairs []Pair
	err := readSnapshot(e.config.Store, func(snapshot Snapshot) (err error) {
		if header.Format == legacyFormatVersion {
			pairs, err = e.convertLegacyJournal(snapshot)
			if err != nil {
				return err
			}
		}
		var record object.Record
		return readPrefix(snapshot, recordPrefix, "", func(key, value []byte) (bool, error) {
			record = object.Record{}
			isHashed, err := decodeStoredValue(value, &record)
			m.groups[e.getGroup(string(key))].addRecord(xxh3.Hash(key), revision{record: &record, seal: seal{record.ComputeChecksum(), isHashed}}, 1)
			return true, err
		})
	})
	if err == nil {
		header.Format, header.Slots, header.summary = formatVersion, e.slots, m.groups.getTotal(e.slots)
		err = e.config.Store.Write(m.appendHeaderWrites(pairs, header))
	}
	if err != nil {
		return err
	}
	return e.config.Store.Flush()
}
