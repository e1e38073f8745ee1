package mount

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/object/objecttest"
)

// One thread is answered by the reader of the device, and several by workers. Unaligned
// reads span two fetches.
func TestConcurrentLargeReadsOfOneDescriptorGetTheirOwnBytes(t *testing.T) {
	const size, length = 24 << 20, 1 << 20
	a, b, _ := startMounts(t)
	content := objecttest.GenerateBytes(1, size)
	a.write("f", string(content))
	opened := b.open("f", unix.O_RDONLY)
	for _, threadCount := range []int{1, 4} {
		var group errgroup.Group
		for thread := range threadCount {
			group.Go(func() error {
				random, buffer := rand.New(rand.NewPCG(1, uint64(thread))), make([]byte, length)
				for count, offset := 0, 0; count < 24; count, offset = count+1, (offset+length)%(size-length) {
					if count%8 == 7 {
						offset = random.IntN(size - length)
					}
					if _, err := opened.ReadAt(buffer, int64(offset)); err != nil {
						return err
					} else if !bytes.Equal(buffer, content[offset:offset+length]) {
						return fmt.Errorf("with %d threads the read at offset %d got wrong bytes", threadCount, offset)
					}
				}
				return nil
			})
		}
		check(t, group.Wait())
	}
}
