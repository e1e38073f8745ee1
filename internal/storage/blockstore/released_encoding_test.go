package blockstore

import (
	"testing"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/protocol"
)

func TestVersion5KeepsReleasedEncoding(t *testing.T) {
	codectest.CheckReleasedEncoding(t, &Size{ByteCount: 1, HasFullDisk: true, NeedsCollection: true}, protocol.V5,
		"020001")
}
