package mount

import (
	"fmt"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestStatByPathInOtherThreadCausesNoPrefixRead(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "fare=999")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	reader := b.open("f", unix.O_RDONLY)
	a.write("f", "fare=1250.00")
	// This path reaches the descriptor's inode, as does one whose lookup has just preceded the rewrite.
	path, result := fmt.Sprint("/proc/self/fd/", reader.Fd()), make(chan error)
	go func() { result <- getError(os.Stat(path)) }()
	check(t, <-result)
	expectErrno(t, "read of the old size", getError(readAt(reader, 0, 8)), unix.ESTALE)
}

func TestStatOfAppendInOtherProcessCausesNoPrefixRead(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "fare=999")
	reader := b.open("f", unix.O_RDONLY)
	a.patch("f", 8, "9")
	b.runShell("stat f")
	a.write("f", "fare=1250.00")
	expectErrno(t, "read of the old size", getError(readAt(reader, 0, 8)), unix.ESTALE)
}

func TestReadOfSizeFromStatByPathReturnsNoPrefix(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "fare=999")
	reader := b.open("f", unix.O_RDONLY)
	a.patch("f", 8, "9")
	b.runShell("stat f")
	a.write("f", "fare=125000.00")
	expectErrno(t, "read of the size that stat has shown", getError(readAt(reader, 0, 9)), unix.ESTALE)
}

func TestStatByPathInOpenerThreadCausesNoPrefixRead(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "fare=999")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	reader := b.open("f", unix.O_RDONLY)
	a.write("f", "fare=1250.00")
	must(os.Stat(b.getPath("f")))
	expectErrno(t, "read of the old size", getError(readAt(reader, 0, 8)), unix.ESTALE)
	expectRead(t, reader, 0, 12, "fare=1250.00")
}

func TestFstatReplacesSizesFromStatByPath(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "fare=999")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	reader := b.open("f", unix.O_RDONLY)
	a.write("f", "fare=1250.00")
	b.runShell("stat f")
	must(reader.Stat())
	expectRead(t, reader, 0, 8, "fare=125")
	expectRead(t, reader, 8, 8, "0.00")
}
