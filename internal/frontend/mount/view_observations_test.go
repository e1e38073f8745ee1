package mount

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"testing"

	"tierstore.example/tierstore/internal/frontend/mount/view"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// newPythonScript isolates the interpreter, whose imports would otherwise list the working directory.
func newPythonScript(statements string) string {
	return "python3 -Ic 'import fcntl, os, termios; " + statements + "'"
}

func TestEachObservationOfViewIsCondition(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	const patch, appendLine = "printf B | dd of=d/f conv=notrunc status=none", "echo Grace >> d/f"
	for _, testCase := range []struct {
		mode, inView, elsewhere string
		hasConflict             bool
	}{
		{"", "stat d/f", "touch d/f", true},
		{"", newPythonScript(`os.fstat(os.open("d/f", os.O_RDONLY))`), patch, true},
		{"", newPythonScript(`f = open("d/f", "ab"); assert f.tell() == 4`), appendLine, true},
		{"", newPythonScript(`fcntl.ioctl(os.open("d/f", os.O_RDONLY), termios.FIONREAD, bytes(4))`), appendLine, true},
		{"", newPythonScript(`os.write(os.open("d/f", os.O_RDWR | os.O_APPEND), b"x")`), appendLine, true},
		{"strict", newPythonScript(`os.write(os.open("d/f", os.O_WRONLY | os.O_APPEND), b"x")`), appendLine, true},
		{"", newPythonScript(`f = os.open("d/f", os.O_RDONLY); os.read(f, os.fstat(f).st_size)`), "touch d/f", true},
		{"", newPythonScript(`f = os.open("d/f", os.O_RDONLY); os.pread(f, 1, 1); os.fstat(f)`), patch, true},
		{"", newPythonScript(`f = os.open("d/f", os.O_RDONLY); os.fstat(f); os.pread(f, 1, 1)`), patch, true},
		{"relaxed", newPythonScript(`f = os.open("d/f", os.O_RDONLY); os.fstat(f); os.pread(f, 1, 1)`), patch, false},
		{"", newPythonScript(`f = os.open("d/f", os.O_RDONLY); os.lseek(f, 0, os.SEEK_END); os.pread(f, 1, 1)`), patch, false},
		{"strict", newPythonScript(`f = os.open("d/f", os.O_RDONLY); os.fstat(f); os.pread(f, 1, 1)`), patch, true},
		{"", "stat d", "touch d/new", true},
		{"", "stat d", "touch d/new; rm d/new", true},
		{"", "stat d", "touch d", true},
		{"", "stat d", patch + "; touch d/e/new", false},
		{"", "stat .", "touch other", false},
		{"", newPythonScript(`os.write(os.open("d/f", os.O_WRONLY | os.O_APPEND), b"x")`), appendLine, true},
		{"relaxed", newPythonScript(`os.write(os.open("d/f", os.O_WRONLY | os.O_APPEND), b"x")`), appendLine, false},
		{"relaxed", newPythonScript(`os.pwrite(os.open("d/f", os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"x", 0)`), appendLine, false},
		{"", newPythonScript(`os.pwritev(os.open("d/f", os.O_WRONLY), [b"x"], -1, os.RWF_APPEND)`), appendLine, true},
		{"", newPythonScript(`open("d/f", "r+b").close()`), patch, true},
		{"", newPythonScript(`os.open("d/f", os.O_RDWR); os.access("d/f", os.R_OK)`), patch, false},
		{"relaxed", newPythonScript(`open("d/f", "r+b").close(); os.access("d/f", os.R_OK)`), patch, false},
		{"relaxed", "stat d d/f", patch + "; touch d/new", false},
		{"relaxed", "stat d/f", appendLine, true},
	} {
		b.runShell("rm -rf d result; mkdir -p d/e; echo Ada > d/f")
		view := a.begin("t")
		view.write(controlName, testCase.mode)
		view.runShell(testCase.inView + "; touch result")
		a.handOver()
		b.runShell(testCase.elsewhere)
		if err := view.commit(); testCase.hasConflict {
			expectErrno(t, fmt.Sprintf("%+v", testCase), err, unix.ECANCELED)
		} else {
			require.NoError(t, err, "%+v", testCase)
		}
	}
}

func TestViewConflictsWithTimeFromFirstStatOfDescriptor(t *testing.T) {
	a, b, _ := startMounts(t)
	b.write("f", "Ada")
	view := a.begin("t")
	opened := view.open("f", unix.O_RDONLY)
	view.write("report", must(opened.Stat()).ModTime().String())
	expectRead(t, opened, 0, 1, "A")
	b.patch("f", 2, "m")
	require.ErrorIs(t, view.commit(), unix.ECANCELED)
}

