package router

import (
	"testing"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/protocol"
)

func TestVersion5KeepsReleasedEncoding(t *testing.T) {
	codectest.CheckReleasedEncoding(t, &heartbeatResponse{IsServing: true, LogTime: 1, Suspects: []cluster.NodeID{2}}, protocol.V5,
		"0101000000")
	codectest.CheckReleasedEncoding(t, &listRequest{Partition: cluster.Partition{Index: 1, Count: 3}, ResumeKey: "key"}, protocol.V5,
		"02060000000000")
}
