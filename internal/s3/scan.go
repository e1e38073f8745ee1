package s3

import "tierstore.example/tierstore/client"

// scanSnapshot passes the entries of listRequest, all from the snapshot that it
// returns, to visit until visit returns false.
func (r *request) scanSnapshot(listRequest client.ListRequest, visit func(*client.ListEntry) bool) (client.Version, error) {
	for {
		page, err := r.store.List(r.Context(), listRequest)
		if err != nil {
			return 0, err
		}
		for index := range page.Entries {
			if !visit(&page.Entries[index]) {
				return page.Timestamp, nil
			}
			listRequest.After = page.Entries[index].Key
		}
		if !page.HasMore {
			return page.Timestamp, nil
		}
		listRequest.At, listRequest.Limit = page.Timestamp, min(2*listRequest.Limit, client.MaxListLimit)
	}
}

// listVisibleEntries returns the first listRequest.Limit entries that satisfy
// isVisible, and whether another one follows.
func (r *request) listVisibleEntries(listRequest client.ListRequest, isVisible func(*client.ListEntry) bool) (entries []client.ListEntry, isTruncated bool, err error) {
	limit := listRequest.Limit
	// The margin usually covers the hidden entries and the one that proves truncation.
	listRequest.Limit = min(limit+limit/16+2, client.MaxListLimit)
	_, err = r.scanSnapshot(listRequest, func(entry *client.ListEntry) bool {
		if !isVisible(entry) {
			return true
		}
		if len(entries) == limit {
			isTruncated = limit > 0
			return false
		}
		entries = append(entries, *entry)
		return true
	})
	return entries, isTruncated, err
}
