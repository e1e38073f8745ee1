// Command testrunner runs the tests of every module, each process on CPUs of its own. Many tests
// run clusters whose leases last milliseconds, so they fail if they share CPUs with other work.
//
// Run it through scripts/test.sh. It writes each test's time to bin/test/times.txt,
// and the output of each job and the logs of each cluster to bin/test/logs.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/stealtime"
)

const outputDirectory = "bin/test"

type options struct {
	isQuick, hasChecks bool
	// maxCPUCount, unless it is zero, limits the CPUs of each job.
	maxCPUCount int
	patterns    []string
}

func main() {
	var o options
	flag.BoolVar(&o.isQuick, "quick", false, "leave out the race detector and the packages that take minutes")
	flag.BoolVar(&o.hasChecks, "checks", false, "also run the linters and the test of the release archives")
	flag.IntVar(&o.maxCPUCount, "max-cpus", 0, "limit the CPUs of each job, so that more of them run at once")
	flag.Parse()
	o.patterns = flag.Args()
	if err := runTests(&o); err != nil {
		fmt.Fprintln(os.Stderr, "testrunner:", err)
		os.Exit(1)
	}
}

func runTests(o *options) error {
	start := time.Now()
	cpus, err := getAllowedCPUs()
	if err != nil {
		return err
	}
	jobs, err := planJobs(o)
	if err != nil {
		return err
	}
	// Writing back gigabytes of binaries would delay the syncs of the first tests.
	unix.Sync()
	fmt.Printf("built %d jobs in %.0f s for %d CPUs\n", len(jobs), time.Since(start).Seconds(), len(cpus))
	logDirectory, err := filepath.Abs(outputDirectory + "/logs")
	if err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(logDirectory), os.MkdirAll(logDirectory, 0o755)); err != nil {
		return err
	}
	run := func(j *job, cpus []int) *report { return runJob(j, cpus, logDirectory) }
	var total report
	scheduleJobs(jobs, cpus, stealtime.IsHigh, run, func(finished *job, result *report) {
		result.printJob(os.Stdout, finished.name, time.Since(start))
		total.add(result)
	})
	err = total.writeTimes(outputDirectory + "/times.txt")
	total.printExcerpts(os.Stdout)
	fmt.Printf("%d passed, %d failed, %d skipped\n", total.passedCount, len(total.failures), total.skippedCount)
	if len(total.failures) > 0 {
		err = errors.Join(err, fmt.Errorf("failed: %s", strings.Join(total.failures, ", ")))
	}
	return err
}
