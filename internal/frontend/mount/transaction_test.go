package mount

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"

	"tierstore.example/tierstore/internal/frontend/mount/view"

	"golang.org/x/sys/unix"
)

// begin returns the view of a new transaction.
const controlName = view.ControlName

func (m *testMount) begin(name string) *testMount {
	view := &testMount{t: m.t, directory: m.getPath(".txn/" + name), process: m.process}
	check(m.t, os.Mkdir(view.directory, 0o700))
	return view
}

func (m *testMount) commit() error {
	control := m.open(".ctl", unix.O_WRONLY)
	return errors.Join(getError(control.WriteString("commit\n")), control.Close(), unix.Rmdir(m.directory))
}

func TestTransactionIsPrivateAtomicAndOneCommit(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir d empty; echo old > d/kept; echo x > d/removed; echo moved > d/source; echo 1 > log")
	a.expectCommits("a transaction", 1, func() {
		view := a.begin("t")
		view.runShell(`echo new > d/kept; rm d/removed; echo more >> d/source; mv d/source d/target; rmdir empty
			mkdir -p e/f; echo created > e/f/g; chmod 600 e/f/g; ln -s e/f/g link; echo 2 >> log`)
		view.expectContent("link", "created\n")
		view.expectContent("d/target", "moved\nmore\n")
		view.expectNames("", "d e link log")
		view.expectNames("d", "kept target")
		view.expectContent(".ctl", "open\n")
		a.expectContent("d/kept", "old\n")
		b.expectNames("d", "kept removed source")
		check(t, view.commit())
	})
	b.expectNames("", "d e link log")
	b.expectNames("d", "kept target")
	b.expectContent("d/kept", "new\n")
	b.expectContent("d/target", "moved\nmore\n")
	b.expectContent("link", "created\n")
	b.expectContent("log", "1\n2\n")
	a.expectNames(".txn", "")
	a.expectCommits("an aborted transaction", 0, func() {
		view := a.begin("t")
		view.write("aborted", "x")
		check(t, unix.Rmdir(view.directory))
	})
	b.expectAbsent("aborted")
}

func TestTransactionConflicts(t *testing.T) {
	a, b, _ := startMounts(t)
	patch := func(offset int) string {
		return fmt.Sprintf("printf X | dd of=f bs=1 seek=%d conv=notrunc status=none", offset)
	}
	readRange := func(view *testMount) {
		opened := view.open("f", unix.O_RDONLY)
		must(unix.Seek(int(opened.Fd()), 0, unix.SEEK_END))
		expectRead(t, opened, 2, 2, "23")
	}
	for _, testCase := range []struct {
		name       string
		read       func(view *testMount)
		other      string
		isConflict bool
	}{
		{"whole read", func(view *testMount) { view.expectContent("f", "0123456789") }, patch(9), true},
		{"range read and another range", readRange, patch(4), false},
		{"range read and the same range", readRange, patch(3), true},
		{"size", readRange, "echo >> f", true},
		{"absence", func(view *testMount) { view.expectAbsent("g") }, "touch g", true},
		{"listing", func(view *testMount) { view.expectNames("d", "") }, "touch d/new", true},
		{"blind write", func(view *testMount) { view.write("f", "blind") }, "echo other > f", false},
		{"creates in one directory", func(view *testMount) { view.write("d/mine", "") }, "touch d/theirs", false},
	} {
		b.runShell("rm -rf *; mkdir d; printf 0123456789 > f")
		view := a.begin("t")
		testCase.read(view)
		view.write("result", "x")
		b.runShell(testCase.other)
		err := view.commit()
		if testCase.isConflict {
			expectErrno(t, testCase.name, err, unix.ECANCELED)
			b.expectAbsent("result")
		} else if err != nil {
			t.Errorf("%s: commit failed: %v", testCase.name, err)
		}
	}
}

func TestConflictOnNonBlockingDescriptorIsNotEAGAIN(t *testing.T) {
	a, b, _ := startMounts(t)
	view := a.begin("t")
	view.write("f", "mine")
	b.write("f", "theirs")
	expectErrno(t, "commit through os.WriteFile", os.WriteFile(view.getPath(".ctl"), []byte("commit"), 0), unix.ECANCELED)
	expectErrno(t, "unknown command", os.WriteFile(view.getPath(".ctl"), []byte("comit"), 0), unix.EINVAL)
	check(t, os.RemoveAll(view.directory))
}

func TestTransactionsSerializeIncrements(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("counter", "0")
	const incrementCount = 20
	var group sync.WaitGroup
	for index, m := range []*testMount{a, a, b, b} {
		group.Go(func() {
			for count := 0; count < incrementCount; {
				view := m.begin(fmt.Sprint(index))
				content, err := os.ReadFile(view.getPath("counter"))
				if err == nil {
					view.write("counter", strconv.Itoa(must(strconv.Atoi(strings.TrimSpace(string(content))))+1))
				}
				err = view.commit()
				if err == nil {
					count++
				} else if !errors.Is(err, unix.ECANCELED) {
					t.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
	b.expectContent("counter", strconv.Itoa(4*incrementCount))
}
