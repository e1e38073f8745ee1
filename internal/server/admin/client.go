package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/attempt"
	"tierstore.example/tierstore/internal/rpc/clientconfig"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	connectTimeout   = 2 * time.Second
	maxProbesPerSite = 8
)

// Client is a connection to one node, for Procedure.Call.
type Client struct{ *transport.Peer }

// NewClient returns a client of the node at address.
func NewClient(identity *security.Identity, address string) *Client {
	return &Client{Peer: transport.NewPeer(identity, address)}
}

// Connect returns a client of a node in the client configuration at path: one
// that serves if there is any, and otherwise one that answers.
func Connect(ctx context.Context, path string, excludedNames ...string) (*Client, error) {
	file, err := clientconfig.Load(path)
	if err != nil {
		return nil, err
	}
	identity, err := security.LoadIdentity(file.CredentialFile)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	type probe struct {
		address string
		err     error
	}
	probes := make(chan probe, len(file.Nodes))
	var countsBySite [cluster.SiteCount]int
	probeCount := 0
	for _, node := range file.Nodes {
		if countsBySite[node.Site] == maxProbesPerSite || slices.Contains(excludedNames, node.Name) {
			continue
		}
		countsBySite[node.Site]++
		probeCount++
		go func() {
			client := NewClient(identity, node.Address)
			defer client.Close()
			_, err := CheckReady.Call(ctx, client, None{})
			probes <- probe{node.Address, err}
		}()
	}
	var fallback, last probe
	for range probeCount {
		switch last = <-probes; {
		case last.err == nil:
			return NewClient(identity, last.address), nil
		case !attempt.IsUnanswered(last.err):
			fallback = last
		}
	}
	if fallback.address == "" {
		return nil, fmt.Errorf("none of %d nodes answered: %w", probeCount, last.err)
	}
	return NewClient(identity, fallback.address), nil
}

// FetchStatus connects with the client configuration at path and returns the cluster's status.
func FetchStatus(ctx context.Context, path string, request StatusRequest) (*ClusterStatus, error) {
	client, err := Connect(ctx, path)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return GetClusterStatus.Call(ctx, client, request)
}
