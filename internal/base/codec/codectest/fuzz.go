// Package codectest checks codec messages.
package codectest

import (
	"bytes"
	"testing"

	"tierstore.example/tierstore/internal/base/codec"
)

// FuzzMessage checks that decoding arbitrary input as a T never panics, and
// that an accepted message encodes to bytes that decode to the same message.
func FuzzMessage[T any, P codec.MessagePointer[T]](f *testing.F, seeds ...T) {
	for _, seed := range append(seeds, *new(T)) {
		encoded := codec.Append(nil, P(&seed))
		if err := codec.Decode(encoded, P(new(T))); err != nil {
			f.Fatalf("Decode(seed %+v) = %v", seed, err)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second T
		if codec.Decode(data, P(&first)) != nil {
			return
		}
		expected := codec.Append(nil, P(&first))
		if err := codec.Decode(expected, P(&second)); err != nil {
			t.Fatalf("Decode(%x) = %v", expected, err)
		}
		if actual := codec.Append(nil, P(&second)); !bytes.Equal(actual, expected) {
			t.Fatalf("second encoding = %x, expected %x", actual, expected)
		}
	})
}
