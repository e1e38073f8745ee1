// Command packetbench runs a layout of scripts/scale.sh on one machine with site 1 down, and counts
// the IP packets that each kind of host sends. Each host is a network namespace behind a TUN device,
// so TCP sees the delays and its acknowledgements are counted. It needs root.
//
//	packetbench [FLAG...] DIRECTORY WORKLOAD [BENCH_FLAG...]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/clock"
)

const (
	lostSite     = 1
	startTimeout = time.Minute
)

var (
	script    = flag.String("script", "scripts/scale.sh", "path of scale.sh")
	settings  = flag.String("settings", "{memory_limit: 1GiB, disk_cache: 0}", "the nodes' settings")
	roundTrip = flag.Duration("rtt", 3*time.Millisecond, "round trip inside a site")
	maxRate   = flag.Int("limit", 22000, "packets per second that a host can send")
)

func main() {
	flag.Parse()
	if flag.NArg() < 2 || *maxRate <= 0 {
		fmt.Fprintln(os.Stderr, "expected DIRECTORY WORKLOAD [BENCH_FLAG...] and a positive -limit")
		os.Exit(2)
	}
	err := runBenchmark(flag.Arg(0), flag.Args()[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, "packetbench:", err)
		os.Exit(1)
	}
}

func runBenchmark(directory string, benchArguments []string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	hosts, err := readLayout(filepath.Join(directory, "layout"))
	if err != nil {
		return err
	}
	for _, h := range hosts {
		err = h.createNamespaces(directory)
		if err != nil {
			return fmt.Errorf("create host %v: %w", h.address, err)
		}
	}
	links := startNetwork(hosts)
	runScript := func(ctx context.Context, h *host, arguments ...string) error {
		return h.runCommand(ctx, os.Stdout, append([]string{*script, directory}, arguments...)...)
	}
	defer func() {
		err = errors.Join(err, visitHosts(hosts, func(h *host) error {
			return runScript(context.WithoutCancel(ctx), h, "kill")
		}))
	}()
	coordinator := hosts[len(hosts)-1]
	err = coordinator.runCommand(ctx, nil, *script, directory, "plan", *settings)
	if err == nil {
		err = visitHosts(hosts, func(h *host) error { return runScript(ctx, h, "start", h.address.String()) })
	}
	if err == nil {
		err = waitUntilHealthy(ctx, coordinator, directory)
	}
	if err != nil {
		return err
	}
	err = visitHosts(hosts, func(h *host) error {
		if h.site == lostSite {
			return runScript(ctx, h, "kill")
		}
		return runScript(ctx, h, "generate", h.address.String())
	})
	if err != nil {
		return err
	}
	// The failover ends and the generators start to listen meanwhile.
	time.Sleep(2 * time.Second)
	defer links.startReport()()
	return runScript(ctx, coordinator, append([]string{"bench"}, benchArguments...)...)
}

func visitHosts(hosts []*host, visit func(*host) error) error {
	var group errgroup.Group
	for _, h := range hosts {
		group.Go(func() error { return visit(h) })
	}
	return group.Wait()
}

func waitUntilHealthy(ctx context.Context, h *host, directory string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	program, config := filepath.Join(directory, "tierstore"), filepath.Join(directory, "deployment", "admin.yaml")
	for {
		err := h.runCommand(ctx, nil, program, "status", "--config", config)
		if err == nil {
			return nil
		}
		if clock.Sleep(ctx, 250*time.Millisecond) != nil {
			return fmt.Errorf("the cluster was not healthy within %v: %w", startTimeout, err)
		}
	}
}
