package clientwire

import (
	"testing"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/protocol"
)

func TestVersion5KeepsReleasedEncoding(t *testing.T) {
	codectest.CheckReleasedEncoding(t, &HelloReply{LogTime: 1, Prefix: "p/", Node: 2, ClusterVersion: 5, Weight: 3, IsVoter: true, RemoteLookupTime: 4}, protocol.V5,
		"0102702f0000020000000005")
	codectest.CheckReleasedEncoding(t, &RetentionReply{IsRotating: true}, protocol.V5,
		"")
}
