package objecttest

import "tierstore.example/tierstore/internal/base/object"

// GetPolicies implements object.PolicyState.
func (s state) GetPolicies() *object.PolicySet { return s.policies }

func (m *Metadata) retainVersion(key string, replaced *object.Record, end object.Timestamp) {
	if replaced != nil && m.policies.RetainsVersion(key, replaced.Version, end) {
		retained := revision{end, object.NewRetainedRecord(replaced, end)}
		m.keys.ReplaceOrInsert(&history{key: object.GetRetainedKey(key, replaced.Version), revisions: []revision{retained}})
	}
}

func (m *Metadata) getPastRecord(key string, at object.Timestamp) (record *object.Record) {
	if current := m.getRecord(key, 0); current != nil && current.Version <= at {
		return current
	}
	m.visitKeys(object.GetRetainedVersionsPrefix(key), object.GetRetainedKey(key, at), func(h *history) bool {
		if retained := h.getRecord(0); retained != nil && retained.GetRetainedEnd() > at {
			record = retained.GetPastRecord()
		}
		return false
	})
	return record
}

// changePolicies also deletes the versions that no policy needs any more. It follows no schedule, and lets no pin expire.
func (m *Metadata) changePolicies(transaction *object.Transaction, version object.Timestamp) {
	m.policies = m.policies.ApplyChange(transaction, version)
	var unneeded []*history
	m.visitKeys(object.RetainedPrefix, "", func(h *history) bool {
		record := h.getRecord(0)
		if record == nil || !m.policies.RetainsVersion(object.GetObjectKey(h.key), record.Version, record.GetRetainedEnd()) {
			unneeded = append(unneeded, h)
		}
		return true
	})
	for _, h := range unneeded {
		m.keys.Delete(h)
	}
}
