package objecttest

import (
	"context"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// AdvanceSnapshot returns a snapshot at the current log time.
func (m *Metadata) AdvanceSnapshot(ctx context.Context) (object.Timestamp, error) {
	return m.GetSnapshot(ctx)
}

// ScanPartition visits, in one page, the records that partition would own at the snapshot at.
func (m *Metadata) ScanPartition(_ context.Context, partition cluster.Partition, at object.Timestamp, visit func([]object.KeyedRecord) error) error {
	var records []object.KeyedRecord
	m.mutex.RLock()
	err := m.checkSnapshot(at, false)
	m.visitKeys("", "", func(h *history) bool {
		if record := h.getRecord(at); record != nil && cluster.GetPartition(h.key, partition.Count) == partition.Index {
			records = append(records, object.KeyedRecord{Key: h.key, Record: new(object.TreeReader).FlattenRecord(record)})
		}
		return true
	})
	m.mutex.RUnlock()
	if err != nil {
		return err
	}
	return visit(records)
}
