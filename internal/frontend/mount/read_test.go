package mount

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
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

func TestPassOverAPatchedFragmentedFileFinishesAfterARewrite(t *testing.T) {
	const size, stride, length = 4 << 20, 2048, 4096
	cluster := clienttest.Start(t, clienttest.Options{})
	a, b := startMount(t, cluster.WriteConfig(0)), startMount(t, cluster.WriteConfig(0))
	content := objecttest.GenerateBytes(1, size)
	a.write("f", string(content))
	opened, patched := b.open("f", unix.O_RDONLY), a.open("f", unix.O_RDWR)
	for offset := 0; offset < size; offset += stride {
		content[offset] = 'x'
		writeAt(t, patched, int64(offset), "x")
	}
	check(t, patched.Close())
	expectNext := func(index int) {
		offset := size/2 + index*length
		expectRead(t, opened, int64(offset), length, string(content[offset:][:length]))
	}
	expectNext(0)
	a.write("f", "rewritten")
	expectNext(1)
	// The next write drops the patched version from the history.
	cluster.Metadata.AdvanceLogTime(objecttest.SnapshotRetention + time.Second)
	a.write("f", "rewritten again")
	for index := 2; index < size/2/length; index++ {
		expectNext(index)
	}
}
