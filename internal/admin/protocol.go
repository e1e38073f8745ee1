// Package admin is the administration protocol: its methods, its client, and
// the assessment of a cluster's status. Messages are JSON, since none is hot.
package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

// Procedure is a method with the types of its request and its response.
type Procedure[Request, Response any] struct {
	method transport.Method
	access transport.Access
}

// NewProcedure declares a procedure of another package.
func NewProcedure[Request, Response any](method transport.Method, access transport.Access) Procedure[Request, Response] {
	return Procedure[Request, Response]{method, access}
}

// None is an empty request or response.
type None struct{}

// StatusRequest selects the detail of a status.
type StatusRequest struct {
	// SamplePrefixes selects the Prometheus samples to include, by name.
	SamplePrefixes []string `json:"sample_prefixes,omitempty"`
}

// DrainRequest starts or cancels moving all replicas off a node.
type DrainRequest struct {
	Node       cluster.NodeID `json:"node"`
	IsDraining bool           `json:"draining"`
}

// The procedures.
var (
	CheckReady       = Procedure[None, None]{110, transport.AccessObserver}
	GetNodeStatus    = Procedure[StatusRequest, *NodeStatus]{111, transport.AccessObserver}
	GetClusterStatus = Procedure[StatusRequest, *ClusterStatus]{112, transport.AccessObserver}
	ClearCaches      = Procedure[None, None]{113, transport.AccessAdmin}
	MeasureRoundTrip = Procedure[cluster.NodeID, time.Duration]{114, transport.AccessAdmin}
	SetDraining      = Procedure[DrainRequest, None]{115, transport.AccessAdmin}
	RemoveNode       = Procedure[cluster.NodeID, None]{116, transport.AccessAdmin}
	// Revoke takes certificate serials, and returns all that are revoked.
	Revoke = Procedure[[]string, []string]{117, transport.AccessAdmin}
)

// MethodPing is answered on the reader goroutine with an empty reply.
const MethodPing transport.Method = 139

const (
	maxConcurrentCalls = 64
	defaultTimeout     = 30 * time.Second
)

type envelope struct{ data []byte }

func (e *envelope) Code(coder *codec.Coder) { codec.Bytes(coder, &e.data) }

// Handle serves p with handler, which runs on its own goroutine.
func (p Procedure[Request, Response]) Handle(network *transport.Network, handler func(context.Context, Request) (Response, error)) {
	slots := make(chan struct{}, maxConcurrentCalls)
	network.Handle(p.method, p.access, func(request *transport.Request) {
		select {
		case slots <- struct{}{}:
		default:
			request.Fail(fmt.Errorf("%d calls of method %d are running: %w", maxConcurrentCalls, p.method, object.ErrOverloaded))
			return
		}
		go func() {
			defer func() { <-slots }()
			if response, err := p.serve(request, handler); err != nil {
				request.Fail(err)
			} else {
				request.Reply(&envelope{response})
			}
		}()
	})
}

func (p Procedure[Request, Response]) serve(request *transport.Request, handler func(context.Context, Request) (Response, error)) ([]byte, error) {
	var encoded envelope
	var decoded Request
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
	if err != nil {
		return nil, err
	}
	return json.Marshal(response)
}

// Call runs p on the node that client is connected to.
func (p Procedure[Request, Response]) Call(ctx context.Context, client *Client, request Request) (Response, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultTimeout)
		defer cancel()
	}
	return p.exchange(request, func(request, response codec.Message) error {
		return client.peer.Call(ctx, p.method, request, response)
	})
}

// CallNode runs p on another node.
func (p Procedure[Request, Response]) CallNode(ctx context.Context, network *transport.Network, to cluster.NodeID, request Request) (Response, error) {
	return p.exchange(request, func(request, response codec.Message) error {
		// A control connection is dialled without waiting for a slot, but that of a metadata node carries leases.
		class := transport.ClassControl
		if network.IsMetadataNode(to) {
			class = transport.ClassRequest
		}
		return network.Call(ctx, to, class, p.method, request, response)
	})
}

func (p Procedure[Request, Response]) exchange(request Request, call func(request, response codec.Message) error) (response Response, err error) {
	var encodedRequest, encodedResponse envelope
	if encodedRequest.data, err = json.Marshal(request); err != nil {
		return response, err
	}
	if err := call(&encodedRequest, &encodedResponse); err != nil {
		return response, err
	}
	err = json.Unmarshal(encodedResponse.data, &response)
	return response, err
}
