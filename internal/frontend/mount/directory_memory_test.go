package mount

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestPagesOfOpenDirectoriesShareOneBudget(t *testing.T) {
	m, store := startMountWithLongTimeout(t, clienttest.Start(t, clienttest.Options{}))
	prefix := strings.Repeat(strings.Repeat("d", 250)+"/", 12)
	var puts, deletes []clientcore.Mutation
	for index := range firstPageLimit {
		key := fmt.Sprint(prefix, index)
		puts, deletes = append(puts, clientcore.Put(key, clientcore.Bytes(nil))), append(deletes, clientcore.Delete(key))
	}
	// countBufferedNames returns the names that the last of streamCount partly read streams gives after their deletion.
	countBufferedNames := func(streamCount int) int {
		must(store.Apply(t.Context(), puts...))
		streams := make([]*os.File, streamCount)
		for index := range streams {
			streams[index] = m.open(prefix, unix.O_RDONLY|unix.O_DIRECTORY)
			must(unix.Getdents(int(streams[index].Fd()), make([]byte, 32)))
		}
		must(store.Apply(t.Context(), deletes...))
		names := must(streams[streamCount-1].Readdirnames(0))
		for _, stream := range streams {
			check(t, stream.Close())
		}
		return len(names)
	}
	require.Equal(t, minPageLimit, countBufferedNames(2*maxPageMemory/(firstPageLimit*len(prefix))))
	waitUntil(t, "the closed streams have released their pages", func() bool { return countBufferedNames(1) == firstPageLimit })
}
