package maintenance

import (
	"testing"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/protocol"
)

func TestVersion5KeepsReleasedEncoding(t *testing.T) {
	codectest.CheckReleasedEncoding(t, &delivery{step: stepMark, entries: []blockEntry{{byteCount: 1, end: 2, temperatures: hasColdReference}, {byteCount: 3, end: 4}}}, protocol.V5,
		"0000000000000000000001000200020000000600000204")
}
