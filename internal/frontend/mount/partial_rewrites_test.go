package mount

import (
	"bytes"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestOpenLogIsCommittedAndOtherRewritesAreNot(t *testing.T) {
	a, b, _ := startMounts(t)
	const flags = unix.O_WRONLY | unix.O_CREAT | unix.O_TRUNC
	incomplete := map[string]string{"document": `{"seats": `, "export": string(bytes.Repeat([]byte("row\n"), 2048))}
	for name, content := range incomplete {
		a.write(name, "old")
		must(a.open(name, flags).WriteString(content))
	}
	a.write("truncated", "previous run\n")
	for _, name := range []string{"truncated", "created"} {
		must(a.open(name, flags).WriteString("started\n"))
	}
	for _, name := range []string{"truncated", "created"} {
		require.Eventually(t, func() bool {
			content, _ := os.ReadFile(b.getPath(name))
			return string(content) == "started\n"
		}, 6*logDelay, writeBackDelay/5, name)
	}
	for name := range incomplete {
		b.expectContent(name, "old")
	}
}

func TestRewriteWithManyRangesIsOneCommit(t *testing.T) {
	a, b, _ := startMounts(t)
	// The larger stride makes the flattened content an upload.
	for _, stride := range []int{8, 300} {
		a.write("f", "old")
		rewriting := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
		const count = 2*maxWriteBufferRanges + 10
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

func TestShellRedirectionKeepsOldContentUntilOutput(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	producer := a.newShell("exec 3>&1 > f; echo >&3; read; echo new")
	input, output := must(producer.StdinPipe()), must(producer.StdoutPipe())
	check(t, producer.Start())
	must(output.Read(make([]byte, 1)))
	actual := string(must(os.ReadFile(b.getPath("f"))))
	must(input.Write([]byte("\n")))
	check(t, producer.Wait())
	expectedfailure.Run(t, "Others see a partial rewrite", func(t require.TestingT) { require.Equal(t, "old", actual) })
}

func TestChildOfWriterReadsItsRewrite(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "old")
	must(m.open("f", unix.O_WRONLY|unix.O_TRUNC).WriteString("new"))
	require.Equal(t, "new", string(must(exec.Command("cat", m.getPath("f")).Output())))
}
