package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// job is one process.
type job struct {
	name, directory string
	command         []string
	cpuCount        int
	// isTest says that the process prints the events of test2json.
	isTest bool
}

func runCommand(directory string, arguments ...string) (fields []string, err error) {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Stderr = directory, os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s in %s: %w", strings.Join(arguments, " "), directory, err)
	}
	return strings.FieldsFunc(string(output), func(r rune) bool { return r == '\n' }), nil
}

// listTestDirectories returns the directories of the packages with tests, relative to the working directory.
func listTestDirectories(patterns []string) (directories []string, err error) {
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	searched := modules[:1]
	if len(patterns) == 0 {
		searched, patterns = modules, []string{"./..."}
	}
	for _, module := range searched {
		paths, err := runCommand(module, append([]string{"go", "list", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}"}, patterns...)...)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			directories = append(directories, strings.TrimPrefix(path, root+"/"))
		}
	}
	return directories, nil
}

func selectSuites(directories []string, isQuick bool) (selected []suite) {
	for _, listed := range suites {
		if slices.Contains(directories, listed.directory) {
			selected = append(selected, listed)
		}
	}
	for _, directory := range directories {
		if !slices.ContainsFunc(suites, func(s suite) bool { return s.directory == directory }) {
			selected = append(selected, defaultSuite)
			selected[len(selected)-1].directory = directory
		}
	}
	return slices.DeleteFunc(selected, func(s suite) bool { return isQuick && s.isSlow })
}

// planJobs builds all binaries first, so that no compiler runs on the CPUs of a test.
func planJobs(o *options) ([]*job, error) {
	directories, err := listTestDirectories(o.patterns)
	if err != nil {
		return nil, err
	}
	selected := selectSuites(directories, o.isQuick)
	if err := compileDependencies(selected, o.isQuick); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	planned := make([][]*job, 2*len(selected))
	for index := range planned {
		s, isRace := selected[index/2], index%2 == 0
		if !isRace || s.hasRace && !o.isQuick {
			group.Go(func() (err error) {
				planned[index], err = buildSuite(s, isRace)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	jobs := slices.Concat(planned...)
	if o.hasChecks {
		for _, script := range checks {
			jobs = slices.Insert(jobs, min(1, len(jobs)), &job{name: script, directory: ".", command: []string{script}, cpuCount: checkCPUCount})
		}
	}
	for _, j := range jobs {
		j.cpuCount = min(j.cpuCount, cmp.Or(o.maxCPUCount, j.cpuCount))
	}
	return jobs, nil
}

// compileDependencies fills the build cache, which concurrent builds would each fill by themselves.
func compileDependencies(selected []suite, isQuick bool) error {
	commands := [][]string{{"go", "build", "./..."}, {"go", "build", "-tags", "nextversion", "./internal/...", "./client"}, {"go", "tool", "-n", "test2json"}}
	if _, err := os.Stat(".git"); err == nil && !isQuick {
		commands = append(commands, []string{"scripts/build-previous.sh"})
	}
	race := []string{"go", "build", "-race"}
	for _, s := range selected {
		if s.hasRace && !isQuick {
			race = append(race, "./"+s.directory)
		}
	}
	if len(race) > 3 {
		commands = append(commands, race)
	}
	var group errgroup.Group
	for _, command := range commands {
		group.Go(func() error {
			_, err := runCommand(".", command...)
			return err
		})
	}
	return group.Wait()
}

func buildSuite(s suite, isRace bool) (jobs []*job, err error) {
	name := s.directory
	if isRace {
		name += "+race"
	}
	binary, err := filepath.Abs(filepath.Join(outputDirectory, name, filepath.Base(s.directory)+".test"))
	if err != nil {
		return nil, err
	}
	if _, err := runCommand(s.directory, "go", "test", "-c", fmt.Sprint("-race=", isRace), "-o", binary); err != nil {
		return nil, err
	}
	patterns := []string{"."}
	if isRace && s.racePattern != "" {
		patterns[0] = s.racePattern
	} else if s.shardCount > 1 {
		tests, err := runCommand(s.directory, binary, "-test.list", "^(Test|Fuzz|Example)")
		if err != nil {
			return nil, err
		}
		patterns = divideTests(tests, s.shardCount)
	}
	for index, pattern := range patterns {
		j := &job{name: name, directory: s.directory, cpuCount: s.cpuCount, isTest: true, command: []string{
			"go", "tool", "test2json", "-t", binary, "-test.v=test2json", "-test.paniconexit0", "-test.timeout=60m", "-test.run", pattern,
		}}
		if len(patterns) > 1 {
			j.name += fmt.Sprintf(" %d/%d", index+1, len(patterns))
		}
		jobs = append(jobs, j)
	}
	return jobs, nil
}

// divideTests returns at most shardCount patterns, of which exactly one matches each test.
func divideTests(tests []string, shardCount int) (patterns []string) {
	shards := make([][]string, min(shardCount, len(tests)))
	for index, test := range tests {
		shards[index%len(shards)] = append(shards[index%len(shards)], test)
	}
	for _, shard := range shards {
		patterns = append(patterns, "^("+strings.Join(shard, "|")+")$")
	}
	return patterns
}
