package transport

import (
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
)

// localPeer delivers a node's messages to itself.
type localPeer struct {
	network *Network
	calls   callTable
}

// encodingBuffers spares a large message the growth of its slice, which allocates five times its length.
var encodingBuffers = sync.Pool{New: func() any { return new([]byte) }}

func encodePayload(message codec.Message) []byte {
	if message == nil {
		return nil
	}
	buffer, _ := encodingBuffers.Get().(*[]byte)
	defer encodingBuffers.Put(buffer)
	*buffer = codec.AppendVersion((*buffer)[:0], message, protocol.Newest)
	return append([]byte(nil), *buffer...)
}

func (l *localPeer) dispatch(header frameHeader, message codec.Message) {
	n := l.network
	n.dispatch(n.handlers[header.method].Load(), header, &Request{Payload: encodePayload(message), Credential: n.self}, l)
}

func (l *localPeer) send(method Method, message codec.Message) bool {
	isOpen := l.network.ctx.Err() == nil
	if isOpen {
		l.dispatch(frameHeader{kind: frameOneWay, method: method}, message)
	}
	return isOpen
}

func (l *localPeer) startCall(method Method, request codec.Message, timeout time.Duration, done func([]byte, error)) (*callTable, uint32, error) {
	id, err := l.calls.add(timeout, done)
	if err == nil {
		header := frameHeader{kind: frameCall, method: method, callID: id, timeoutMicroseconds: toTimeoutMicroseconds(timeout)}
		l.dispatch(header, request)
	}
	return &l.calls, id, err
}

func (l *localPeer) sendReply(header frameHeader, message codec.Message) {
	l.calls.complete(header.kind, header.callID, encodePayload(message))
}
