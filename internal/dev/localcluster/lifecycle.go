package localcluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/server/admin"
)

const (
	// startTimeout bounds a wait for the cluster to serve.
	startTimeout = 3 * time.Minute
	// stopTimeout is how long a process may take to exit before it is killed.
	stopTimeout           = 10 * time.Second
	readinessPollInterval = 25 * time.Millisecond
	// crowdedNodesPerCore is the density above which metadata nodes get priority.
	crowdedNodesPerCore = 8
)

// Up undoes all faults, starts whatever is not running, and returns when every
// node serves and the mounts, if any, are in place.
func (c *Cluster) Up(ctx context.Context) error {
	err := c.updateState(func(s *state) error {
		c.removeFaults(s, func(Fault) bool { return true })
		s.IsDown = false
		return c.startNodes(s, c.Nodes)
	})
	if err != nil {
		return err
	}
	if err := c.WaitUntilServing(ctx); err != nil || !c.Options.Mount {
		return err
	}
	return c.updateState(func(s *state) error { return c.startMounts(ctx, s) })
}

// Heal is Up on a running cluster.
func (c *Cluster) Heal(ctx context.Context) error { return c.Up(ctx) }

// Down unmounts and stops every process, and keeps the data.
func (c *Cluster) Down(ctx context.Context) error {
	ctx = context.WithoutCancel(ctx)
	return c.updateState(func(s *state) error {
		c.removeFaults(s, func(Fault) bool { return true })
		s.IsDown = true
		var mountNames []string
		for site := range cluster.SiteCount {
			mountNames = append(mountNames, getMountName(site))
		}
		problems := []error{s.stopProcesses(ctx, mountNames, syscall.SIGTERM)}
		for site := range cluster.SiteCount {
			problems = append(problems, detachMount(c.GetMountPath(site)))
		}
		// SIGINT skips the handover, which is pointless when every node stops.
		return errors.Join(append(problems, s.stopProcesses(ctx, slices.Collect(maps.Keys(s.Processes)), syscall.SIGINT))...)
	})
}

// WaitUntilDown returns when ctx ends, another program calls Down, or the
// cluster's directory disappears.
func (c *Cluster) WaitUntilDown(ctx context.Context) {
	_ = waitUntil(ctx, time.Second/2, func() bool { // Both outcomes end the wait.
		s, err := c.readState()
		return err != nil || s.IsDown || len(s.Processes) == 0
	})
}

func (s *state) stopProcesses(ctx context.Context, names []string, signal syscall.Signal) error {
	gracefulCtx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	if s.signalAndWait(gracefulCtx, names, signal) == nil {
		return nil
	}
	forcedCtx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	return s.signalAndWait(forcedCtx, names, syscall.SIGKILL)
}

func getNames(nodes []cluster.Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return names
}

// getMaxProcs oversubscribes the cores by half. More idle Ps only add spinning.
func getMaxProcs(sharerCount int) int {
	return max(2, runtime.NumCPU()*3/2/sharerCount)
}

// startNodes starts those of nodes that are not running and that no fault keeps down.
func (c *Cluster) startNodes(s *state, nodes []cluster.Node) error {
	// Every disk is on this machine, so no node that is down can hold an existing cluster.
	if !slices.ContainsFunc(c.Nodes, c.hasMetadata) {
		if err := c.IssueBootstrapToken(); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if s.Processes[node.Name].isAlive() || s.hasFault(node.Name, stoppingActions...) {
			continue
		}
		if err := c.createDisks(node.Name); err != nil {
			return err
		}
		share := cpuShare{maxProcs: getMaxProcs(c.countSharers(node.Metadata))}
		// Hundreds of processes that start together would starve the metadata nodes until their leases end.
		if !node.Metadata && len(c.Nodes) > crowdedNodesPerCore*runtime.NumCPU() {
			share = cpuShare{maxProcs: 1, niceness: 19}
		}
		arguments := []string{"dev", "node", "--config", c.GetNodeConfigPath(node.Name), "--dir", c.Directory}
		err := c.startProcess(s, node.Name, fmt.Sprint("site-", node.Site), share, arguments...)
		if err != nil {
			return err
		}
	}
	return nil
}

