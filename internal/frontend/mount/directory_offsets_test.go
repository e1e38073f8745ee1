package mount

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// readNames makes up to callCount calls of getdents with a small buffer.
func readNames(directory *os.File, callCount int) (names []string) {
	buffer := make([]byte, 512)
	for range callCount {
		size := must(unix.Getdents(int(directory.Fd()), buffer))
		if size == 0 {
			break
		}
		_, _, names = unix.ParseDirent(buffer[:size], -1, names)
	}
	return names
}

func TestDirectoryOffsetSurvivesChangesBeforeIt(t *testing.T) {
	a, b, _ := startMounts(t)
	view := a.begin("t")
	view.runShell("mkdir d; touch d/{1000..1700}")
	check(t, view.commit())
	directory := b.open("d", unix.O_RDONLY)
	for _, callCount := range []int{1, 20} {
		must(directory.Seek(0, io.SeekStart))
		first := readNames(directory, callCount)
		offset := must(directory.Seek(0, io.SeekCurrent))
		expected := readNames(directory, 1000)
		view := a.begin("t")
		view.runShell(fmt.Sprintf("cd d; rm %s %s; touch 0", strings.Join(first, " "), expected[1]))
		check(t, view.commit())
		must(directory.Seek(0, io.SeekStart))
		readNames(directory, 1)
		must(directory.Seek(offset, io.SeekStart))
		expected = slices.Delete(expected, 1, 2)
		if actual := readNames(directory, 1000); !slices.Equal(actual, expected) {
			t.Errorf("after %d names: the listing continued with %v, expected %v", len(first), actual, expected)
		}
	}
}

func TestDirectoryOffsetsAreBounded(t *testing.T) {
	offsets := directoryOffsets{totalSize: new(atomic.Int64)}
	start := listingPosition{dotCount: len(dotNames)}
	var lastOffset uint64
	for index := range 100 {
		lastOffset = offsets.addPage(start, []string{fmt.Sprint(index), strings.Repeat("x", 1<<20)})
	}
	if size := offsets.totalSize.Load(); size > maxOffsetMemory {
		t.Errorf("the offsets take %d bytes, limit %d", size, maxOffsetMemory)
	}
	if position, isKnown := offsets.findPosition(1); isKnown {
		t.Errorf("a dropped offset has the position %+v", position)
	}
	if position, _ := offsets.findPosition(lastOffset); position.after != "99" {
		t.Errorf("the last page starts with %q, expected 99", position.after)
	}
}
