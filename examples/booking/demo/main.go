// Command demo starts a three-site cluster on this machine, sells every seat of
// a flight from all sites while one site is destroyed, and verifies the sales.
//
//	go run ./examples/booking/demo
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/examples/booking/sales"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/frontend/mount"
)

const demoTimeout = 5 * time.Minute

func main() {
	seatCount := flag.Int("seats", 900, "number of seats to sell")
	usesClient := flag.Bool("client", false, "use the Go client instead of the mount")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := buildAndRun(ctx, *seatCount, *usesClient)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "demo failed:", err)
		os.Exit(1)
	}
}

func buildAndRun(ctx context.Context, seatCount int, usesClient bool) (err error) {
	if seatCount < 1 || seatCount > sales.MaxSeatCount {
		return fmt.Errorf("-seats is %d, expected 1 to %d", seatCount, sales.MaxSeatCount)
	}
	if !usesClient {
		if err := mount.CheckAvailable(); err != nil {
			fmt.Printf("FUSE is not available (%v), so the demo uses the Go client.\n", err)
			usesClient = true
		}
	}
	directory, err := os.MkdirTemp("", "tierstore-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	fmt.Println("Building tierstore.")
	binary := filepath.Join(directory, "tierstore")
	output, combinedErr := exec.CommandContext(ctx, "go", "build", "-o", binary,
		"tierstore.example/tierstore/cmd/tierstore").CombinedOutput()
	if combinedErr != nil {
		return fmt.Errorf("build tierstore: %w\n%s", combinedErr, output)
	}
	fmt.Println("Starting 3 sites of 3 nodes, with round trips of 20, 30 and 40 ms.")
	cluster, err := localcluster.Create(filepath.Join(directory, "cluster"), binary,
		localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips, Mount: !usesClient})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Down(context.WithoutCancel(ctx))) }()
	if err := cluster.Up(ctx); err != nil {
		return err
	}
	return runDemo(ctx, cluster, seatCount, os.Stdout)
}

// runDemo uses the cluster's mounts if it has them.
func runDemo(ctx context.Context, cluster *localcluster.Cluster, seatCount int, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	sale := flightSale{seatCount: seatCount, output: output, confirmed: make(map[int]sales.Booking)}
	var stores [siteCount]*client.Client
	for site := range siteCount {
		var err error
		stores[site], err = client.Open(cluster.GetSiteOnlyConfigPath(site))
		if err != nil {
			return err
		}
		defer stores[site].Close()
		sale.sellers[site] = (clientSeller{stores[site]})
		if cluster.Options.Mount {
			sale.sellers[site] = sales.Volume(cluster.GetMountPath(site))
		}
	}
	if cluster.Options.Mount {
		fmt.Fprintf(output, "Selling %d seats with file calls on %s.\n", seatCount, filepath.Join(filepath.Dir(cluster.GetMountPath(0)), "{0,1,2}"))
	} else {
		fmt.Fprintf(output, "Selling %d seats through the Go client.\n", seatCount)
	}
	if err := sale.run(ctx, func() error {
		_, err := cluster.InjectFault(ctx, localcluster.ActionWipe, fmt.Sprintf("site:%d", lostSite))
		return err
	}); err != nil {
		return err
	}
	for site, store := range stores {
		if site != lostSite {
			if err := sale.verify(ctx, site, store); err != nil {
				return fmt.Errorf("verify site %d: %w", site, err)
			}
		}
	}
	fmt.Fprintf(output, "Verified in both surviving sites: each of the %d seats was sold once, and no confirmed booking was lost.\n", seatCount)
	return nil
}
