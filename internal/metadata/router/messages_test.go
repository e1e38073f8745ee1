package router

import (
	"testing"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/replica"
)

func FuzzHeartbeatRequest(f *testing.F) {
	codectest.FuzzMessage(f, heartbeatRequest{Incarnation: 1, MapVersion: 2})
}

func FuzzHeartbeatResponse(f *testing.F) {
	codectest.FuzzMessage(f, heartbeatResponse{LogTime: 1, IsServing: true, State: []byte("{}")})
}

func FuzzLookupRequest(f *testing.F) {
	codectest.FuzzMessage(f, lookupRequest{Lookup: replica.Lookup{Key: "a", At: 1}, CachedRevision: 2})
}

func FuzzLookupResponse(f *testing.F) {
	codectest.FuzzMessage(f, lookupResponse{IsUnchanged: true}, lookupResponse{Record: newRecord(1)})
}

func FuzzHoldersResponse(f *testing.F) {
	codectest.FuzzMessage(f, holdersResponse{Nodes: []cluster.NodeID{1}})
}

func FuzzSnapshotResponse(f *testing.F) { codectest.FuzzMessage(f, snapshotResponse{Timestamp: 1}) }

func FuzzListRequest(f *testing.F) {
	codectest.FuzzMessage(f, listRequest{cluster.Partition{Index: 1, Count: 3}, object.ListRequest{Prefix: "a/", After: "a/b", Delimiter: "/", Limit: 2, At: 3}, "a/c"})
}

func FuzzSubmitRequest(f *testing.F) { codectest.FuzzMessage(f, submitRequest{Transaction: []byte{1}}) }

func FuzzScanRequest(f *testing.F) {
	codectest.FuzzMessage(f, scanRequest{Partition: cluster.Partition{Index: 1, Count: 3}, Cursor: executor.Cursor{Session: 2, After: "a"}, Prefix: "a", At: 3})
}

func FuzzScanInlineRequest(f *testing.F) {
	codectest.FuzzMessage(f, scanInlineRequest{Partition: cluster.Partition{Index: 1, Count: 3}, After: "a", MaxBytes: 2})
}

func FuzzRecordsResponse(f *testing.F) {
	codectest.FuzzMessage(f, recordsResponse{Records: []object.KeyedRecord{{Key: "a", Record: newRecord(1)}}})
}

func FuzzUsageRequest(f *testing.F) {
	codectest.FuzzMessage(f, usageRequest{Partition: cluster.Partition{Index: 1, Count: 3}})
}

func FuzzAwaitRequest(f *testing.F) {
	codectest.FuzzMessage(f, awaitRequest{ID: object.TransactionID{1, 2}, Deadline: 3, DecidingSlots: 4})
}

func FuzzRemovalRequest(f *testing.F) {
	codectest.FuzzMessage(f, removalRequest{FileID: 1, At: 2})
}

func FuzzRemovalResponse(f *testing.F) {
	codectest.FuzzMessage(f, removalResponse{&object.Removal{Key: "key", Version: 1}})
}
