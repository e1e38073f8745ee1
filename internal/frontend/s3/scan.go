package s3

import (
	"context"
	"strings"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// probeConcurrency bounds the listings that one request has in flight.
	probeConcurrency = 32
	// A listing of sweepLength keys costs about as much as minSweptCount of one key.
	sweepLength   = 1000
	minSweptCount = 32
)

// scanPages passes the pages of listRequest, all from the snapshot that it returns,
// to visit until visit returns false.
func (s *Server) scanPages(ctx context.Context, listRequest clientcore.ListRequest, visit func(*clientcore.ListPage) (bool, error)) (clientcore.Version, error) {
	for {
		page, err := s.store.List(ctx, listRequest)
		if err != nil {
			return 0, err
		}
		if len(page.Entries) > 0 {
			listRequest.After = page.Entries[len(page.Entries)-1].Key
		}
		continues, err := visit(&page)
		if err != nil || !continues || !page.HasMore {
			return page.Timestamp, err
		}
		listRequest.At, listRequest.Limit = page.Timestamp, min(2*listRequest.Limit, clientcore.MaxListLimit)
	}
}

// scanSnapshot is scanPages for one entry at a time.
func (s *Server) scanSnapshot(ctx context.Context, listRequest clientcore.ListRequest, visit func(*clientcore.ListEntry) bool) (clientcore.Version, error) {
	return s.scanPages(ctx, listRequest, func(page *clientcore.ListPage) (bool, error) {
		for index := range page.Entries {
			if !visit(&page.Entries[index]) {
				return false, nil
			}
		}
		return true, nil
	})
}

// listVisibleEntries returns the first listRequest.Limit entries that
// selectVisible, if it is not nil, returns of their page, and whether another follows.
func (r *request) listVisibleEntries(listRequest clientcore.ListRequest, selectVisible func(*clientcore.ListPage) ([]clientcore.ListEntry, error)) (entries []clientcore.ListEntry, isTruncated bool, err error) {
	limit := listRequest.Limit
	if err := r.reserveBuffer(int64(limit) * listEntryCost); err != nil {
		return nil, false, err
	}
	// The margin usually covers the hidden entries and the one that proves truncation.
	listRequest.Limit = min(limit+limit/16+2, clientcore.MaxListLimit)
	_, err = r.scanPages(r.Context(), listRequest, func(page *clientcore.ListPage) (_ bool, err error) {
		if selectVisible != nil {
			page.Entries, err = selectVisible(page)
		}
		entries = append(entries, page.Entries...)
		size := 0
		for index := range page.Entries {
			size += len(page.Entries[index].Key) + page.Entries[index].GetExtendedSize()
		}
		r.setBufferedSize(r.bufferedSize + int64(size))
		return len(entries) <= limit, err
	})
	return entries[:min(len(entries), limit)], limit > 0 && len(entries) > limit, err
}

// selectObjectsAndPrefixes returns the S3 objects of page, and the common prefixes
// that have one at the page's snapshot. An implicit directory can outlast its last
// key, so its marker alone proves nothing.
func (r *request) selectObjectsAndPrefixes(page *clientcore.ListPage) ([]clientcore.ListEntry, error) {
	isVisible := make([]bool, len(page.Entries))
	var uncertain []int
	for index := range page.Entries {
		entry := &page.Entries[index]
		isVisible[index] = isVisibleObject(entry.Key, &entry.Info)
		if !isVisible[index] && entry.IsPrefix {
			uncertain = append(uncertain, index)
		}
	}
	uncertain, err := r.sweepPrefixes(page, uncertain, isVisible)
	if err == nil {
		err = r.probePrefixes(page, uncertain, isVisible)
	}
	visible := page.Entries[:0]
	for index, entry := range page.Entries {
		if isVisible[index] {
			visible = append(visible, entry)
		}
	}
	return visible, err
}

// sweepPrefixes sets isVisible for the common prefixes at the indexes uncertain from
// listings without a delimiter, while each covers many. It returns the indexes left.
func (r *request) sweepPrefixes(page *clientcore.ListPage, uncertain []int, isVisible []bool) ([]int, error) {
	getPrefix := func() string { return page.Entries[uncertain[0]].Key }
	for sweptCount := len(uncertain); min(sweptCount, len(uncertain)) >= minSweptCount; sweptCount -= len(uncertain) {
		sweptCount = len(uncertain)
		below, err := r.store.List(r.Context(), clientcore.ListRequest{
			Prefix: r.getBucketKey() + r.getKeyParameter("prefix"), After: getPrefix(), Limit: sweepLength, At: page.Timestamp,
		})
		if err != nil {
			return nil, err
		}
		for index := range below.Entries {
			entry := &below.Entries[index]
			for len(uncertain) > 0 && entry.Key > getPrefix() && !strings.HasPrefix(entry.Key, getPrefix()) {
				uncertain = uncertain[1:]
			}
			if len(uncertain) > 0 && strings.HasPrefix(entry.Key, getPrefix()) && isVisibleObject(entry.Key, &entry.Info) {
				isVisible[uncertain[0]], uncertain = true, uncertain[1:]
			}
		}
	}
	return uncertain, nil
}

// probePrefixes sets isVisible for the common prefixes at the indexes uncertain, with a listing each.
func (r *request) probePrefixes(page *clientcore.ListPage, uncertain []int, isVisible []bool) error {
	group, ctx := errgroup.WithContext(r.Context())
	group.SetLimit(probeConcurrency)
	for _, index := range uncertain {
		group.Go(func() error {
			prefix := page.Entries[index].Key
			_, err := r.scanSnapshot(ctx, clientcore.ListRequest{Prefix: prefix, After: prefix, Limit: 2, At: page.Timestamp}, func(below *clientcore.ListEntry) bool {
				isVisible[index] = isVisibleObject(below.Key, &below.Info)
				return !isVisible[index]
			})
			return err
		})
	}
	return group.Wait()
}
