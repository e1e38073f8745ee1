package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOutputFileThatCannotGrowKeepsItsContent(t *testing.T) {
	descriptor, err := unix.MemfdCreate("target", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	// A rename cannot replace this path.
	path := fmt.Sprint("/proc/self/fd/", descriptor)
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	require.NoError(t, writeOutputFile(t.Context(), path, strings.NewReader("old content")))
	// The seal fails a write as a full disk does.
	_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_GROW)
	require.NoError(t, err)
	require.ErrorIs(t, writeOutputFile(t.Context(), path, strings.NewReader("new and longer content")), unix.EPERM)
	requireFileContent(t, path, "old content")
}
