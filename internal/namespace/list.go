package namespace

import (
	"context"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
)

// List is lister.List without the marked directories that have keys, which a removal cannot delete yet.
// An empty one is listed, so the removal of every listed key leaves nothing. request.Limit must be positive.
func List(ctx context.Context, lister Lister, request object.ListRequest) (result object.ListPage, _ error) {
	for {
		page, err := lister.List(ctx, request)
		if err != nil {
			return object.ListPage{}, err
		}
		isFull := len(page.Entries) == request.Limit
		if len(page.Entries) > 0 {
			request.After, request.At = page.Entries[len(page.Entries)-1].Key, page.Timestamp
		}
		// The entry after index is still intact when index is examined.
		visible := page.Entries[:0]
		for index := range page.Entries {
			isHidden, err := isHiddenEntry(ctx, lister, &page, index)
			if err != nil {
				return object.ListPage{}, err
			}
			if !isHidden {
				visible = append(visible, page.Entries[index])
			}
		}
		request.Limit -= len(visible)
		if len(result.Entries) > 0 {
			visible = append(result.Entries, visible...) //nolint:gocritic // result is replaced next.
		}
		result = object.ListPage{Entries: visible, HasMore: page.HasMore, Timestamp: page.Timestamp}
		// A page that is not full has reached its limit of bytes.
		if !page.HasMore || len(page.Entries) == 0 || request.Limit == 0 || !isFull && len(result.Entries) > 0 {
			return result, nil
		}
	}
}

func isHiddenEntry(ctx context.Context, lister Lister, page *object.ListPage, index int) (bool, error) {
	entry := &page.Entries[index]
	switch {
	case entry.IsPrefix || !IsMarkedDeleted(entry.Key, &entry.Info):
		return false, nil
	case index+1 < len(page.Entries):
		return strings.HasPrefix(page.Entries[index+1].Key, entry.Key), nil
	case !page.HasMore:
		return false, nil
	}
	below, err := lister.List(ctx, object.ListRequest{Prefix: entry.Key, After: entry.Key, Limit: 1, At: page.Timestamp})
	return len(below.Entries) > 0, err
}
