package localcluster

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/server/admin"
)

// useNode runs action with an administrator's connection to one node.
func (c *Cluster) useNode(name string, action func(*admin.Client) error) error {
	node, err := c.GetNode(name)
	if err != nil {
		return err
	}
	identity, err := security.LoadIdentity(c.GetAdminCredentialPath())
	if err != nil {
		return err
	}
	client := admin.NewClient(identity, node.Address)
	defer client.Close()
	return action(client)
}

// GetStatus returns the state of the cluster, as a serving node sees it if there is one.
func (c *Cluster) GetStatus(ctx context.Context) (*admin.ClusterStatus, error) {
	return admin.FetchStatus(ctx, c.GetAdminConfigPath(), admin.StatusRequest{})
}

// GetCounters returns a node's Prometheus samples, keyed as name{label="value"}.
func (c *Cluster) GetCounters(ctx context.Context, name string) (samples map[string]float64, err error) {
	err = c.useNode(name, func(client *admin.Client) error {
		status, err := admin.GetNodeStatus.Call(ctx, client, admin.StatusRequest{SamplePrefixes: []string{""}})
		if err == nil {
			samples = status.Samples
		}
		return err
	})
	return samples, err
}

// ClearCaches empties the memory and disk caches of every node.
func (c *Cluster) ClearCaches(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(32)
	for _, node := range c.Nodes {
		group.Go(func() error {
			return c.useNode(node.Name, func(client *admin.Client) error {
				_, err := admin.ClearCaches.Call(ctx, client, admin.None{})
				return err
			})
		})
	}
	return group.Wait()
}

// MeasureRoundTrips returns the median round trip between sites 0-1, 0-2 and 1-2,
// measured between running nodes. A pair that cannot communicate is zero, and
// makes the error non-nil.
func (c *Cluster) MeasureRoundTrips(ctx context.Context) (roundTrips [3]time.Duration, err error) {
	representatives := [cluster.SiteCount]cluster.Node{}
	err = c.updateState(func(s *state) error {
		for _, node := range c.Nodes {
			if chosen := &representatives[node.Site]; chosen.ID == 0 || !s.Processes[chosen.Name].isAlive() || s.hasFault(chosen.Name, ActionPause) {
				*chosen = node
			}
		}
		return nil
	})
	if err != nil {
		return roundTrips, err
	}
	var group errgroup.Group
	for index, pair := range sitePairs {
		group.Go(func() error {
			return c.useNode(representatives[pair[0]].Name, func(client *admin.Client) (err error) {
				roundTrips[index], err = admin.MeasureRoundTrip.Call(ctx, client, representatives[pair[1]].ID)
				return err
			})
		})
	}
	err = group.Wait()
	return roundTrips, err
}
