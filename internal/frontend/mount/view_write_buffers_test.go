package mount

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestViewFollowsEarlierWritesOfItsMount(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("existing", "free")
	for _, name := range []string{"existing", "new"} {
		opened := a.open(name, unix.O_WRONLY|unix.O_CREAT)
		writeAt(t, opened, 0, "held!")
		view := a.begin(name)
		view.expectContent(name, "held!")
		view.write(name, "sold to Ada")
		check(t, view.commit())
		check(t, opened.Close())
		b.expectContent(name, "sold to Ada")
	}
}

func TestViewCommitsNoLaterAppendAndNoPartOfRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("printf old | tee log > f")
	log, rewrite := a.open("log", unix.O_WRONLY|unix.O_APPEND), a.open("f", unix.O_WRONLY)
	check(t, rewrite.Truncate(0))
	writeAt(t, rewrite, 0, "first half;")
	waitUntil(t, "a view commits before the write-back", func() bool {
		view := a.begin("t")
		must(os.Stat(view.getPath("log")))
		view.patch("log", 0, "new")
		view.write("f", "whole")
		must(log.WriteString("record;"))
		return view.commit() == nil
	})
	b.expectContent("f", "whole")
}

func TestViewExposesNoNewFileOfOtherProcess(t *testing.T) {
	a, b, _ := startMounts(t)
	opened := a.open("new", unix.O_WRONLY|unix.O_CREAT)
	writeAt(t, opened, 0, "first half;")
	a.begin("t").runShell("test ! -e new")
	b.expectAbsent("new")

	child := a.begin("inherited").newShell("test -s new")
	child.ExtraFiles = []*os.File{opened}
	check(t, child.Run())
}

func TestViewRenamesFileAfterLargeRewrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("source", "old")
	view, content := a.begin("t"), strings.Repeat("new", uploadThreshold)
	view.write("source", content)
	check(t, os.Rename(view.getPath("source"), view.getPath("target")))
	check(t, view.commit())
	b.expectContent("target", content)
	b.expectAbsent("source")
}
