package clientwire

import (
	"testing"

	"tierstore.example/tierstore/internal/base/codec/codectest"
)

func FuzzLoadHomesReply(f *testing.F) { codectest.FuzzMessage(f, LoadHomesReply{1, 2}) }
