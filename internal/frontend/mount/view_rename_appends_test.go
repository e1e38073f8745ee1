package mount

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRewriteKeepsAppendsOfViewThatRenamesItsFile(t *testing.T) {
	a, b, _ := startMounts(t)
	large := strings.Repeat("\x00", 3<<20)
	for index, testCase := range []struct{ initial, script, appended string }{
		{"old", "printf 1 >> f; mv f g", "1"},
		{"old", "mv f g; printf 1 >> g", "1"},
		{"old", "printf 1 >> f; mv f h; printf 2 >> h; mv h g; printf 3 >> g", "123"},
		{"", "mv f g; head -c 3M /dev/zero >> g", large},
		{"old", "head -c 3M /dev/zero >> f; mv f g", large},
	} {
		a.write("f", testCase.initial)
		rewrite, view := b.open("f", unix.O_WRONLY|unix.O_TRUNC), a.begin(fmt.Sprint("t", index))
		view.runShell(testCase.script)
		view.expectContent("g", testCase.initial+testCase.appended)
		check(t, view.commit())
		a.expectContent("g", testCase.initial+testCase.appended)
		must(rewrite.WriteString("new"))
		check(t, rewrite.Close())
		a.expectContent("g", "new"+testCase.appended)
		check(t, unix.Unlink(a.getPath("g")))
	}
}

func TestRewriteInViewAfterRenameEndsPass(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	reader, view := b.open("f", unix.O_RDONLY), a.begin("t")
	expectRead(t, reader, 0, 1, "o")
	view.runShell("mv f g; printf 'new content' > g")
	check(t, view.commit())
	if rest, err := readAt(reader, 1, 100); rest != "ld" {
		expectErrno(t, "read that continues the old content", err, unix.ESTALE)
	}
}
