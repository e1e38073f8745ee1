package mount

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestViewFollowsEarlierWritesOfItsMount(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("seat", "free")
	opened := a.open("seat", unix.O_WRONLY)
	writeAt(t, opened, 0, "held!")
	view := a.begin("reading")
	view.expectContent("seat", "held!")
	view.write("seat", "sold to Ada")
	check(t, view.commit())
	check(t, opened.Sync())
	b.expectContent("seat", "sold to Ada")

	view = a.begin("writing")
	descriptor := must(unix.Open(view.getPath("seat"), unix.O_WRONLY|unix.O_CLOEXEC, 0))
	writeAt(t, opened, 0, "held")
	must(unix.Write(descriptor, []byte("sold to Bob")))
	check(t, unix.Close(descriptor))
	check(t, view.commit())
	check(t, opened.Close())
	b.expectContent("seat", "sold to Bob")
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
