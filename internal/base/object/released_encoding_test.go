package object_test

import (
	"testing"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

func TestVersion5KeepsReleasedEncoding(t *testing.T) {
	codectest.CheckReleasedEncoding(t, &object.UsageReply{ObjectCount: 1, ObjectBytes: 2, InlineBytes: 3, RetainedCount: 4}, protocol.V5,
		"020406")
}
