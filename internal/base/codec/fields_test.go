package codec_test

import (
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/protocol"
)

type extensibleMessage struct {
	fields codec.Fields
	number uint64
}

func (m *extensibleMessage) Code(c *codec.Coder) {
	m.fields.Code(c)
	codec.Uint(c, &m.number)
}

func TestFieldsMatchMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var message extensibleMessage
	expected := map[codec.Tag]string{}
	for range 2000 {
		tag, value := codec.Tag(51*random.IntN(6)), strings.Repeat("v", random.IntN(2)*random.IntN(300))
		message.fields, message.number = message.fields.With(tag, value), random.Uint64N(300)
		if expected[tag] = value; value == "" {
			delete(expected, tag)
		}
		var decoded extensibleMessage
		require.NoError(t, codec.Decode(codec.Append(nil, &message), &decoded))
		require.Equal(t, message, decoded)
		require.Equal(t, expected, maps.Collect(decoded.fields.All()))
		require.Equal(t, value, decoded.fields.Get(tag))
	}
}

func TestFieldsTakeNoByteIfEmptyOrForOlderReader(t *testing.T) {
	message := extensibleMessage{number: 127}
	require.Equal(t, []byte{127}, codec.Append(nil, &message))
	message.fields = message.fields.With(1, "value")
	require.Equal(t, []byte{127}, codec.AppendVersion(nil, &message, protocol.First))
	require.Equal(t, codec.Append(nil, &message), codec.AppendVersion(nil, &message, protocol.V5))
	require.NoError(t, codec.Decode([]byte{127}, &message))
	require.Empty(t, message.fields, "a decoding must replace the previous fields")
}

func TestMalformedFieldsAreRefused(t *testing.T) {
	for name, list := range map[string]string{
		"empty list": "\x00", "no length": "\x01\x01", "empty value": "\x02\x01\x00", "truncated value": "\x03\x01\x02v",
		"repeated tag": "\x06\x01\x01v\x01\x01v", "descending tags": "\x06\x02\x01v\x01\x01v",
	} {
		require.ErrorIs(t, codec.Decode([]byte("\xff\x00"+list+"\x00"), new(extensibleMessage)), codec.ErrMalformed, name)
	}
	oversized := extensibleMessage{fields: codec.Fields("").With(1, strings.Repeat("v", codec.MaxFieldsSize))}
	require.ErrorIs(t, codec.Decode(codec.Append(nil, &oversized), new(extensibleMessage)), codec.ErrMalformed)
}

func FuzzFields(f *testing.F) {
	codectest.FuzzMessage(f, extensibleMessage{fields: codec.Fields("").With(9, "b").With(2, "a")})
}
