package maintenance

import (
	"testing"

	"tierstore.example/tierstore/internal/base/codec/codectest"
)

func FuzzDestageKeyRequest(f *testing.F) {
	codectest.FuzzMessage(f, destageKeyRequest{key: "log", minInlineSize: grownInlineSize})
}

func FuzzDestageKeyReply(f *testing.F) { codectest.FuzzMessage(f, destageKeyReply{isTooLarge: true}) }