// WaitUntilServing returns when the named nodes, by default all, are ready. It
// fails at once, with the end of the log, if one of them has exited.
func (c *Cluster) WaitUntilServing(ctx context.Context, names ...string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if len(names) == 0 {
		names = getNames(c.Nodes)
	}
	s, err := c.readState()
	if err != nil {
		return err
	}
	for _, name := range names {
		err := c.useNode(name, func(client *admin.Client) error {
			var exitErr, statusErr error
			waitErr := waitUntil(ctx, readinessPollInterval, func() bool {
				_, statusErr = admin.CheckReady.Call(ctx, client, admin.None{})
				if statusErr != nil {
					exitErr = c.findExit(s.Processes, names)
				}
				return statusErr == nil || exitErr != nil
			})
			if waitErr != nil {
				return fmt.Errorf("wait for node %s: %w: %w\n%s", name, waitErr, statusErr, c.GetLogTail(name))
			}
			return exitErr
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) findExit(processes map[string]*process, names []string) error {
	for _, name := range names {
		if !processes[name].isAlive() {
			return fmt.Errorf("%s has exited\n%s", name, c.GetLogTail(name))
		}
	}
	return nil
}

// GetLogTail returns the last lines of a process's log, or the start of its last panic.
func (c *Cluster) GetLogTail(name string) string {
	const lineCount = 25
	data, err := os.ReadFile(c.GetLogPath(name))
	if err != nil {
		return err.Error()
	}
	text := "\n" + strings.TrimSpace(string(data))
	if start := max(strings.LastIndex(text, "\npanic: "), strings.LastIndex(text, "\nfatal error: ")); start >= 0 {
		lines := strings.Split(text[start:], "\n")
		return c.GetLogPath(name) + ":" + strings.Join(lines[:min(len(lines), lineCount)], "\n")
	}
	lines := strings.Split(text[1:], "\n")
	return c.GetLogPath(name) + ":\n" + strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

func getMountName(site int) string { return fmt.Sprint("mount-", site) }

func (c *Cluster) startMounts(ctx context.Context, s *state) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for site := range cluster.SiteCount {
		name, path := getMountName(site), c.GetMountPath(site)
		if s.Processes[name].isAlive() {
			continue
		}
		if err := errors.Join(detachMount(path), os.MkdirAll(path, 0o755)); err != nil {
			return err
		}
		superviseFlag := fmt.Sprint("--supervise=", c.Options.HasSupervisedMounts)
		arguments := []string{"mount", superviseFlag, "--config", c.GetSiteOnlyConfigPath(site), path}
		if c.Options.HasWriteBehind {
			arguments = append(arguments, "--acknowledge=fsync")
		}
		if c.Options.MountMemoryLimit != 0 {
			arguments = append(arguments, "--memory-limit", c.Options.MountMemoryLimit.String())
		}
		err := c.startProcess(s, name, name, cpuShare{maxProcs: getMaxProcs(2 * cluster.SiteCount)}, arguments...)
		if err != nil {
			return err
		}
		if err := waitUntil(ctx, pollInterval, func() bool { return isMounted(path) || !s.Processes[name].isAlive() }); err != nil {
			return fmt.Errorf("wait for mount %s: %w", path, err)
		}
		if err := c.findExit(s.Processes, []string{name}); err != nil {
			return err
		}
	}
	return nil
}

// isMounted includes a mount whose process has exited.
func isMounted(path string) bool {
	isMountPoint, err := fusedevice.IsMountPoint(path)
	return isMountPoint || errors.Is(err, unix.ENOTCONN)
}

// detachMount removes the mount that a killed process left at path.
func detachMount(path string) error {
	if !isMounted(path) {
		return nil
	}
	return fusedevice.Unmount(path)
}
