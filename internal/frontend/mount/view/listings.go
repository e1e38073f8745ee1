package view

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// The condition of a listing fails once it is object.MaxTransactionLifetime old, and rm -r of a large tree takes longer. So
// a commit repeats the older listings, and takes the timestamps of those whose result is the same.
const (
	maxListingAge       = object.MaxTransactionLifetime / 3
	maxParallelListings = 64
)

// listedPage is a page that a view has shown. A handover drops it, and its condition then expires.
type listedPage struct {
	request        clientcore.ListRequest
	timestamp      clientcore.Version
	digest         xxh3.Uint128
	conditionIndex int
}

// getPageDigest covers all that readdir shows of page.
func getPageDigest(page *clientcore.ListPage) xxh3.Uint128 {
	var encoded []byte
	for index := range page.Entries {
		entry := &page.Entries[index]
		encoded = binary.LittleEndian.AppendUint64(encoded, entry.FileID)
		encoded = binary.LittleEndian.AppendUint32(encoded, fstree.GetMode(entry.Key, &entry.Info)&^0o7777)
		encoded = append(binary.LittleEndian.AppendUint32(encoded, uint32(len(entry.Key))), entry.Key...)
	}
	if page.HasMore {
		encoded = append(encoded, 0)
	}
	return xxh3.Hash128(encoded)
}

// listCommitted is a listing that becomes a condition. It requires t.mutex.
func (t *Transaction) listCommitted(w waiter, request clientcore.ListRequest) (clientcore.ListPage, error) {
	client := t.volume.Store.Client.Client
	page, err := client.List(w.GetContext(), request)
	conditions := []clientcore.Condition{clientcore.IfPrefixUnchanged(request.Prefix, page.Timestamp)}
	if err == nil && request.Prefix == "" {
		// The keys under the store's root include the internal ones, which change all the time.
		conditions, err = requireSameEntries(w, client, page.Timestamp, "")
	}
	if err == nil {
		t.listedPages = append(t.listedPages, listedPage{request, page.Timestamp, getPageDigest(&page), t.tx.GetConditionCount()})
		t.tx.Require(conditions...)
	}
	return page, err
}

// renewListings precedes the commit. It requires t.mutex.
func (t *Transaction) renewListings(w waiter) error {
	if len(t.listedPages) == 0 {
		return nil
	}
	client := t.volume.Store.Client.Client
	latest, err := client.List(w.GetContext(), clientcore.ListRequest{Prefix: t.volume.Store.Prefix, Limit: 1})
	if err != nil {
		return err
	}
	expiring := slices.DeleteFunc(slices.Clone(t.listedPages), func(listed listedPage) bool {
		return listed.timestamp.Add(maxListingAge) > latest.Timestamp
	})
	return workerpool.ForEach(w.GetContext(), len(expiring), maxParallelListings, func(ctx context.Context, index int) error {
		listed := &expiring[index]
		page, err := client.List(ctx, listed.request)
		if err != nil {
			return err
		} else if getPageDigest(&page) != listed.digest {
			return &clientcore.ConflictError{Key: listed.request.Prefix}
		}
		t.tx.RenewListing(listed.conditionIndex, page.Timestamp)
		return nil
	})
}
