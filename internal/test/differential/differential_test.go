package differential

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

var (
	firstSeed     = flag.Uint64("seed", 1, "first seed")
	seedCount     = flag.Uint64("seeds", 100, "number of random programs")
	stepCount     = flag.Int("steps", 150, "calls in each random program")
	excludedWords = flag.String("without", "", "calls, flags and values to omit, such as sendfile,O_APPEND,06777")
	programFiles  = flag.String("programs", "testdata/*.txt", "pattern of the files with fixed programs")
	shrinkTimeout = flag.Duration("shrink", 30*time.Second, "time limit for shrinking one program")
)

type fixture struct {
	local, mounted target
	// shrunkKinds has the kinds of mismatch that some seed has already shrunk.
	shrunkKinds sync.Map
	// twoMountPrograms names the fixed programs that do not apply, because the fixture has one mount.
	twoMountPrograms []string
}

// allowAllUsers lets every user reach a directory from t.TempDir.
func allowAllUsers(t *testing.T, directory string) {
	require.NoError(t, os.Chmod(directory, 0o755))
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o755))
}

func startFixture(t *testing.T) *fixture {
	return startFixtureWith(t, localcluster.Options{}, 2*time.Millisecond)
}

func startFixtureWith(t *testing.T, options localcluster.Options, roundTrip time.Duration) *fixture {
	if os.Geteuid() != 0 {
		t.Skip("changing the user ID requires root")
	}
	directory := t.TempDir()
	allowAllUsers(t, directory)
	interpreterPath := filepath.Join(directory, "interpreter")
	compile := exec.Command("cc", "-O2", "-Wall", "-Wextra", "-Werror", "-o", interpreterPath, "testdata/interpreter.c")
	output, err := compile.CombinedOutput()
	require.NoError(t, err, "%s", output)
	options.Mount, options.RoundTrips = true, [3]time.Duration{roundTrip, roundTrip, roundTrip}
	c := localclustertest.Start(t, options)
	allowAllUsers(t, filepath.Dir(c.GetMountPath(0)))
	return &fixture{
		local:   target{interpreterPath: interpreterPath, siteDirectories: [2]string{directory, directory}},
		mounted: target{interpreterPath: interpreterPath, siteDirectories: [2]string{c.GetMountPath(0), c.GetMountPath(1)}},
	}
}

// compareSteps runs the steps that addSteps adds, locally and then on the mounts.
func (f *fixture) compareSteps(t *testing.T, addSteps func(*reference)) *mismatch {
	r, err := startReference(f.local)
	require.NoError(t, err)
	addSteps(r)
	expectations, err := r.finish()
	require.NoError(t, err)
	m, err := f.mounted.findMismatch(expectations)
	require.NoError(t, err)
	return m
}

func (f *fixture) compareProgram(t *testing.T, program []step) *mismatch {
	return f.compareSteps(t, func(r *reference) {
		for _, s := range program {
			r.addStep(s)
		}
	})
}

// shrinkMismatch removes ever shorter runs of steps while the kind of mismatch remains.
func (f *fixture) shrinkMismatch(t *testing.T, m *mismatch) *mismatch {
	var program []step
	for _, e := range m.expectations {
		program = append(program, e.step)
	}
	deadline := time.Now().Add(*shrinkTimeout)
	for length := max(len(program)/2, 1); ; length = max(length/2, 1) {
		previousCount := len(program)
		for end := len(program) - 1; end > 0 && time.Now().Before(deadline); end -= length {
			candidate := slices.Concat(program[:max(end-length, 0)], program[end:])
			smaller := f.compareProgram(t, candidate)
			if smaller != nil && smaller.kind == m.kind {
				program, m = candidate, smaller
			}
		}
		if length == 1 && len(program) == previousCount {
			return m
		}
	}
}

func TestRandomPrograms(t *testing.T) { startFixture(t).runRandomPrograms(t, *seedCount) }

func TestFixedPrograms(t *testing.T) { startFixture(t).runFixedPrograms(t) }

func (f *fixture) runRandomPrograms(t *testing.T, count uint64) {
	for index := range count {
		seed := *firstSeed + index
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := f.compareSteps(t, func(r *reference) {
				generateProgram(r, seed, *stepCount, strings.Split(*excludedWords, ","))
			})
			if m == nil {
				return
			}
			otherSeed, isShrunk := f.shrunkKinds.LoadOrStore(m.kind, seed)
			if isShrunk {
				t.Fatalf("-seed %d -seeds 1: %s, as with seed %d", seed, m.kind, otherSeed)
			}
			t.Fatalf("-seed %d -seeds 1: %s\n%v", seed, m.kind, f.shrinkMismatch(t, m))
		})
	}
}

// runFixedPrograms runs each paragraph of the files as a program, named by its first line.
func (f *fixture) runFixedPrograms(t *testing.T) {
	paths, err := filepath.Glob(*programFiles)
	require.NoError(t, err)
	require.NotEmpty(t, paths, "files that match %s", *programFiles)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for paragraph := range strings.SplitSeq(string(text), "\n\n") {
			name, _, _ := strings.Cut(strings.TrimLeft(paragraph, "# "), "\n")
			if slices.Contains(f.twoMountPrograms, name) {
				continue
			}
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				program, err := parseProgram(paragraph)
				require.NoError(t, err)
				m := f.compareProgram(t, program)
				if m != nil {
					t.Fatalf("%s\n%v", m.kind, m)
				}
			})
		}
	}
}

func TestSeekdirInLargeDirectory(t *testing.T) {
	var creates, unlinks []step
	for index := range 300 {
		creates = append(creates, newStep("a", "writefile", "cwd", fmt.Sprintf("f%03d", index), "1", "f"))
	}
	for _, create := range creates[:10] {
		unlinks = append(unlinks, newStep("b", "unlink", create.arguments[:2]...))
	}
	telldir, seekdir := newStep("a", "telldir", "cwd", "/", "12", "h1"), newStep("a", "seekdir", "h1")
	m := startFixture(t).compareProgram(t, slices.Concat(creates, []step{telldir}, unlinks, []step{seekdir}))
	if m != nil {
		t.Fatalf("%s\n%v", m.kind, m)
	}
}
