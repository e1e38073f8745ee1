package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// createSealableFile returns a file that a rename cannot replace.
func createSealableFile(t *testing.T) (descriptor int, path string) {
	descriptor, err := unix.MemfdCreate("target", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	require.NoError(t, err)
	t.Cleanup(func() { unix.Close(descriptor) })
	return descriptor, fmt.Sprint("/proc/self/fd/", descriptor)
}

func TestOutputFileThatCannotGrowKeepsItsContent(t *testing.T) {
	descriptor, path := createSealableFile(t)
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	require.NoError(t, writeOutputFile(t.Context(), path, strings.NewReader("old content")))
	// The seal fails a write as a full disk does.
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_GROW)
	require.NoError(t, err)
	require.ErrorIs(t, writeOutputFile(t.Context(), path, strings.NewReader("new and longer content")), unix.EPERM)
	requireFileContent(t, path, "old content")
}

func TestOutputFileKeepsItsContentIfTheLastStepFails(t *testing.T) {
	descriptor, path := createSealableFile(t)
	require.NoError(t, os.WriteFile(path, []byte("old content"), 0o600))
	// The seal fails the truncation as a device error does.
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK)
	require.NoError(t, err)
	require.ErrorContains(t, writeOutputFile(t.Context(), path, strings.NewReader("new")), "partly overwritten")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	expectedfailure.Run(t, "`get` leaves its target partly overwritten", func(t require.TestingT) {
		require.Equal(t, "old content", string(content))
	})
}

func TestOutputFileOnAMountChangesInOneCommit(t *testing.T) {
	localclustertest.SkipWithoutFUSE(t)
	c := localclustertest.Start(t, localcluster.Options{Mount: true})
	path := filepath.Join(c.GetMountPath(0), "target")
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o644))
	// A rename would lose this attribute.
	require.NoError(t, unix.Setxattr(path, "user.origin", []byte("test"), 0))
	readLine := startWatch(t, "target", "--config", c.GetClientConfigPath(0))
	require.Equal(t, "progress", readLine().Kind)
	require.NoError(t, writeOutputFile(t.Context(), path, strings.NewReader("new and longer content")))
	requireFileContent(t, path, "new and longer content")
	require.NoError(t, os.Remove(path))
	var kinds []string
	for !slices.Contains(kinds, "delete") {
		if line := readLine(); line.Key == "target" {
			kinds = append(kinds, line.Kind)
		}
	}
	require.Equal(t, []string{"put", "delete"}, kinds)
}
