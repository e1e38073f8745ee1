// Command costbench sends the most expensive known transaction of each type to a development
// cluster without a pause, and reports the commit latency of other clients and the nodes' memory.
// scripts/figures.sh runs it beside workloads/booking.yaml.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object/costtest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
)

var (
	directory    = flag.String("dir", "", "directory of a running development cluster")
	duration     = flag.Duration("duration", 8*time.Second, "time for which each shape is sent")
	startAt      = flag.Int64("start-at", 0, "Unix time at which the first shape starts")
	namePattern  = flag.String("shapes", "", "regular expression for the TYPE-COUNT of the shapes to send")
	countsShapes = flag.Bool("count", false, "only print the number of those shapes")
	senderCount  = flag.Int("senders", 4, "transactions in flight")
)

const (
	probeInterval = 4 * time.Millisecond
	// baselineDuration is the length of the first interval, which has no shape.
	baselineDuration = 4 * time.Second
)

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func openClient(site int) (*clientcore.Client, error) {
	return clientcore.Open(filepath.Join(*directory, fmt.Sprintf("client-%d.yaml", site)))
}

func getName(shape costtest.Shape) string { return fmt.Sprint(shape.Type, "-", shape.Count) }

func selectShapes() ([]costtest.Shape, error) {
	selected, err := regexp.Compile(*namePattern)
	if err != nil {
		return nil, err
	}
	shapes, err := costtest.LoadWorstShapes()
	return slices.DeleteFunc(append(shapes, costtest.LargestShapes...), func(shape costtest.Shape) bool {
		// Only nodes submit relayouts, which the other shapes cause.
		return shape.Type == "relayout" || !selected.MatchString(getName(shape))
	}), err
}

func runBenchmark(ctx context.Context) error {
	shapes, err := selectShapes()
	if err != nil {
		return err
	}
	if *countsShapes {
		fmt.Println(len(shapes))
		return nil
	}
	// The first client sends the shapes. The others are the probes, one for each site.
	clients := make([]*clientcore.Client, 1+cluster.SiteCount)
	for index := range clients {
		clients[index], err = openClient(index % cluster.SiteCount)
		if err != nil {
			return err
		}
		defer clients[index].Close()
	}
	senders := []*sender{{shape: costtest.Shape{Type: "none"}}}
	for index, shape := range shapes {
		next := &sender{client: clients[0], shape: shape, prefix: fmt.Sprintf("cost/%d/", index)}
		if err := next.createState(ctx); err != nil {
			return fmt.Errorf("create the state of %+v: %w", shape, err)
		}
		senders = append(senders, next)
	}
	time.Sleep(time.Until(time.Unix(*startAt, 0)))
	fmt.Println("shape applied refused | p50_ms p99_ms max_ms failed | node_MiB")
	for _, next := range senders {
		if err := measureSender(ctx, next, clients[1:]); err != nil {
			return err
		}
	}
	return nil
}

func measureSender(ctx context.Context, s *sender, probes []*clientcore.Client) error {
	timeout := *duration
	if s.client == nil {
		timeout = baselineDuration
	}
	running, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var group sync.WaitGroup
	for index := 0; index < *senderCount && s.client != nil; index++ {
		group.Go(func() { s.sendUntilDone(running) })
	}
	var mutex sync.Mutex
	var latencies []int64
	failedCount := 0
	for index := 0; clock.Sleep(running, probeInterval) == nil; index++ {
		group.Go(func() {
			start := time.Now()
			_, err := probes[index%len(probes)].PutBytes(ctx, fmt.Sprint("cost/probe/", index), []byte("x"))
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(start).Milliseconds())
			if err != nil {
				failedCount++
			}
		})
	}
	group.Wait()
	if len(latencies) == 0 {
		return fmt.Errorf("duration %v is too short for a probe", *duration)
	}
	slices.Sort(latencies)
	peak, err := getPeakMemory()
	count := len(latencies)
	fmt.Println(getName(s.shape), s.appliedCount.Load(), s.refusedCount.Load(), "|",
		latencies[count/2], latencies[count*99/100], latencies[count-1], failedCount, "|", peak>>20)
	return err
}

// getPeakMemory returns the highest resident size that any node has had, in bytes.
func getPeakMemory() (peak uint64, _ error) {
	local, err := localcluster.Open(*directory)
	if err != nil {
		return 0, err
	}
	pids, err := local.GetPIDs()
	if err != nil {
		return 0, err
	}
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return 0, err
		}
		status, err := process.NewStatus()
		if err != nil {
			return 0, err
		}
		peak = max(peak, status.VmHWM)
	}
	return peak, nil
}
