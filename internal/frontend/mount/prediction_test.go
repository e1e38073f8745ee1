package mount

import (
	"fmt"
	"math"
	"testing"

	"golang.org/x/sys/unix"
)

func TestReadInViewSharesRoundTripOfItsLookupAndIsValidated(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, length := range []int{2, 100} {
		// The minimum excludes the rounds that outlast the validity of the lookup's result.
		readCount := math.MaxInt
		for round := 0; round < 200 && readCount > 0; round++ {
			a.write("f", "old")
			view := b.begin(fmt.Sprint(length, "-", round))
			opened := view.open("f", unix.O_RDONLY)
			before := b.getStatistics()
			expectRead(t, opened, 0, length, "old"[:min(length, 3)])
			readCount = min(readCount, b.getStatistics().Reads-before.Reads)
			view.write("g", "derived from f")
			a.write("f", "new")
			expectErrno(t, "commit after a change of the bytes read", view.commit(), unix.ECANCELED)
		}
		if readCount > 0 {
			t.Errorf("a read of %d bytes took %d round trips after its open, expected none", length, readCount)
		}
	}
}
