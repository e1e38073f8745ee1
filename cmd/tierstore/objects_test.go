package main

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// objectShell runs object commands against an in-process cluster.
type objectShell struct {
	t          *testing.T
	configPath string
}

func newObjectShell(t *testing.T) objectShell {
	return objectShell{t, clienttest.Start(t, clienttest.Options{}).WriteConfig(0)}
}

func (s objectShell) runCommand(expectedErr error, input string, arguments ...string) string {
	s.t.Helper()
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(append(arguments, "--config", s.configPath))
	root.SetIn(strings.NewReader(input))
	root.SetOut(&output)
	root.SetErr(&output)
	if err := root.ExecuteContext(s.t.Context()); !errors.Is(err, expectedErr) {
		s.t.Fatalf("tierstore %q = %v, expected %v", arguments, err, expectedErr)
	}
	return output.String()
}

func (s objectShell) requireOutput(expected string, arguments ...string) {
	s.t.Helper()
	if actual := s.runCommand(nil, "", arguments...); actual != expected {
		s.t.Errorf("tierstore %q printed %q, expected %q", arguments, actual, expected)
	}
}

// copyWithProgress checks that the bar has the whole size before it shows any progress.
func (s objectShell) copyWithProgress(source, destination, expectedSize string) {
	s.t.Helper()
	bar := s.runCommand(nil, "", "cp", "-r", "--progress", source, destination)
	if first, _, _ := strings.Cut(strings.TrimSpace(bar), "\r"); !strings.Contains(first, "/"+expectedSize) || !strings.Contains(bar, "100%") {
		s.t.Errorf("progress bar is %q, expected it to start with a total of %s and to reach 100%%", bar, expectedSize)
	}
}

func TestObjectCommands(t *testing.T) {
	s := newObjectShell(t)
	version := strings.TrimSpace(s.runCommand(nil, "0123456789", "put", "a/b/c"))
	s.runCommand(nil, "", "put", "a/line\nbreak")
	s.runCommand(clientcore.ErrConflict, "other", "put", "a/b/c", "--if-version", "0")
	s.requireOutput("0123456789", "get", "a/b/c")
	s.requireOutput("0123456789", "get", "a/b/c", "--prefer-node", "s0n0")
	s.runCommand(clientcore.ErrInvalid, "", "get", "a/b/c", "--prefer-node", "absent")
	s.requireOutput("234", "get", "a/b/c", "--offset", "2", "--length", "3")
	s.requireOutput("a/b/\n\"a/line\\nbreak\"\n", "ls", "a/")
	s.requireOutput("a/b/\na/b/c\n", "ls", "-r", "a/b")
	if report := s.runCommand(nil, "", "stat", "a/b/c", "--json", "--locations"); !strings.Contains(report, `"size":10,"version":"`+version) || !strings.Contains(report, "s0n0") {
		t.Errorf("stat printed %s", report)
	}
	s.runCommand(clientcore.ErrInvalid, "", "rm", "a/b")
	s.runCommand(clientcore.ErrNotFound, "", "rm", "absent", "a/b/c")
	s.runCommand(clientcore.ErrNotFound, "", "get", "a/b/c")
	s.requireOutput("", "rm", "-rf", "absent", "a")
	s.requireOutput("", "ls", "-r")
}

func TestKeysAreCompleted(t *testing.T) {
	s := newObjectShell(t)
	for _, key := range []string{"fares/a", "fares/b/c", "fares/line\nbreak", "seats"} {
		s.runCommand(nil, "", "put", key)
	}
	for line, expected := range map[string]string{
		"get ": "fares/ seats :4", "get fa": "fares/ :6", "get fares/": "fares/a fares/b/ :4", "get seats": "seats :4",
		"cp ./local ts://fa": "ts://fares/ :6", "cp fa": ":0", "backup --prefix fa": "fares/ :6", "get --prefer-node ": "s0n0 s1n0 s2n0 :4",
	} {
		words := strings.Split(line, " ")
		var output bytes.Buffer
		root := newRootCommand()
		root.SetArgs(append([]string{cobra.ShellCompRequestCmd, words[0], "--config", s.configPath}, words[1:]...))
		root.SetOut(&output)
		root.SetErr(io.Discard)
		if err := root.ExecuteContext(t.Context()); err != nil || strings.Join(strings.Fields(output.String()), " ") != expected {
			t.Errorf("completion of %q = %q, %v, expected %q", line, &output, err, expected)
		}
	}
}

