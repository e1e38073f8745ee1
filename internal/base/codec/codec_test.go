package codec_test

import (
	"encoding/binary"
	"errors"
	"math"
	"reflect"
	"testing"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/codec/codectest"
)

type leaf struct{ number uint8 }

func (l *leaf) Code(c *codec.Coder) { codec.Uint(c, &l.number) }

type sample struct {
	leaves   []leaf
	optional *leaf
	signed   int64
	fixed    uint64
	flag     bool
	data     []byte
	text     string
}

func (s *sample) Code(c *codec.Coder) {
	codec.Messages(c, &s.leaves)
	codec.Optional(c, &s.optional)
	codec.Int(c, &s.signed)
	codec.Fixed64(c, &s.fixed)
	codec.Bool(c, &s.flag)
	codec.Bytes(c, &s.data)
	codec.String(c, &s.text)
}

var fullSample = sample{[]leaf{{1}, {255}}, &leaf{2}, math.MinInt64, math.MaxUint64, true, []byte{0}, "text"}

func TestDecodeOverwritesEveryField(t *testing.T) {
	var actual sample
	for _, expected := range []sample{fullSample, {}} {
		if err := codec.Decode(codec.Append(nil, &expected), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("Decode = %+v, %v, expected %+v", actual, err, expected)
		}
	}
}

func TestDecodeRejectsMalformedInput(t *testing.T) {
	encoded := codec.Append(nil, &fullSample)
	inputs := [][]byte{
		append(codec.Append(nil, &fullSample), 0),
		binary.AppendUvarint(nil, math.MaxUint64),
		// The first leaf holds 256.
		append([]byte{2, 0x80, 2}, encoded[2:]...),
	}
	for length := range encoded {
		inputs = append(inputs, encoded[:length])
	}
	for _, input := range inputs {
		if err := codec.Decode(input, new(sample)); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("Decode(%x) = %v, expected ErrMalformed", input, err)
		}
	}
}

func FuzzDecode(f *testing.F) { codectest.FuzzMessage(f, fullSample) }
