package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// genesis is the base of every group's first log.
var genesis = wal.Position{Index: 1, Term: 1}

// ErrBootstrapped means that a metadata node's disk belongs to a cluster.
var ErrBootstrapped = errors.New("the cluster has been bootstrapped")

// bootstrap is this process's part in creating the cluster. Empty disks look the same in a new
// installation and in one whose other nodes are down, so they create nothing without a permission.
type bootstrap struct {
	permittedUntil time.Duration
	hasStarted     bool
}

// CheckBootstrap returns nil if this process lacks only the permission to create the cluster. Otherwise the error matches
// ErrBootstrapped, object.ErrUnavailable while a node is awaited, or object.ErrInvalid if another node has that role.
func (r *Replica) CheckBootstrap() error {
	defer r.unlock()
	if !r.lock() {
		return fmt.Errorf("%w: %w", r.err, object.ErrUnavailable)
	}
	return r.consensus.checkBootstrap()
}

// PermitBootstrap lets the process create the cluster within validity from now, if CheckBootstrap then passes.
func (r *Replica) PermitBootstrap(validity time.Duration) {
	defer r.unlock()
	r.lock()
	r.consensus.bootstrap.permittedUntil = r.now + validity
}

// checkBootstrap requires that the nine initial voters, and every other metadata node, have reported a disk of no cluster.
func (c *consensus) checkBootstrap() error {
	if c.state.Version > 0 {
		return ErrBootstrapped
	}
	for _, p := range c.detector.peers {
		if p.isBootstrapped || p.report != nil && (p.report.IsBootstrapped || slices.ContainsFunc(p.report.Groups[:], func(g groupReport) bool { return g.Last.Index > 0 })) {
			return fmt.Errorf("%w, and the disk of %s belongs to it", ErrBootstrapped, c.describeNode(p.id))
		}
	}
	if first := c.state.Voters[0]; first != c.config.Self {
		return fmt.Errorf("only %s can bootstrap the cluster: %w", c.describeNode(first), object.ErrInvalid)
	}
	for _, id := range slices.Concat(c.config.Witnesses, c.state.Voters) {
		p := c.detector.getPeer(id)
		if p.report == nil || slices.Contains(c.state.Voters, id) && !c.detector.isLive(p) {
			return fmt.Errorf("%s, whose disk may belong to an existing cluster, has not answered: %w", c.describeNode(id), object.ErrUnavailable)
		}
	}
	return nil
}

func (c *consensus) describeNode(id cluster.NodeID) string {
	if node := c.state.GetNode(id); node != nil {
		return "node " + node.Name
	}
	return fmt.Sprintf("the node with ID %d", id)
}

// bootstrapCluster creates the groups. The other initial voters receive them as snapshots.
func (c *consensus) bootstrapCluster() {
	if c.now >= c.bootstrap.permittedUntil || c.bootstrap.hasStarted || c.checkBootstrap() != nil {
		return
	}
	c.bootstrap.hasStarted = true
	state := *c.state
	state.Version, state.Epoch, state.ClusterVersion = 1, 1, protocol.Newest
	for _, id := range state.Voters {
		state.VoterIDs = append(state.VoterIDs, c.detector.getPeer(id).disk.ID)
	}
	state.BootstrapLogTime = max(c.config.BootstrapLogTime, c.getLogTime())
	c.config.Logger.Info("bootstrapping the cluster", "partitions", len(state.Partitions))
	var updates []wal.GroupUpdate
	for group := range groupCount {
		base := &wal.Base{Position: genesis, Voters: state.VoterIDs}
		if group == controlGroup {
			base.Summary = state.Encode()
		}
		updates = append(updates, wal.GroupUpdate{Group: group, Term: genesis.Term, Commit: genesis.Index, Base: base})
	}
	c.disk.queued, c.disk.isWriteDue = append(c.disk.queued, updates...), true
	c.runWhenDurable(func() {
		for group := range updates {
			if err := c.startGroup(&updates[group]); err != nil {
				c.stop(err)
				return
			}
			c.groups[group].Campaign()
		}
	})
}
