package client_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/client/clienttest"
)

// runGo runs the go command and returns the lines of its output.
func runGo(t *testing.T, arguments ...string) []string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err, "go %v", arguments)
	return strings.Split(strings.TrimSpace(string(output)), "\n")
}

// The client runs in a child process, apart from the goroutines and descriptors of the servers.
func TestCloseLeavesNothingRunning(t *testing.T) {
	const configVariable = "TIERSTORE_TEST_CLOSE_CONFIG"
	path := os.Getenv(configVariable)
	if path == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
		path = clienttest.Start(t, clienttest.Options{}).WriteConfig(0)
		command.Env = append(os.Environ(), configVariable+"="+path, "GOGC=off") // A finalizer would hide a leak.
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	countDescriptors := func() int {
		entries, err := os.ReadDir("/proc/self/fd")
		require.NoError(t, err)
		return len(entries)
	}
	descriptorCount, goroutineCount := countDescriptors(), runtime.NumGoroutine()
	// The second client restarts what the first one stopped.
	for range 2 {
		store, err := client.Open(path)
		require.NoError(t, err)
		for _, size := range []int{100, 2 << 20} {
			_, err = store.PutBytes(t.Context(), "key", make([]byte, size))
			require.NoError(t, err)
			for range 5 {
				_, err = store.Get(t.Context(), "key")
				require.NoError(t, err)
			}
		}
		require.Greater(t, countDescriptors(), descriptorCount)
		require.NoError(t, store.Close())
		// After a leak, the test's timeout prints every goroutine.
		for countDescriptors() > descriptorCount || runtime.NumGoroutine() > goroutineCount {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func TestSeparateModuleUsesTheClient(t *testing.T) {
	const program = `package main

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/client"
)

func main() {
	store, err := client.Open("")
	if err != nil {
		panic(err)
	}
	attributes := client.Attributes{Extended: []client.ExtendedAttribute{{Name: "n", Value: "v"}}}
	_, err = store.Apply(context.Background(), client.Put("key", client.Bytes([]byte("hello"))).WithAttributes(attributes, 0))
	object, _ := store.Get(context.Background(), "key")
	fmt.Print(string(object.Data), " ", object.Extended[0].Value, " ", err)
}
`
	root, err := filepath.Abs("..")
	requirements, modErr := os.ReadFile("../go.mod")
	sums, sumErr := os.ReadFile("../go.sum")
	module := strings.Replace(string(requirements), "module tierstore.example/tierstore", "module application", 1) +
		"\nrequire tierstore.example/tierstore v0.0.0\nreplace tierstore.example/tierstore => \"" + root + "\"\n"
	directory := t.TempDir()
	require.NoError(t, errors.Join(err, modErr, sumErr, os.WriteFile(directory+"/go.mod", []byte(module), 0o600),
		os.WriteFile(directory+"/go.sum", sums, 0o600), os.WriteFile(directory+"/main.go", []byte(program), 0o600)))
	command := exec.CommandContext(t.Context(), "go", "run", ".")
	command.Dir, command.Env = directory, append(os.Environ(), "TIERSTORE_CONFIG="+clienttest.Start(t, clienttest.Options{}).WriteConfig(1))
	if output, err := command.CombinedOutput(); err != nil || string(output) != "hello v <nil>" {
		t.Errorf("go run = %v: %s", err, output)
	}
}
