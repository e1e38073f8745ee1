package target

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/dev/bench"
	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/workload"
	"tierstore.example/tierstore/internal/server/config"
)

// ApplyLimits converts the limits of a workload to the settings of each node.
// Sizes that settings already has take precedence.
func ApplyLimits(definition *workload.Workload, nodesPerSite int, settings *config.Settings) {
	preloadedBytes := float64(definition.GetPreloadedBytes())
	if preloadedBytes == 0 {
		return
	}
	limits := definition.Limits
	if limits.Inline != nil && settings.InlineBudget == 0 {
		// Zero would select the default.
		settings.InlineBudget = max(1, yamlfile.Size(*limits.Inline*preloadedBytes))
	}
	if limits.MemoryCache != nil && settings.MemoryCache == nil {
		settings.MemoryCache = new(yamlfile.Size(*limits.MemoryCache * preloadedBytes / float64(max(nodesPerSite, 1))))
	}
	if limits.DiskCache != nil && settings.DiskCache == nil {
		settings.DiskCache = new(yamlfile.Size(*limits.DiskCache * preloadedBytes / float64(max(nodesPerSite, 1))))
	}
}

// Local is a running cluster on this machine.
type Local struct {
	*administered
	cluster  *localcluster.Cluster
	gateways *gateways
	// killedNodes are those that a fault ever killed.
	killedNodes []string
	// Endpoints reach the cluster through the workload's interface.
	Endpoints driver.Endpoints
}

// NewLocal returns c as a target. For S3 it starts a gateway per site with
// binary, which Close stops.
func NewLocal(ctx context.Context, c *localcluster.Cluster, binary, interfaceName string, preparation Preparation) (*Local, error) {
	preparation.InlineBudget = int64(c.Options.Settings.InlineBudget)
	base, err := newAdministered(c.GetAdminConfigPath(), c.Nodes, preparation)
	if err != nil {
		return nil, err
	}
	local := &Local{administered: base, cluster: c, gateways: &gateways{}, Endpoints: driver.Endpoints{ConfigPath: c.GetClientConfigPath(0)}}
	for site := range cluster.SiteCount {
		local.Endpoints.MountPaths = append(local.Endpoints.MountPaths, c.GetMountPath(site))
	}
	if interfaceName == workload.InterfaceS3 {
		if err := local.gateways.start(ctx, c, binary, &local.Endpoints); err != nil {
			local.Close()
			return nil, err
		}
	}
	return local, nil
}

// Close stops what NewLocal started.
func (l *Local) Close() {
	l.gateways.stop()
	l.administered.Close()
}

// InjectFault implements bench.Target.
func (l *Local) InjectFault(ctx context.Context, action, target string) (bench.Fault, error) {
	fault, err := l.cluster.InjectFault(ctx, action, target)
	if action == localcluster.ActionKill || action == localcluster.ActionStop || action == localcluster.ActionWipe {
		l.killedNodes = append(l.killedNodes, fault.Nodes...)
	}
	return bench.Fault{
		Nodes:            fault.Nodes,
		Undo:             func(ctx context.Context) error { return l.cluster.HealFault(ctx, fault) },
		WaitUntilServing: func(ctx context.Context) error { return l.waitUntilServing(ctx, fault.Nodes) },
	}, err
}

// GetUsage implements bench.Target. CPU time comes from the operating system,
// so it includes mounts, gateways and killed nodes.
func (l *Local) GetUsage(ctx context.Context) (bench.Usage, error) {
	clusterSeconds, clusterErr := l.cluster.GetCPUSeconds()
	gatewaySeconds, gatewayErr := l.gateways.getCPUSeconds()
	usage, err := l.administered.GetUsage(ctx)
	usage.CPUSeconds = clusterSeconds + gatewaySeconds
	return usage, errors.Join(clusterErr, gatewayErr, err)
}

// DescribeCrashes returns an error with the log of a node or mount that ended
// without a fault, or nil.
func (l *Local) DescribeCrashes() error {
	pids, err := l.cluster.GetPIDs()
	if err != nil {
		return err
	}
	var names []string
	for _, node := range l.nodes {
		names = append(names, node.Name)
	}
	for site := 0; site < cluster.SiteCount && l.cluster.Options.Mount; site++ {
		names = append(names, fmt.Sprint("mount-", site))
	}
	names = slices.DeleteFunc(names, func(name string) bool { return pids[name] != 0 || slices.Contains(l.killedNodes, name) })
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("%v ended without a fault; the log of %s has:\n%s", names, names[0], l.cluster.GetLogTail(names[0]))
}
