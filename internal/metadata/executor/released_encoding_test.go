package executor

import (
	"testing"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/protocol"
)

func TestVersion5KeepsReleasedEncoding(t *testing.T) {
	codectest.CheckReleasedEncoding(t, &PartialPage{UnchangedSince: 1, ResumeKey: "key"}, protocol.V5,
		"00000001")
}
