package replica

import (
	"testing"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/protocol"
)

func TestVersion5KeepsReleasedEncoding(t *testing.T) {
	codectest.CheckReleasedEncoding(t, &message{Probe: &linkProbe{Incarnation: 1, SentAt: 2, IsSmall: true}}, protocol.V5,
		"00000000000001010000000000000004000000")
	codectest.CheckReleasedEncoding(t, &message{Packet: &packet{MapVersion: 1, IsUrgent: true}}, protocol.V5,
		"0100000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000100000000000000000000000000000000000000000000000000000000000000000000000000")
}
