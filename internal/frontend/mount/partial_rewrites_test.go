package mount

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/openfile"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

func TestOpenLogIsCommittedAndOtherRewritesAreNot(t *testing.T) {
	a, b, _ := startMounts(t)
	const flags = unix.O_WRONLY | unix.O_CREAT | unix.O_TRUNC
	a.write("unwritten", "old")
	a.open("unwritten", flags)
	a.write("random", "old")
	writeAt(t, a.open("random", flags), 10, "row\n")
	logs := map[string]string{"truncated": "started\n", "created": "started\n", "block-buffered": strings.Repeat("a row\n", 1000)[:4096]}
	a.write("truncated", "previous run\n")
	for name, content := range logs {
		must(a.open(name, flags).WriteString(content))
	}
	for name, expected := range logs {
		require.Eventually(t, func() bool {
			content, _ := os.ReadFile(b.getPath(name))
			return string(content) == expected
		}, 6*openfile.PublicationDelay, volume.WriteBackDelay/5, name)
	}
	b.expectContent("unwritten", "old")
	b.expectContent("random", "old")
}

func TestRewriteWithManyRangesIsOneCommit(t *testing.T) {
	a, b, _ := startMounts(t)
	// The larger stride makes the flattened content an upload.
	for _, stride := range []int{8, 300} {
		a.write("f", "old")
		rewriting := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
		const count = 2*openfile.MaxRangeCount + 10
		expected := make([]byte, stride*(count-1)+3)
		for index := range count {
			// The multiplier is coprime to count, so the writes are a permutation.
			offset := index * 11 % count * stride
			writeAt(t, rewriting, int64(offset), "new")
			copy(expected[offset:], "new")
		}
		b.expectContent("f", "old")
		check(t, rewriting.Close())
		require.True(t, bytes.Equal(expected, must(os.ReadFile(b.getPath("f")))), "stride %d", stride)
	}
}

func TestForkOfWriterShowsRewriteToNoOtherProcess(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "old")
	writer := m.newShell(`exec python3 -uc '
import os, subprocess, sys
os.write(os.open("f", os.O_WRONLY | os.O_TRUNC), b"half")
subprocess.run(["true"])
print()
sys.stdin.read()'`)
	input, output := must(writer.StdinPipe()), must(writer.StdoutPipe())
	check(t, writer.Start())
	must(output.Read(make([]byte, 1)))
	m.expectContent("f", "old")
	check(t, input.Close())
	check(t, writer.Wait())
	m.expectContent("f", "half")
}

func TestConditionalAttributeChangeCommitsNoPartOfRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	rewriting := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	must(rewriting.WriteString("first;"))
	check(t, unix.Fsetxattr(int(rewriting.Fd()), "user.owner", []byte("Ada"), unix.XATTR_CREATE))
	expectErrno(t, "second XATTR_CREATE", unix.Fsetxattr(int(rewriting.Fd()), "user.owner", nil, unix.XATTR_CREATE), unix.EEXIST)
	b.expectContent("f", "old")
	must(rewriting.WriteString("second;"))
	check(t, rewriting.Close())
	b.expectContent("f", "first;second;")
	require.Equal(t, 3, must(unix.Getxattr(b.getPath("f"), "user.owner", nil)))
}

// A shell closes the descriptor of a redirection before the command starts.
func TestShellRedirectionEmptiesFileAsOnLocalDisk(t *testing.T) {
	a, b, _ := startMounts(t)
	local := &testMount{t: t, directory: t.TempDir()}
	for writer, reader := range map[*testMount]*testMount{a: b, local: local} {
		writer.write("f", "old")
		producer := writer.newShell("exec 3>&1 > f; echo >&3; read; echo new")
		input, output := must(producer.StdinPipe()), must(producer.StdoutPipe())
		check(t, producer.Start())
		must(output.Read(make([]byte, 1)))
		reader.expectContent("f", "")
		must(input.Write([]byte("\n")))
		check(t, producer.Wait())
		reader.expectContent("f", "new\n")
	}
}

func TestEverySiteSeesRewriteThatItsWriterHasRead(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("existing", "old")
	for _, name := range []string{"existing", "new"} {
		a.runShell(`python3 -c '
import os
os.write(os.open("` + name + `", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), b"half")
assert open("` + name + `").read() == open("` + b.getPath(name) + `").read() == "half"'`)
	}
}

func TestChildOfWriterReadsItsRewrite(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "old")
	must(m.open("f", unix.O_WRONLY|unix.O_TRUNC).WriteString("new"))
	require.Equal(t, "new", string(must(exec.Command("cat", m.getPath("f")).Output())))
}
