package namespace

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/base/object"
)

const maxPageLength = 1000

// Directory is the result of ReadDirectory.
type Directory struct {
	// Marker has the Version zero if it is absent.
	Marker object.ListEntry
	// RemainingKey is the first key that keeps the directory from being empty, or "".
	RemainingKey string
	// Timestamp is the snapshot of the first page.
	Timestamp object.Timestamp
}

// IsEmpty reports whether no key remains.
func (d *Directory) IsEmpty() bool { return d.RemainingKey == "" }

// GetCondition returns the condition under which the directory is the same at a commit.
func (d *Directory) GetCondition() object.Condition {
	return object.Condition{Kind: object.IfPrefixUnchanged, Key: d.Marker.Key, Version: d.Timestamp}
}

// ReadDirectory lists directory up to the first key that remains. isRemoved, unless it is nil,
// gets each entry other than the marker in order, and says whether the caller removes it.
func ReadDirectory(ctx context.Context, lister Lister, directory string, isRemoved func(*object.ListEntry) bool) (Directory, error) {
	result := Directory{Marker: object.ListEntry{Key: directory}}
	for request := (object.ListRequest{Prefix: directory, Limit: 2}); ; request.Limit = min(8*request.Limit, maxPageLength) {
		page, err := lister.List(ctx, request)
		if err != nil {
			return result, fmt.Errorf("list directory %q: %w", directory, err)
		}
		if request.After == "" {
			result.Timestamp = page.Timestamp
		}
		for index := range page.Entries {
			entry := &page.Entries[index]
			request.After = entry.Key
			if entry.Key == directory {
				result.Marker = *entry
			} else if isRemoved == nil || !isRemoved(entry) {
				result.RemainingKey = entry.Key
				return result, nil
			}
		}
		if !page.HasMore || len(page.Entries) == 0 {
			return result, nil
		}
	}
}
