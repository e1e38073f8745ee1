package maintenance

import (
	"testing"

	"tierstore.example/tierstore/internal/base/codec/codectest"
)

func FuzzHold(f *testing.F) { codectest.FuzzMessage(f, NewBlockPin(1)) }
