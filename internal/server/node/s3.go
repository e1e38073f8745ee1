package node

import (
	"context"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3"
)

// startS3 starts the S3 endpoint, if one is configured. Its client is pinned to
// this node, so a node that cannot serve answers 503 at once.
func (n *Node) startS3() error {
	if n.config.S3 == nil {
		return nil
	}
	self := clientcore.Node{Name: n.self.Name, Site: n.self.Site, Address: n.self.Address}
	store, err := clientcore.New(clientcore.Config{
		Site: self.Site, Nodes: []clientcore.Node{self}, PinnedNodes: []string{self.Name}, CredentialFile: n.config.CredentialFile,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, store.Close)
	settings := *n.config.S3
	settings.Audit = n.audit
	n.s3Server, err = s3.Start(store, settings, n.logger, n.registry)
	if err != nil {
		return err
	}
	n.s3Server.CountClients(n.hotspots)
	n.closers = append(n.closers, n.s3Server.Close)
	return nil
}

// DrainS3 precedes Leave, whose timeout is too short for a large transfer.
func (n *Node) DrainS3(ctx context.Context) {
	if n.s3Server != nil {
		n.s3Server.Drain(ctx)
	}
}

// stopS3 lets S3 requests in progress finish while the node still serves them.
func (n *Node) stopS3() error {
	if n.s3Server == nil {
		return nil
	}
	return n.s3Server.Close()
}
