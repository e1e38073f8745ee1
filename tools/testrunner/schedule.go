package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/stealtime"
)

func getAllowedCPUs() (cpus []int, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, err
}

// scheduleJobs calls run for each job on CPUs that no other job has, and then finish, never concurrently.
// It starts the first job that fits the free CPUs, but none while isHostBusy holds and half of them are in use.
func scheduleJobs(jobs []*job, cpus []int, isHostBusy func() bool, run func(*job, []int) *report, finish func(*job, *report)) {
	type completion struct {
		job    *job
		cpus   []int
		result *report
	}
	completions := make(chan completion)
	waiting, free := slices.Clone(jobs), slices.Clone(cpus)
	for len(waiting) > 0 || len(free) < len(cpus) {
		index := slices.IndexFunc(waiting, func(j *job) bool { return min(j.cpuCount, len(cpus)) <= len(free) })
		if isDeferred := isHostBusy() && len(free) <= len(cpus)/2; index < 0 || isDeferred {
			select {
			case completed := <-completions:
				free = slices.Sorted(slices.Values(slices.Concat(free, completed.cpus)))
				finish(completed.job, completed.result)
			case <-time.After(stealtime.SampleInterval):
			}
			continue
		}
		next := waiting[index]
		assigned := free[:min(next.cpuCount, len(cpus))]
		waiting, free = slices.Delete(waiting, index, index+1), free[len(assigned):]
		go func() { completions <- completion{next, assigned, run(next, assigned)} }()
	}
}

// raceOptions keeps the race detector from remapping its shadow memory at each large allocation. The
// page faults that follow stall a test's whole cluster, which is one process, for longer than its leases last.
const raceOptions = "GORACE=clear_shadow_mmap_threshold=1073741824 "

// runJob saves the output of j in logDirectory, which is absolute.
func runJob(j *job, cpus []int, logDirectory string) *report {
	var names []string
	for _, cpu := range cpus {
		names = append(names, strconv.Itoa(cpu))
	}
	var output bytes.Buffer
	command := exec.Command("taskset", append([]string{"--cpu-list", strings.Join(names, ",")}, j.command...)...)
	command.Dir, command.Stdout, command.Stderr = j.directory, &output, &output
	command.Env = append(os.Environ(), raceOptions+os.Getenv("GORACE"), "TIERSTORE_TEST_LOGS="+logDirectory)
	// A process that a job has left behind may hold the pipe. That fails the job.
	command.WaitDelay = time.Minute
	start := time.Now()
	err := command.Run()
	// The copy is only for diagnosis, so its failure fails no test.
	_ = os.WriteFile(filepath.Join(logDirectory, strings.NewReplacer("/", "-", " ", "-").Replace(j.name)+".json"), output.Bytes(), 0o644)
	result := parseOutput(j, output.Bytes(), err)
	result.duration, result.cpuCount = time.Since(start), len(cpus)
	if state := command.ProcessState; state != nil {
		result.cpuTime = state.UserTime() + state.SystemTime()
	}
	return result
}
