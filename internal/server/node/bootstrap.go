package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/server/admin"
	"tierstore.example/tierstore/internal/server/config"
)

// bootstrapValidity is how long one request permits the bootstrap. A command that has ended leaves no permission behind.
const bootstrapValidity = time.Second

// permitBootstrap permits the bootstrap if the replica awaits nothing else and authorize succeeds.
func (n *Node) permitBootstrap(authorize func() error) error {
	current := n.service.GetReplica()
	if current == nil {
		return fmt.Errorf("the metadata replica of node %s has stopped: %w", n.self.Name, errors.Join(n.service.GetFailure(), object.ErrUnavailable))
	}
	if err := current.CheckBootstrap(); err != nil {
		return err
	}
	if err := authorize(); err != nil {
		return err
	}
	current.PermitBootstrap(bootstrapValidity)
	return nil
}

// handleBootstrap serves admin.Bootstrap.
func (n *Node) handleBootstrap(_ context.Context, metadataNodes []cluster.NodeID) (admin.BootstrapStatus, error) {
	err := n.permitBootstrap(func() error {
		witnesses := n.members.GetMetadataNodes()
		if index := slices.IndexFunc(metadataNodes, func(id cluster.NodeID) bool { return !slices.Contains(witnesses, id) }); index >= 0 {
			return fmt.Errorf("node %s started with a member list that lacks the metadata node with ID %d, whose disk may belong to an existing cluster; "+
				"install the node's current files and restart it: %w", n.self.Name, metadataNodes[index], object.ErrInvalid)
		}
		return nil
	})
	if errors.Is(err, replica.ErrBootstrapped) {
		return admin.BootstrapStatus{Existing: err.Error()}, nil
	}
	return admin.BootstrapStatus{}, err
}

// bootstrapWithToken creates the cluster if the node can consume the token that init left in the deployment directory.
func (n *Node) bootstrapWithToken(ctx context.Context) {
	token, err := config.LoadBootstrapToken(filepath.Dir(n.config.MembersFile))
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			n.logger.Info("ignoring the bootstrap token", "cause", err)
		}
		return
	}
	isConsumed := false
	consume := func() (err error) {
		if !isConsumed {
			err = token.Consume()
			isConsumed = err == nil
		}
		return err
	}
	for (err == nil || errors.Is(err, object.ErrUnavailable)) && clock.Sleep(ctx, startupPollInterval) == nil {
		err = n.permitBootstrap(consume)
	}
	// A cluster that was created in another way must not leave a token behind.
	if errors.Is(err, replica.ErrBootstrapped) {
		err = consume()
	}
	if err != nil && ctx.Err() == nil {
		n.logger.Info("ignoring the bootstrap token", "cause", err)
	}
}
