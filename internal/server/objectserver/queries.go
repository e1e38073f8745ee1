package objectserver

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func (s *Server) listKeys(ctx context.Context, request *transport.Request, list *object.ListRequest) (codec.Message, error) {
	if list.Limit < 1 || list.Limit > object.MaxListLimit {
		return nil, fmt.Errorf("list limit %d is outside 1..%d: %w", list.Limit, object.MaxListLimit, object.ErrInvalid)
	}
	if length := max(len(list.Prefix), len(object.GetObjectKey(list.After)), len(list.Delimiter)); length > object.MaxKeyLength {
		return nil, fmt.Errorf("list prefix, start or delimiter has %d bytes, limit %d: %w", length, object.MaxKeyLength, object.ErrTooLarge)
	}
	if err := checkReadable(request, list.Prefix); err != nil {
		return nil, err
	}
	page, err := s.listVisibleKeys(ctx, request, *list)
	if err == nil && list.At == 0 && s.advanceIdleLog(ctx, page.Timestamp) {
		page, err = s.listVisibleKeys(ctx, request, *list)
	}
	if err != nil {
		return nil, fmt.Errorf("list prefix %q: %w", list.Prefix, err)
	}
	size := 0
	for index := range page.Entries {
		entry := &page.Entries[index]
		size += len(entry.Key) + (&object.Record{Info: entry.Info}).GetMemorySize()
		if size > clientwire.MaxReadSize {
			page.Entries, page.HasMore = page.Entries[:index], true
			break
		}
	}
	return &page, nil
}

// advanceIdleLog commits a transaction without effect if the latest snapshot, at timestamp, is
// old, and reports whether it did. IfPrefixUnchanged counts a listing's age from its snapshot.
func (s *Server) advanceIdleLog(ctx context.Context, timestamp object.Timestamp) bool {
	// The short timeout keeps listings available while commits are not.
	const maxSnapshotAge, timeout = 3 * time.Second, 500 * time.Millisecond
	if timestamp.Add(maxSnapshotAge) >= s.config.Metadata.GetLogTime() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	transaction := s.newTransaction()
	transaction.Conditions = []object.Condition{{Kind: object.IfVersion, Key: object.ReservedPrefix + "idle"}}
	_, err := s.config.Metadata.Submit(ctx, transaction)
	return err == nil
}

// listVisibleKeys returns the first page that has an entry which the caller may see.
func (s *Server) listVisibleKeys(ctx context.Context, request *transport.Request, list object.ListRequest) (object.ListPage, error) {
	for {
		page, err := s.config.Metadata.List(ctx, list)
		if err != nil || len(page.Entries) == 0 {
			return page, err
		}
		list.After, list.At = page.Entries[len(page.Entries)-1].Key, page.Timestamp
		page.Entries = slices.DeleteFunc(page.Entries, func(entry object.ListEntry) bool { return isHidden(request.Credential, entry.Key) })
		if len(page.Entries) > 0 || !page.HasMore {
			return page, nil
		}
	}
}

func (s *Server) getSnapshot(ctx context.Context, _ *transport.Request, _ *codec.Empty) (codec.Message, error) {
	at, err := s.config.Metadata.GetSnapshot(ctx)
	return &clientwire.SnapshotReply{At: at}, err
}

// getUsage gives every credential the totals of the whole store, which are all that statfs can show.
func (s *Server) getUsage(ctx context.Context, _ *transport.Request, _ *codec.Empty) (codec.Message, error) {
	total, err := s.GetUsage(ctx)
	return (*object.UsageReply)(&total), err
}

// GetUsage returns the usage of the whole store.
func (s *Server) GetUsage(ctx context.Context) (total object.Usage, _ error) {
	for partition := range s.config.Cluster.GetMap().Partitions {
		usage, err := s.config.Metadata.GetUsage(ctx, partition)
		if err != nil {
			return object.Usage{}, fmt.Errorf("get usage of partition %d: %w", partition, err)
		}
		total.Add(&usage)
	}
	// A client gets the retained versions apart from the objects.
	total.ObjectCount, total.ObjectBytes = total.ObjectCount-total.RetainedCount, total.ObjectBytes-total.RetainedBytes
	return total, nil
}

func (s *Server) locateObject(ctx context.Context, request *transport.Request, read *clientwire.Read) (codec.Message, error) {
	if err := checkKey(request, read.Key); err != nil {
		return nil, err
	}
	record, _, err := object.Lookup(ctx, s.config.Metadata, read.Key, 0)
	if err == nil && record == nil {
		err = object.ErrNotFound
	}
	if err != nil {
		return nil, fmt.Errorf("locate key %q: %w", read.Key, err)
	}
	extents := extentReader{server: s}
	defer extents.release()
	value, err := object.ReadExtents(ctx, &extents, read.Key, record, 0, record.Size)
	if err != nil {
		return nil, err
	}
	content, err := s.config.Storage.Locate(ctx, read.Key, value)
	if err != nil {
		return nil, fmt.Errorf("locate key %q: %w", read.Key, err)
	}
	locations := clientwire.Locations{Description: content.String()}
	locations.Content, err = json.Marshal(content)
	if err != nil {
		return nil, err
	}
	if clusterMap := s.config.Cluster.GetMap(); len(clusterMap.Partitions) > 0 {
		for _, id := range clusterMap.Partitions[cluster.GetPartition(read.Key, len(clusterMap.Partitions))] {
			if node := clusterMap.GetNode(id); node != nil {
				locations.Executors = append(locations.Executors, node.Name)
			}
		}
	}
	encoded, err := json.Marshal(locations)
	return &clientwire.DataReply{Data: encoded}, err
}
