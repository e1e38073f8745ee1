package executor

import (
	"sort"

	"tierstore.example/tierstore/internal/base/object"
)

// historyItem stands for the oldest revision of entry that earlier items do not.
type historyItem struct {
	entry     *entry
	timestamp object.Timestamp
	// delta is the revision's effect on slot group group.
	delta summary
	group uint8
	// isNewVersion is false for a relayout.
	isNewVersion bool
	// changesEntry is the result of object.ChangesEntry.
	changesEntry bool
}

// history is a queue of items in timestamp order. Its chunks hold at most stepLength
// items and are not empty. One slice would be copied several times for each item.
type history struct {
	chunks [][]historyItem
}

func (h *history) addItem(item historyItem) {
	last := len(h.chunks) - 1
	if last < 0 || len(h.chunks[last]) == cap(h.chunks[last]) {
		h.chunks, last = append(h.chunks, make([]historyItem, 0, stepLength)), last+1
	}
	h.chunks[last] = append(h.chunks[last], item)
}

// takeThrough removes the items at or before timestamp. Later additions do not change them.
func (h *history) takeThrough(timestamp object.Timestamp) (taken [][]historyItem) {
	for len(h.chunks) > 0 {
		first := h.chunks[0]
		count := sort.Search(len(first), func(index int) bool { return first[index].timestamp > timestamp })
		taken = append(taken, first[:count])
		if count < len(first) {
			h.chunks[0] = first[count:]
			break
		}
		h.chunks = dropFirst(h.chunks, 1)
	}
	return taken
}
