package mount

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRewriteIsRefusedAfterViewRenamesAndChangesItsFileInPlace(t *testing.T) {
	a, b, _ := startMounts(t)
	for index, testCase := range []struct{ initial, script, expected string }{
		{"old", "printf P 1<> f; mv f g", "Pld"},
		{"old", "mv f g; printf P 1<> g", "Pld"},
		{"old", "mv f h; printf P 1<> h; mv h g; printf 1 >> g", "Pld1"},
		{"old", "printf 1 >> f; truncate -s 2 f; mv f g", "ol"},
		{"old", "mv f g; truncate -s 4 g", "old\x00"},
		{"", "mv f g; printf P 1<> g", "P"},
	} {
		a.write("f", testCase.initial)
		rewrite, view := b.open("f", unix.O_WRONLY|unix.O_TRUNC), a.begin(fmt.Sprint("t", index))
		view.runShell(testCase.script + "; touch -d @9 g")
		check(t, view.commit())
		must(rewrite.WriteString("new"))
		expectErrno(t, "close after "+testCase.script, rewrite.Close(), unix.ESTALE)
		a.expectContent("g", testCase.expected)
		require.EqualValues(t, 9, must(os.Stat(a.getPath("g"))).ModTime().Unix())
		check(t, unix.Unlink(a.getPath("g")))
	}
}

func TestRewriteKeepsAppendsAfterViewRenamesAndTouchesItsFile(t *testing.T) {
	a, b, _ := startMounts(t)
	for index, testCase := range []struct{ script, expected string }{
		{"touch -c f; mv f g; printf 2 >> g", "new12"},
		{"touch -c f; mv f g", "new1"},
		{"mv f g; touch -c g", "new1"},
	} {
		a.write("f", "old")
		rewrite, log := b.open("f", unix.O_WRONLY|unix.O_TRUNC), a.open("f", unix.O_WRONLY|unix.O_APPEND)
		must(log.WriteString("1"))
		check(t, log.Close())
		view := a.begin(fmt.Sprint("t", index))
		view.runShell(testCase.script)
		check(t, view.commit())
		must(rewrite.WriteString("new"))
		check(t, rewrite.Close())
		a.expectContent("g", testCase.expected)
		check(t, unix.Unlink(a.getPath("g")))
	}
}