func TestCopyBackupAndRestoreKeepATree(t *testing.T) {
	s, source, destination := newObjectShell(t), t.TempDir(), filepath.Join(t.TempDir(), "copy")
	if err := errors.Join(
		os.MkdirAll(source+"/sub/empty", 0o755), os.WriteFile(source+"/sub/run", []byte("script"), 0o700), os.WriteFile(source+"/zero", nil, 0o644),
		os.WriteFile(source+"/large", bytes.Repeat([]byte("0123456"), 1<<20), 0o644), os.Symlink("sub/run", source+"/link"),
	); err != nil {
		t.Fatal(err)
	}
	s.runCommand(clientcore.ErrInvalid, "", "cp", source, "ts://tree")
	s.copyWithProgress(source, "ts://tree", "7.0 MiB")
	s.runCommand(clientcore.ErrInvalid, "", "cp", "-r", "ts://tree", "ts://tree/inner")
	s.runCommand(nil, "", "cp", "-r", "ts://tree", "ts://second")
	archive := filepath.Join(t.TempDir(), "backup")
	s.runCommand(nil, "", "backup", "--prefix", "second/", archive)
	s.runCommand(nil, "", "restore", "--verify-only", archive)
	s.runCommand(clientcore.ErrConflict, "", "restore", archive)
	restored := newObjectShell(t)
	restored.runCommand(nil, "", "restore", archive)
	restored.copyWithProgress("ts://second/", destination, "7.0 MiB")
	if output, err := exec.Command("diff", "-r", "--no-dereference", source, destination).CombinedOutput(); err != nil {
		t.Errorf("diff = %v: %s", err, output)
	}
	original, _ := os.Stat(source + "/sub/run")
	if copied, err := os.Stat(destination + "/sub/run"); err != nil || copied.Mode() != original.Mode() || !copied.ModTime().Equal(original.ModTime()) {
		t.Errorf("copied file is %+v, %v; expected %+v", copied, err, original)
	}
}

func TestDamagedBackupOverwritesNothing(t *testing.T) {
	s, archive := newObjectShell(t), filepath.Join(t.TempDir(), "backup")
	// A large object is committed as soon as it has been read.
	s.runCommand(nil, strings.Repeat("old", 1<<20), "put", "a")
	s.runCommand(nil, strings.Repeat("old", 4<<20), "put", "b")
	s.runCommand(nil, "", "backup", archive)
	info, err := os.Stat(archive)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(archive, info.Size()-1))
	s.runCommand(nil, "new", "put", "a")
	s.runCommand(clientcore.ErrCorrupt, "", "restore", "--overwrite", archive)
	require.Len(t, s.runCommand(nil, "", "get", "a"), len("new"), "content of the object after the failed restore")
}

func TestCopyNeverOverwritesItsSource(t *testing.T) {
	s := newObjectShell(t)
	s.runCommand(nil, "outer", "put", "a/x")
	s.runCommand(nil, "inner", "put", "a/a/x")
	s.runCommand(clientcore.ErrInvalid, "", "cp", "-r", "ts://a/", "ts://")
	s.requireOutput("outer", "get", "a/x")
}

func TestCopyRefusesKeysOutsideTheDestination(t *testing.T) {
	s, parent := newObjectShell(t), t.TempDir()
	s.runCommand(nil, "content", "put", "tree/../outside")
	s.runCommand(clientcore.ErrInvalid, "", "cp", "-r", "ts://tree", parent+"/copy")
	if _, err := os.Stat(parent + "/outside"); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("Stat of a file outside the destination = %v, expected it to be absent", err)
	}
}

func TestKeyWithLeadingSlashIsRefused(t *testing.T) {
	s := newObjectShell(t)
	s.runCommand(clientcore.ErrInvalid, "", "put", "/reports/b")
	s.runCommand(clientcore.ErrInvalid, "", "cp", "-r", t.TempDir(), "ts:///reports")
	s.requireOutput("", "ls", "-r")
}

func TestErrorsPrintKeysAsText(t *testing.T) {
	const name = "a\x1b[2J\nb"
	for expected, err := range map[string]error{
		`mkdir "a\x1b[2J\nb": file already exists`:    &os.PathError{Op: "mkdir", Path: name, Err: os.ErrExist},
		`rename x "a\x1b[2J\nb": file already exists`: &os.LinkError{Op: "rename", Old: "x", New: name, Err: os.ErrExist},
		"first\n" + `"second \a\x9b"`:                 errors.Join(errors.New("first"), errors.New("second \a\x9b")),
	} {
		require.Equal(t, expected, formatError(err))
	}
}

func TestDownloadKeepsInheritedPermissions(t *testing.T) {
	s, source, destination := newObjectShell(t), t.TempDir(), t.TempDir()
	require.NoError(t, os.Chmod(source, 0o700))
	s.runCommand(nil, "", "cp", "-r", source, "ts://private")
	s.runCommand(nil, "", "put", "private/a/b/file")
	s.runCommand(nil, "", "put", "public")
	s.runCommand(nil, "", "cp", "-r", "ts://private/a", destination+"/tree")
	s.runCommand(nil, "", "cp", "ts://private/a/b/file", destination)
	s.runCommand(nil, "", "cp", "ts://public", destination+"/file")
	for name, expected := range map[string]os.FileMode{"tree": 0o700, "tree/b": 0o700, "tree/b/file": 0o600, "file": 0o600} {
		info, err := os.Stat(filepath.Join(destination, name))
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode().Perm(), name)
	}
}
