package transport

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// Caller sends calls to one node, as a Peer does.
type Caller interface {
	Call(ctx context.Context, method Method, request, response codec.Message) error
}

// Procedure is a method with the types of its request and its response, which travel as JSON.
type Procedure[Input, Output any] struct {
	method Method
	access Access
}

// NewProcedure declares a procedure.
func NewProcedure[Input, Output any](method Method, access Access) Procedure[Input, Output] {
	return Procedure[Input, Output]{method, access}
}

const (
	maxProcedureCalls       = 64
	defaultProcedureTimeout = 30 * time.Second
)

type envelope struct{ data []byte }

func (e *envelope) Code(coder *codec.Coder) {
	codec.Bytes(coder, &e.data)
	codec.NextVersionField(coder, e)
}

// Handle serves p with handler, which runs on its own goroutine.
func (p Procedure[Input, Output]) Handle(network *Network, handler func(context.Context, Input) (Output, error)) {
	slots := make(chan struct{}, maxProcedureCalls)
	network.Handle(p.method, p.access, func(request *Request) {
		select {
		case slots <- struct{}{}:
		default:
			request.Fail(fmt.Errorf("%d calls of method %d are running: %w", maxProcedureCalls, p.method, object.ErrOverloaded))
			return
		}
		go func() {
			defer func() { <-slots }()
			response, err := p.serve(network, request, handler)
			if err != nil {
				request.Fail(err)
			} else {
				request.Reply(&envelope{response})
			}
		}()
	})
}

func (p Procedure[Input, Output]) serve(network *Network, request *Request, handler func(context.Context, Input) (Output, error)) ([]byte, error) {
	var encoded envelope
	var decoded Input
	err := codec.Decode(request.Payload, &encoded)
	if err == nil {
		err = json.Unmarshal(encoded.data, &decoded)
	}
	if err != nil {
		return nil, fmt.Errorf("request of method %d: %w: %w", p.method, err, object.ErrInvalid)
	}
	// A request carries no deadline if the caller's is more than 71 minutes away, as that of fsck is.
	ctx := context.Background()
	if !request.Deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, request.Deadline)
		defer cancel()
	}
	response, err := handler(ctx, decoded)
	if p.access == AccessAdmin && network.config.Audit != nil {
		network.config.Audit(AuditEvent{Credential: request.Credential, RemoteHost: request.GetRemoteHost(), Method: p.method, Input: encoded.data, Err: err})
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(response)
}

// Call runs p on the node that caller is connected to.
func (p Procedure[Input, Output]) Call(ctx context.Context, caller Caller, request Input) (Output, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultProcedureTimeout)
		defer cancel()
	}
	return p.exchange(request, func(request, response codec.Message) error {
		return caller.Call(ctx, p.method, request, response)
	})
}

// CallNode runs p on another node.
func (p Procedure[Input, Output]) CallNode(ctx context.Context, network *Network, to cluster.NodeID, request Input) (Output, error) {
	return p.exchange(request, func(request, response codec.Message) error {
		// A control connection is dialled without waiting for a slot, but that of a metadata node carries leases.
		class := ClassControl
		if network.IsMetadataNode(to) {
			class = ClassRequest
		}
		return network.Call(ctx, to, class, p.method, request, response)
	})
}

func (p Procedure[Input, Output]) exchange(request Input, call func(request, response codec.Message) error) (response Output, err error) {
	var encodedRequest, encodedResponse envelope
	encodedRequest.data, err = json.Marshal(request)
	if err != nil {
		return response, err
	}
	if err := call(&encodedRequest, &encodedResponse); err != nil {
		return response, err
	}
	err = json.Unmarshal(encodedResponse.data, &response)
	return response, err
}
