package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/virtualtime"
)

func TestEachTestIsInOneShard(t *testing.T) {
	tests := []string{"TestA", "TestAB", "TestB", "FuzzA", "Example"}
	for shardCount := 1; shardCount <= len(tests)+1; shardCount++ {
		for _, test := range tests {
			matchCount := 0
			for _, pattern := range divideTests(tests, shardCount) {
				if regexp.MustCompile(pattern).MatchString(test) {
					matchCount++
				}
			}
			require.Equal(t, 1, matchCount, "%s in %d shards", test, shardCount)
		}
	}
}

func TestJobsShareNoCPU(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cpus := []int{0, 1, 2, 5, 6, 7}
		var jobs, finished []*job
		for index := range 40 {
			jobs = append(jobs, &job{name: fmt.Sprint(index), cpuCount: []int{4, 1, allCPUs, 2}[index%4]})
		}
		var isBusy [8]atomic.Bool
		scheduleJobs(jobs, cpus, func() bool { return false }, func(j *job, assigned []int) *report {
			assert.Len(t, assigned, min(j.cpuCount, len(cpus)))
			for _, cpu := range assigned {
				assert.False(t, isBusy[cpu].Swap(true), "CPU %d of job %s", cpu, j.name)
				defer isBusy[cpu].Store(false)
			}
			time.Sleep(time.Duration(len(j.name)+len(assigned)) * time.Second)
			return nil
		}, func(j *job, _ *report) { finished = append(finished, j) })
		require.ElementsMatch(t, jobs, finished)
	})
}

func TestBusyHostGetsJobsForHalfOfTheCPUs(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const jobTime, busyTime = 10 * time.Second, 15 * time.Second
		start, startTimes := time.Now(), make(chan time.Duration, 6)
		jobs := slices.Repeat([]*job{{cpuCount: 1}}, cap(startTimes))
		scheduleJobs(jobs, []int{0, 1, 2, 3}, func() bool { return time.Since(start) < busyTime }, func(*job, []int) *report {
			startTimes <- time.Since(start)
			time.Sleep(jobTime)
			return nil
		}, func(*job, *report) {})
		for _, expected := range []time.Duration{0, 0, jobTime, jobTime, busyTime, busyTime} {
			require.Equal(t, expected, <-startTimes)
		}
	})
}

func TestReportKeepsEveryKindOfFailure(t *testing.T) {
	const passed = `{"Action":"output","Test":"TestA","Output":"quiet\n"}` + "\n" + `{"Action":"pass","Test":"TestA"}` + "\n"
	const started = `{"Action":"output","Test":"TestB","Output":"cause\n"}` + "\n"
	testJob, exitError := &job{name: "job", isTest: true}, errors.New("exit status 2")

	require.Empty(t, parseOutput(testJob, []byte(passed), nil).failures)
	failed := parseOutput(testJob, []byte(passed+started+`{"Action":"fail","Test":"TestB"}`), exitError)
	require.Equal(t, []string{"TestB"}, failed.failures)
	require.Equal(t, "cause\n", failed.output)
	crashed := parseOutput(testJob, []byte(passed+started+"panic\n"), exitError)
	require.Equal(t, []string{"job (exit status 2)"}, crashed.failures)
	require.Equal(t, "cause\npanic\n", crashed.output)
	require.Len(t, parseOutput(&job{name: "script"}, nil, exitError).failures, 1)
}

func TestExcerptsShowTheStartOfACrashAndTheEndOfAFailure(t *testing.T) {
	filler := slices.Repeat([]event{{Test: "TestA/b", Output: "filler\n"}}, 1000)
	crash := []event{{Test: "TestPassed", Output: "SIGSEGV: segmentation violation\n"}}
	cause := []event{{Test: "TestA/b", Output: "cause" + strings.Repeat("!", 1000) + "\n"}, {Test: "TestA", Output: "parent\n"}}

	excerpts := extractExcerpts("job", slices.Concat(filler, crash, filler, cause), []string{"TestA/b", "TestA"})
	require.Equal(t, []string{
		"---- job, start of the crash report\nSIGSEGV: segmentation violation\n" + strings.Repeat("filler\n", 2*excerptLineCount-1),
		"---- job TestA/b\n" + strings.Repeat("filler\n", excerptLineCount-1) + cause[0].Output[:maxLineLength] + "\n",
	}, excerpts)
	var output strings.Builder
	(&report{excerpts: excerpts}).printExcerpts(&output)
	require.Equal(t, excerpts[1]+excerpts[0]+"crash: "+crash[0].Output, output.String())
	require.Equal(t, []string{"---- script\ncause\n"}, parseOutput(&job{name: "script"}, []byte("cause\n"), errors.New("exit status 1")).excerpts)
	require.Empty(t, parseOutput(&job{name: "script"}, []byte("panic: expected\n"), nil).excerpts)
}

func TestListedSuitesExist(t *testing.T) {
	for _, s := range suites {
		require.DirExists(t, "../../"+s.directory)
	}
}