func TestOffsetAfterAppendInViewIsCondition(t *testing.T) {
	a, b, _ := startMounts(t)
	b.write("log", "Ada;")
	view := a.begin("t")
	log := view.open("log", unix.O_WRONLY|unix.O_APPEND)
	must(log.WriteString("Bob;"))
	view.write("index", strconv.FormatInt(must(unix.Seek(int(log.Fd()), 0, unix.SEEK_CUR)), 10))
	b.append("log", "Grace;")
	require.ErrorIs(t, view.commit(), unix.ECANCELED)
}

func TestAppendsOfPythonFileObjectsInViewsCommute(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.runShell(newPythonScript(`open("log", "w", encoding="utf-8-sig").write("a")`))
	first, second := m.begin("first"), m.begin("second")
	for _, view := range []*testMount{first, second} {
		view.runShell(newPythonScript(`open("log", "a", encoding="utf-8-sig").write("b")`))
	}
	check(t, first.commit())
	// Python writes a second byte-order mark to a descriptor that cannot seek.
	m.expectContent("log", "\ufeffab")
	err := second.commit()
	expectedfailure.Run(t, "Two views that append to one file conflict", func(t require.TestingT) { require.NoError(t, err) })
}

// commitShellBesideCreates runs the shell's script in a view, creates files in its working directory and above it
// through another mount, and returns the result of the commit. signalOption is that of env, and sets the action of SIGINT.
func commitShellBesideCreates(t *testing.T, a, b *testMount, signalOption, shell, script string) error {
	view := a.begin("t")
	command := exec.Command("env", signalOption, shell, "-c", script+"; echo > mine")
	// With attributes, os.StartProcess does not call stat on the directory.
	command.Dir, command.SysProcAttr = view.getPath("d/e"), new(unix.SysProcAttr)
	check(t, command.Run())
	b.runShell("mktemp d/XXXXXX; mktemp d/e/XXXXXX")
	return view.commit()
}

func TestStartOfShellInViewDoesNotDependOnTimesOfItsDirectories(t *testing.T) {
	a, b, _ := startMounts(t)
	b.runShell("mkdir -p d/e")
	for script, expected := range map[string]error{"true": nil, "stat . > /dev/null": unix.ECANCELED, "[ . -nt / ]": unix.ECANCELED} {
		for _, shell := range []string{"sh", "bash"} {
			require.ErrorIs(t, commitShellBesideCreates(t, a, b, "--default-signal=INT", shell, script), expected, "%s -c %s", shell, script)
		}
	}
}

// A script starts its background jobs with SIGINT ignored.
func TestStartOfBackgroundShellInViewDoesNotDependOnTimesOfItsDirectories(t *testing.T) {
	a, b, _ := startMounts(t)
	b.runShell("mkdir -p d/e")
	const signalOption = "--ignore-signal=INT"
	check(t, commitShellBesideCreates(t, a, b, signalOption, "bash", "true"))
	require.ErrorIs(t, commitShellBesideCreates(t, a, b, signalOption, "dash", "[ . -nt / ]"), unix.ECANCELED)
	err := commitShellBesideCreates(t, a, b, signalOption, "dash", "true")
	expectedfailure.Run(t, "A view conflicts with each create in a shell's working directory", func(t require.TestingT) { require.NoError(t, err) })
}

func TestTimesOfDirectoryAreConditionBeforeFinalization(t *testing.T) {
	m := startMount(t, clienttest.Start(t, clienttest.Options{ClusterVersion: protocol.First}).WriteConfig(0))
	m.runShell("mkdir d")
	for _, expected := range []error{nil, unix.ECANCELED} {
		view := m.begin("t")
		view.runShell("stat d > report")
		if expected != nil {
			m.write("d/new", "")
		}
		require.ErrorIs(t, view.commit(), expected)
	}
}

func TestViewCreatesAsManyFilesAsItHasNames(t *testing.T) {
	m, store := startMountWithLongTimeout(t, clienttest.Start(t, clienttest.Options{}))
	m.runShell("mkdir d")
	// The directory has one name.
	const fileCount = view.MaxNameCount - 1
	conflicting, view := m.begin("conflicting"), m.begin("t")
	// The views are filled concurrently, because the mount aborts one that is idle.
	creators := []*testMount{conflicting, view}
	check(t, workerpool.ForEach(t.Context(), len(creators), len(creators), func(_ context.Context, creatorIndex int) (err error) {
		for index := 0; index < fileCount && err == nil; index++ {
			err = unix.Mknod(creators[creatorIndex].getPath("d/"+strconv.Itoa(index)), unix.S_IFREG|0o644, 0)
		}
		return err
	}))
	expectErrno(t, "one more name", unix.Mkdir(view.getPath("other"), 0o755), unix.E2BIG)
	check(t, view.commit())
	must(store.Stat(t.Context(), "d/"+strconv.Itoa(fileCount-1)))
	must(store.Apply(t.Context(), clientcore.Delete("d/0")))
	expectErrno(t, "commit of the same names", conflicting.commit(), unix.ECANCELED)
}
