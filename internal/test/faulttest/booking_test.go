package faulttest

import (
	"bufio"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/bench/report"
)

var (
	bookingPathFlag = flag.String("booking-path", "", "workload of the upgrade tests; by default booking.yaml")
	bookingRateFlag = flag.Int("booking-rate", 60, "its operations per second through each interface")
)

// datasetCountPattern captures a thousandth of a dataset's count.
var datasetCountPattern = regexp.MustCompile(`(?m)(count: \d+)000$`)

// writeBookingWorkload returns the path of a copy of booking.yaml that preloads quickly.
func (s *scenario) writeBookingWorkload() string {
	source := *bookingPathFlag
	if source == "" {
		moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
		require.NoError(s.t, err)
		source = filepath.Join(filepath.Dir(string(moduleFile)), "workloads", "booking.yaml")
	}
	text, err := os.ReadFile(source)
	require.NoError(s.t, err)
	path := filepath.Join(s.t.TempDir(), "booking.yaml")
	require.NoError(s.t, os.WriteFile(path, datasetCountPattern.ReplaceAll(text, []byte("$1")), 0o600))
	return path
}

// startBooking has binary run booking.yaml repeatedly through the Go client and through the mounts.
// It returns once the load is offered. stop waits for the current runs, and returns the reports of all.
func (s *scenario) startBooking(binary string, firstDuration time.Duration) (stop func() []*report.Report) {
	path := s.writeBookingWorkload()
	var starts, runs sync.WaitGroup
	var isStopped atomic.Bool
	var mutex sync.Mutex
	var reports []*report.Report
	for _, interfaceName := range []string{"sdk", "mount"} {
		starts.Add(1)
		markStarted := sync.OnceFunc(starts.Done)
		runs.Go(func() {
			defer markStarted()
			for duration := firstDuration; !isStopped.Load(); duration = firstDuration / 4 {
				result, err := s.runBenchmark(binary, path, interfaceName, duration, markStarted)
				if err != nil {
					s.t.Errorf("booking through %s: %v", interfaceName, err)
					return
				}
				s.logEvent("booking on %s: %v; commits %+v", interfaceName, result.Counts, result.LatencyMs["commit"])
				mutex.Lock()
				reports = append(reports, result)
				mutex.Unlock()
			}
		})
	}
	stop = func() []*report.Report {
		isStopped.Store(true)
		runs.Wait()
		return reports
	}
	s.t.Cleanup(func() { stop() })
	starts.Wait()
	return stop
}

// runBenchmark returns an error if the benchmark's history has a violation.
func (s *scenario) runBenchmark(
	binary, path, interfaceName string, duration time.Duration, markStarted func(),
) (*report.Report, error) {
	command := exec.CommandContext(s.t.Context(), binary, "bench", path, "--dir", s.cluster.Directory, "--json",
		"--no-faults", "--interface", interfaceName, "--rate", fmt.Sprint(*bookingRateFlag),
		"--warmup", "0s", "--duration", duration.String())
	var output, progress bytes.Buffer
	command.Stdout = &output
	pipe, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, err
	}
	for lines := bufio.NewScanner(pipe); lines.Scan(); {
		fmt.Fprintln(&progress, lines.Text())
		if strings.HasPrefix(lines.Text(), "bench: offering") {
			markStarted()
		}
	}
	if err := command.Wait(); err != nil {
		return nil, fmt.Errorf("%w\n%s", err, &progress)
	}
	result := new(report.Report)
	return result, json.Unmarshal(output.Bytes(), result)
}
