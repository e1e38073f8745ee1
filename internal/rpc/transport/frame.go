package transport

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// MaxPayloadBytes limits one encoded message.
const MaxPayloadBytes = 32 << 20

type frameKind uint8

const (
	frameOneWay frameKind = iota
	frameCall
	frameReply
	frameError
	// frameReplyDropped replaces a reply that did not fit in the send queue.
	frameReplyDropped
	framePing
	framePong
	frameKindCount
)

const headerBytes = 14

type frameHeader struct {
	payloadBytes uint32
	kind         frameKind
	method       Method
	callID       uint32
	// timeoutMicroseconds is the caller's remaining time, or zero for no limit.
	timeoutMicroseconds uint32
	// reservedBytes is not sent. It is released once the frame has been written.
	reservedBytes int64
}

func toTimeoutMicroseconds(timeout time.Duration) uint32 {
	if timeout == 0 || timeout.Microseconds() > math.MaxUint32 {
		return 0
	}
	return uint32(max(timeout.Microseconds(), 1))
}

// appendFrame leaves buffer's content unchanged if message is too large.
func appendFrame(buffer []byte, header frameHeader, message codec.Message, version protocol.Version) ([]byte, error) {
	start := len(buffer)
	extended := binary.LittleEndian.AppendUint32(buffer, 0)
	extended = append(extended, byte(header.kind), byte(header.method))
	extended = binary.LittleEndian.AppendUint32(extended, header.callID)
	extended = binary.LittleEndian.AppendUint32(extended, header.timeoutMicroseconds)
	if message != nil {
		extended = codec.AppendVersion(extended, message, version)
	}
	payloadBytes := len(extended) - start - headerBytes
	if payloadBytes > MaxPayloadBytes {
		return buffer, fmt.Errorf("message of %d bytes exceeds the limit of %d: %w", payloadBytes, MaxPayloadBytes, object.ErrTooLarge)
	}
	binary.LittleEndian.PutUint32(extended[start:], uint32(payloadBytes))
	return extended, nil
}

func parseHeader(data []byte) (frameHeader, error) {
	header := frameHeader{
		payloadBytes:        binary.LittleEndian.Uint32(data),
		kind:                frameKind(data[4]),
		method:              Method(data[5]),
		callID:              binary.LittleEndian.Uint32(data[6:]),
		timeoutMicroseconds: binary.LittleEndian.Uint32(data[10:]),
	}
	if header.payloadBytes > MaxPayloadBytes || header.kind >= frameKindCount {
		return header, fmt.Errorf("frame of kind %d with %d bytes: %w", header.kind, header.payloadBytes, codec.ErrMalformed)
	}
	return header, nil
}
