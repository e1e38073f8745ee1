package mount

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFstatOfReaderOmitsAnUncommittedReplacement(t *testing.T) {
	a, _, _ := startMounts(t)
	a.write("f", "old")
	reader := a.open("f", unix.O_RDONLY)
	writer := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	writeAt(t, writer, 0, "n")
	readerSize, writerSize := must(reader.Stat()).Size(), must(writer.Stat()).Size()
	if readerSize != 3 || writerSize != 1 {
		t.Errorf("fstat gives the reader size %d and the writer %d, expected 3 and 1", readerSize, writerSize)
	}
	expectRead(t, reader, 0, 10, "old")
}
