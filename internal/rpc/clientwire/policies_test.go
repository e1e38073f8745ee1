package clientwire_test

import (
	"testing"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func FuzzPoliciesRequest(f *testing.F) {
	codectest.FuzzMessage(f, clientwire.PoliciesRequest{Kind: object.PolicyWindow, Name: "a"})
}

func FuzzPoliciesReply(f *testing.F) {
	codectest.FuzzMessage(f, clientwire.PoliciesReply{Records: []object.PolicyRecord{{Name: "a", Policy: object.Policy{Prefix: "b/", Count: 2}, Version: 3}}})
}

func FuzzPinRequest(f *testing.F) {
	codectest.FuzzMessage(f, clientwire.PinRequest{ID: 1, Prefix: "a/", Action: clientwire.PinRenew})
}
