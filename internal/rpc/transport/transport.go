// Package transport carries pipelined messages and calls over mutual TLS,
// between nodes (Network) and from clients to nodes (Peer).
//
// Messages of one class to one peer arrive in order. A message is lost only if
// it was refused or its connection broke.
package transport

import (
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/security"
)

// TrafficClass selects one of the connections to a peer, so that consensus and leases
// are never queued behind client or bulk traffic (I8).
type TrafficClass uint8

// The traffic classes.
const (
	ClassControl TrafficClass = iota
	ClassLog
	ClassRequest
	ClassBulk
	// The other classes carry the pieces of SendStriped.
	classFirstStripe
	classCount = classFirstStripe + maxStripeCount - 1
)

// Access is the least privilege that may call a method. Nodes may call all.
type Access uint8

// The access levels.
const (
	AccessNode Access = iota
	AccessClient
	AccessAdmin
	// AccessObserver admits any credential that is not limited to a prefix.
	AccessObserver
)

// String names the credential that the level needs.
func (a Access) String() string {
	return [...]string{"a node's credential", "any credential", "an administrator's credential", "a credential without a prefix"}[a]
}

// Admits reports whether credential has at least this access.
func (a Access) Admits(credential *security.Credential) bool {
	switch a {
	case AccessClient:
		return true
	case AccessObserver:
		return credential.Prefix == ""
	case AccessAdmin:
		return credential.Admin
	default:
		return credential.Node != 0
	}
}

// Both errors also match object.ErrUnavailable.
var (
	// ErrNotSent means that the request was certainly never delivered.
	ErrNotSent = fmt.Errorf("request not sent: %w", object.ErrUnavailable)
	// ErrNoReply means that the request may have been delivered.
	ErrNoReply = fmt.Errorf("no reply: %w", object.ErrUnavailable)
	// ErrReplyDropped is the ErrNoReply of a peer that runs, and has more replies than its link carries.
	ErrReplyDropped = fmt.Errorf("%w: the peer's send queue was full", ErrNoReply)
)

// Handler serves a request on the connection's reader goroutine and must not
// block. It may keep request and its Payload, which is never reused.
type Handler func(request *Request)

// Request is one received message or call.
type Request struct {
	Payload []byte
	// From is the authenticated sender, or zero for a client.
	From cluster.NodeID
	// Credential is the sender's identity and is never nil. Do not modify it.
	Credential *security.Credential
	// Deadline is when the caller stops waiting, or zero if it has no limit.
	Deadline time.Time

	// replier is nil for a one-way message.
	replier       replier
	callID        uint32
	method        Method
	reservedBytes int64
}

type replier interface {
	sendReply(header frameHeader, message codec.Message)
}

// Reply completes the call with message, which may be nil. It encodes before
// returning, never blocks, and does nothing for a one-way message.
func (r *Request) Reply(message codec.Message) {
	if r.replier != nil {
		r.replier.sendReply(frameHeader{kind: frameReply, callID: r.callID, reservedBytes: r.reservedBytes}, message)
	}
}

// Yield lets other goroutines run, after sending the replies that the connection
// has held back to share a write. Only the handler itself may call it.
func (r *Request) Yield() {
	if c, isRemote := r.replier.(*connection); isRemote {
		c.yield()
	}
}

// Fail completes the call with the text of err and the object.SentinelErrors that it matches.
func (r *Request) Fail(err error) {
	if c, isRemote := r.replier.(*connection); isRemote && c.network != nil {
		c.network.auditRefusal(r, err)
	}
	if r.replier != nil {
		r.replier.sendReply(frameHeader{kind: frameError, callID: r.callID, reservedBytes: r.reservedBytes}, newRemoteError(err))
	}
}
