package mount

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestViewConflictsWithChangeOfIdentityOrAccess(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, testCase := range []struct{ inView, elsewhere string }{
		{"echo x > d/empty/new", "rmdir d/empty"},
		{"echo x > d/empty/new", "rmdir d/empty; mkdir d/empty"},
		{"mkdir d/empty/new", "mv d/empty d/moved"},
		{"echo x > d/new; cat d/f", "chmod 555 d"},
		{"echo x > d/f", "echo other > d/g; mv d/g d/f"},
		{"echo x >> d/f", "mv d/f d/g; echo content > d/f"},
		{"echo x >> d/f", "chmod 444 d/f"},
		{"echo x > d/f", "chown 7 d/f"},
		{"rm d/f", "mv d/f d/g; touch d/f"},
		{"chmod 700 d; test -e d/f", "mv d e; mkdir d; mv e/f d"},
	} {
		a.runShell("rm -rf d e; mkdir -p d/empty; echo content > d/f")
		view := b.begin("t")
		view.runShell(testCase.inView)
		a.runShell(testCase.elsewhere)
		expectErrno(t, testCase.inView+" and then "+testCase.elsewhere, view.commit(), unix.ECANCELED)
	}
}

func TestViewReadsNothingAfterChmod(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, path := range []string{"d", "d/sub", "d/sub/f"} {
		a.runShell("rm -rf d; mkdir -p d/sub; echo public > d/sub/f")
		view := b.begin("t")
		check(t, view.open("d/sub/f", unix.O_RDONLY).Close())
		a.runShell("chmod 700 " + path + "; echo secret > d/sub/f")
		expectErrno(t, "read after chmod of "+path, getError(os.ReadFile(view.getPath("d/sub/f"))), unix.ECANCELED)
		check(t, unix.Rmdir(view.directory))
	}
}

func TestDescriptorsFollowChangesOfNamesInView(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir d; for name in moved replaced unlinked; do printf $name > d/$name; done")
	view := a.begin("t")
	inside, outside := make(map[string]*os.File), make(map[string]*os.File)
	for _, name := range []string{"moved", "replaced", "unlinked"} {
		inside[name], outside[name] = view.open("d/"+name, unix.O_RDWR), b.open("d/"+name, unix.O_RDWR)
	}
	view.rename("d/moved", "d/replaced")
	check(t, os.Remove(view.getPath("d/unlinked")))
	view.write("d/unlinked", "new")
	for name, opened := range inside {
		writeAt(t, opened, 0, "X")
		expectRead(t, opened, 0, 100, "X"+name[1:])
	}
	expectLinkCount(t, inside["unlinked"], 0)
	check(t, view.commit())
	a.rename("d", "e")
	for name, expected := range map[string]string{"moved": "Xoved", "replaced": "replaced", "unlinked": "unlinked"} {
		expectRead(t, outside[name], 0, 100, expected)
	}
	b.expectContent("e/replaced", "Xoved")
	b.expectContent("e/unlinked", "new")
	// The transaction has read the file that it removed, so no order would explain this write.
	writeAt(t, outside["unlinked"], 0, "late")
	expectErrno(t, "write to a file that a transaction removed", outside["unlinked"].Sync(), unix.ESTALE)
}
