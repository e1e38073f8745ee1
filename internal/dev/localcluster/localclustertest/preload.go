package localclustertest

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
)

// BuildPreloadLibrary returns the path of a new preload library that every user can load.
func BuildPreloadLibrary(t testing.TB) string {
	t.Helper()
	_, sourcePath, _, _ := runtime.Caller(0)
	directory := t.TempDir()
	libraryPath := filepath.Join(directory, "libtierstore-preload.so")
	sourceDirectory := filepath.Join(filepath.Dir(sourcePath), "../../../../preload")
	// The test cache depends only on what the test process itself has opened.
	_, listErr := os.ReadDir(sourceDirectory)
	build := exec.Command(filepath.Join(sourceDirectory, "build.sh"), libraryPath)
	build.Env = append(os.Environ(), "CFLAGS=-Werror")
	output, err := build.CombinedOutput()
	err = errors.Join(err, listErr, os.Chmod(directory, 0o755), os.Chmod(filepath.Dir(directory), 0o755))
	if err != nil {
		t.Fatalf("build the preload library: %v\n%s", err, output)
	}
	return libraryPath
}
