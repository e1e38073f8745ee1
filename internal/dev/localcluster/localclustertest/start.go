// Package localclustertest starts clusters of real processes for tests.
package localclustertest

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

const mainPackage = "tierstore.example/tierstore/cmd/tierstore"

func findModuleRoot() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(moduleFile))), nil
}

// buildBinary builds into the module's ignored bin directory, where the go
// command skips linking if the binary is current.
func buildBinary(suffix, tags string) (string, error) {
	if binary := os.Getenv("TIERSTORE_TEST_BINARY"); binary != "" {
		return binary + suffix, nil
	}
	root, err := findModuleRoot()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(root, "bin", "test")
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	binary := filepath.Join(directory, "tierstore"+suffix)
	// The lock serializes the test binaries of different packages.
	command := exec.Command("flock", directory, "go", "build", "-buildvcs=false", "-tags", tags, "-o", binary, mainPackage)
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", mainPackage, err, output)
	}
	return binary, nil
}

var (
	buildCurrentBinary     = sync.OnceValues(func() (string, error) { return buildBinary("", "") })
	buildNextVersionBinary = sync.OnceValues(func() (string, error) { return buildBinary("-nextversion", "nextversion") })
)

// GetBinary returns the path of the tierstore executable, which it builds once
// unless TIERSTORE_TEST_BINARY names one.
func GetBinary(t testing.TB) string {
	t.Helper()
	return requireBinary(t, buildCurrentBinary)
}

// GetNextVersionBinary is GetBinary for the stand-in for the next release. Its path has the suffix -nextversion.
func GetNextVersionBinary(t testing.TB) string {
	t.Helper()
	return requireBinary(t, buildNextVersionBinary)
}

// GetPreviousBinary is GetBinary for the previous release. It skips the test in a source archive, which has no history.
func GetPreviousBinary(t testing.TB) string {
	t.Helper()
	root := requireBinary(t, findModuleRoot)
	if _, err := os.Stat(filepath.Join(root, ".git")); err != nil {
		t.Skipf("the previous release is built from the repository's history: %v", err)
	}
	command := exec.Command(filepath.Join(root, "scripts", "build-previous.sh"))
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v", command, err)
	}
	return strings.TrimSpace(string(output))
}

func requireBinary(t testing.TB, build func() (string, error)) string {
	t.Helper()
	binary, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// SkipWithoutFUSE skips the test if this process cannot mount.
func SkipWithoutFUSE(t testing.TB) {
	t.Helper()
	if err := fusedevice.CheckAvailable(); err != nil {
		t.Skipf("FUSE is unavailable: %v", err)
	}
}

// Start returns a serving cluster that the test's cleanup stops and removes. It
// skips the test if options.Mount is set and FUSE is unavailable. preparations run before any process starts.
func Start(t testing.TB, options localcluster.Options, preparations ...func(*localcluster.Cluster)) *localcluster.Cluster {
	t.Helper()
	if options.Mount {
		SkipWithoutFUSE(t)
	}
	c, err := localcluster.Create(CreateDirectory(t), GetBinary(t), options)
	if err != nil {
		t.Fatal(err)
	}
	for _, prepare := range preparations {
		prepare(c)
	}
	seed := fnv.New64a()
	seed.Write([]byte(t.Name()))
	c.Random = rand.New(rand.NewPCG(seed.Sum64(), 0))
	t.Cleanup(func() {
		if t.Failed() {
			for _, node := range c.Nodes[:min(len(c.Nodes), 15)] {
				t.Log(c.GetLogTail(node.Name))
			}
		}
		if err := c.Down(t.Context()); err != nil {
			t.Error(err)
		}
		saveLogs(t, c)
	})
	if err := c.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	return c
}

// saveLogs copies the logs of c's processes to a directory under TIERSTORE_TEST_LOGS, if that is set.
func saveLogs(t testing.TB, c *localcluster.Cluster) {
	parent := os.Getenv("TIERSTORE_TEST_LOGS")
	if parent == "" {
		return
	}
	directory := filepath.Join(parent, filepath.Base(c.Directory))
	err := os.CopyFS(directory, os.DirFS(filepath.Dir(c.GetLogPath(""))))
	t.Logf("copied the logs to %s with error %v", directory, err)
}

// InjectFault is Cluster.InjectFault that fails the test on an error.
func InjectFault(t testing.TB, c *localcluster.Cluster, action, target string) localcluster.Fault {
	t.Helper()
	fault, err := c.InjectFault(t.Context(), action, target)
	if err != nil {
		t.Fatalf("InjectFault(%s, %s) = %v", action, target, err)
	}
	return fault
}
