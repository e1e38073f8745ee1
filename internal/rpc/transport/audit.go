package transport

import (
	"errors"
	"net"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/security"
)

// AuditEvent is a request or connection that a node has refused with object.ErrPermission, or a finished call of an AccessAdmin procedure.
type AuditEvent struct {
	// Credential is nil if the peer has shown no certificate of this cluster.
	Credential *security.Credential
	RemoteHost string
	// Method is zero for a connection.
	Method Method
	// Input is the JSON of the procedure's request, and nil for a refusal.
	Input []byte
	Err   error
}

func (n *Network) auditRefusal(request *Request, err error) {
	if n.config.Audit != nil && errors.Is(err, object.ErrPermission) {
		n.config.Audit(AuditEvent{Credential: request.Credential, RemoteHost: request.GetRemoteHost(), Method: request.method, Err: err})
	}
}

func (n *Network) auditHandshake(remote net.Addr, err error) {
	if n.config.Audit == nil || !errors.Is(err, object.ErrPermission) {
		return
	}
	event := AuditEvent{Err: err}
	event.RemoteHost, _, _ = net.SplitHostPort(remote.String())
	if invalid, isKnown := errors.AsType[*security.InvalidCredentialError](err); isKnown {
		event.Credential = invalid.Credential
	}
	n.config.Audit(event)
}
