package clientwire

import (
	"testing"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
)

var sampleValue = Value{
	{Data: []byte("abc"), Length: 3},
	{Length: 5},
	{Source: &Source{Key: "source", Version: 7}, Offset: 1, Length: 2},
	{Capability: &BlockCapability{
		Block: object.BlockID{Deadline: 9, Random: 1}, Length: 8, Signature: []byte("signature"),
	}, Length: 4},
}

func FuzzHelloRequest(f *testing.F)  { codectest.FuzzMessage(f, HelloRequest{1, &NodeList{}}) }
func FuzzHelloReply(f *testing.F)    { codectest.FuzzMessage(f, HelloReply{LogTime: 1, Prefix: "a/"}) }
func FuzzSnapshotReply(f *testing.F) { codectest.FuzzMessage(f, SnapshotReply{At: 1}) }
func FuzzValue(f *testing.F)         { codectest.FuzzMessage(f, sampleValue) }
func FuzzReadRequest(f *testing.F) {
	codectest.FuzzMessage(f, ReadRequest{Reads: []Read{{Key: "key"}}})
}
func FuzzReadReply(f *testing.F) {
	codectest.FuzzMessage(f, ReadReply{Results: []Result{{Layout: sampleValue}}})
}
func FuzzDataReply(f *testing.F)     { codectest.FuzzMessage(f, DataReply{Data: []byte("data")}) }
func FuzzCommitReply(f *testing.F)   { codectest.FuzzMessage(f, CommitReply{FailedKey: "key"}) }
func FuzzUploadRequest(f *testing.F) { codectest.FuzzMessage(f, UploadRequest{[]byte("data")}) }
func FuzzAdvisoryLockRequest(f *testing.F) {
	codectest.FuzzMessage(f, AdvisoryLockRequest{Key: "key", Owner: 1})
}
func FuzzAdvisoryLockReply(f *testing.F) { codectest.FuzzMessage(f, AdvisoryLockReply{CommitDelay: 1}) }
func FuzzScanRequest(f *testing.F)       { codectest.FuzzMessage(f, ScanRequest{ID: 1, Prefix: "a/"}) }

func FuzzRetentionReply(f *testing.F) {
	codectest.FuzzMessage(f, RetentionReply{IsRotating: true, Renewals: []CapabilityRenewal{{1, []byte("signature")}}})
}

func FuzzScanReply(f *testing.F) {
	codectest.FuzzMessage(f, ScanReply{Entries: []ScanEntry{{Key: "key", Layout: sampleValue}}})
}

func FuzzCommitRequest(f *testing.F) {
	codectest.FuzzMessage(f, CommitRequest{Conditions: []object.Condition{{Key: "key"}}, Mutations: []Mutation{{Mutation: object.Mutation{Key: "key"}, Value: sampleValue}}})
}

func FuzzFindFileRequest(f *testing.F) {
	codectest.FuzzMessage(f, FindFileRequest{File: FileAddress{"a/b", 1, []uint64{2}}, HolderID: 3})
}

func FuzzFindFileReply(f *testing.F) {
	codectest.FuzzMessage(f, FindFileReply{File: FileAddress{"a/b", 1, []uint64{2}}, Version: 3})
}
