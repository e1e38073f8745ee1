package direct

import (
	"sync"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/directformat"
)

// A generation of unread reports has up to maxReportMemory bytes, in which each counts reportOverhead more than its length.
const maxReportMemory, reportOverhead = 8 << 20, 96

type reportKey struct {
	offset uint64
	userID uint32
}

// reportTable keeps the report of a commit until its caller reads it, or until a generation of later ones is unread too.
// The zero value is ready for use.
type reportTable struct {
	mutex             sync.Mutex
	current, previous map[reportKey][]byte
	// currentSize is the memory of current.
	currentSize int
}

func (t *reportTable) addReport(userID uint32, report *directformat.Report) {
	encoded := report.Append(nil)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil || t.currentSize >= maxReportMemory {
		t.previous, t.current, t.currentSize = t.current, make(map[reportKey][]byte), 0
	}
	t.current[reportKey{uint64(directformat.GetReportOffset(report.ID)), userID}] = encoded
	t.currentSize += len(encoded) + reportOverhead
}

// takeReport removes a report of up to maxSize bytes and returns it.
func (t *reportTable) takeReport(key reportKey, maxSize int) ([]byte, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	encoded, isCurrent := t.current[key]
	if !isCurrent {
		encoded = t.previous[key]
	}
	switch {
	case encoded == nil:
		return nil, unix.ESTALE
	case len(encoded) > maxSize:
		return nil, unix.EINVAL
	case isCurrent:
		t.currentSize -= len(encoded) + reportOverhead
	}
	delete(t.current, key)
	delete(t.previous, key)
	return encoded, nil
}
