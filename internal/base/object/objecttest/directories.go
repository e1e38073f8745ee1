package objecttest

import (
	"context"

	"tierstore.example/tierstore/internal/base/object"
)

type directoryTable map[string]object.DirectoryTimes

// RecordChange implements object.DirectoryRecorder.
func (d directoryTable) RecordChange(directory string, change object.DirectoryTimes) {
	times := d[directory]
	times.Merge(change)
	d[directory] = times
}

// GetDirectoryTimes implements object.Metadata.
func (m *Metadata) GetDirectoryTimes(_ context.Context, directories []string) ([]object.DirectoryTimes, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	times := make([]object.DirectoryTimes, len(directories))
	for index, directory := range directories {
		times[index] = m.times[directory]
	}
	return times, nil
}
