package mount

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// startMountsOnTwoHosts returns mounts that cannot compare their clocks.
func startMountsOnTwoHosts(t *testing.T, commitDelay time.Duration) (first, second *testMount) {
	cluster, bootIDPath := clienttest.Start(t, clienttest.Options{CommitDelay: commitDelay}), filepath.Join(t.TempDir(), "boot_id")
	check(t, os.WriteFile(bootIDPath, []byte("another host"), 0o644))
	return startMount(t, cluster.WriteConfig(0)), startMount(t, cluster.WriteConfig(1), "-boot-id-path", bootIDPath)
}

// runOnEachTopology calls test with fast and with slow commits, and with mounts on one host and on two.
func runOnEachTopology(t *testing.T, test func(a, b *testMount, isSameHost bool)) {
	for _, commitDelay := range []time.Duration{0, openfile.MinRemoteCommitTime} {
		a, b := startMountsOnTwoHosts(t, commitDelay)
		test(a, b, false)
		cluster := clienttest.Start(t, clienttest.Options{CommitDelay: commitDelay})
		test(startMount(t, cluster.WriteConfig(0)), startMount(t, cluster.WriteConfig(1)), true)
	}
}

// closeInOrder expects a local disk's content after the close of last, or on two hosts ESTALE and the committed content.
func closeInOrder(m *testMount, last *os.File, isSameHost bool, expected, committed string) {
	m.t.Helper()
	if err := last.Close(); err != nil && !isSameHost {
		expectErrno(m.t, "the last close", err, unix.ESTALE)
		expected = committed
	} else {
		check(m.t, err)
	}
	m.expectContent(filepath.Base(last.Name()), expected)
}

func TestLastWriteStaysOrCloseFails(t *testing.T) {
	const flags = unix.O_WRONLY | unix.O_CREAT | unix.O_TRUNC
	runOnEachTopology(t, func(a, b *testMount, isSameHost bool) {
		// The first round creates the file, and the later ones follow collisions.
		for range 4 {
			earlier := a.open("f", flags)
			writeAt(t, earlier, 0, "first")
			b.write("f", "later")
			closeInOrder(b, earlier, isSameHost, "later", "later")

			earlier, later := b.open("f", flags), a.open("f", flags)
			writeAt(t, earlier, 0, "first")
			writeAt(t, later, 0, "later")
			check(t, earlier.Close())
			closeInOrder(b, later, isSameHost, "later", "first")

			earlier = b.open("f", flags)
			writeAt(t, earlier, 0, "first")
			truncating := a.open("f", flags)
			check(t, earlier.Close())
			closeInOrder(b, truncating, isSameHost, "", "first")

			a.write("f", "old")
			truncating = a.open("f", flags)
			b.write("f", "later")
			closeInOrder(b, truncating, isSameHost, "later", "later")
		}
	})
}

func TestTruncationSucceedsAfterRewriteOnOtherHost(t *testing.T) {
	a, b := startMountsOnTwoHosts(t, openfile.MinRemoteCommitTime)
	a.write("f", "old")
	truncating := a.open("f", unix.O_WRONLY|unix.O_TRUNC)
	b.write("f", "Ada")
	err := truncating.Close()
	b.expectContent("f", "Ada")
	expectedfailure.Run(t, "A rewrite fails with ESTALE beside one on another host", func(t require.TestingT) { require.NoError(t, err) })
}

func TestConcurrentRewritesOnTwoHostsCommitWholeOrFail(t *testing.T) {
	const writerCount, roundCount = 4, 25
	getContent := func(letter byte) []byte { return bytes.Repeat([]byte{letter}, 1000+int(letter)*10) }
	for _, commitDelay := range []time.Duration{0, openfile.MinRemoteCommitTime} {
		a, b := startMountsOnTwoHosts(t, commitDelay)
		a.write("f", string(getContent(0)))
		var writers sync.WaitGroup
		var isRefused [writerCount * roundCount]atomic.Bool
		var refusalCount atomic.Int64
		for index, m := range [writerCount]*testMount{a, a, b, b} {
			writers.Go(func() {
				for letter := index * roundCount; letter < (index+1)*roundCount; letter++ {
					err := os.WriteFile(m.getPath("f"), getContent(byte(letter)), 0o644)
					if errors.Is(err, unix.ESTALE) {
						isRefused[letter].Store(true)
						refusalCount.Add(1)
					} else if err != nil {
						t.Error(err)
					}
				}
			})
		}
		writers.Wait()
		t.Logf("%d of %d rewrites were refused at a commit delay of %v", refusalCount.Load(), len(isRefused), commitDelay)
		content := must(os.ReadFile(b.getPath("f")))
		require.Equal(t, getContent(content[0]), content)
		require.False(t, isRefused[content[0]].Load(), "the file has the content of the refused rewrite %d", content[0])
	}
}

func TestConcurrentRedirectionsOnTwoHostsSucceedOrFailAsStale(t *testing.T) {
	for _, commitDelay := range []time.Duration{0, openfile.MinRemoteCommitTime} {
		a, b := startMountsOnTwoHosts(t, commitDelay)
		var writers sync.WaitGroup
		var refusalCount atomic.Int64
		for _, m := range []*testMount{a, b} {
			writers.Go(func() {
				output, _ := m.newShell("for index in $(seq 25); do echo record > f; done").CombinedOutput()
				for line := range bytes.Lines(output) {
					if refusalCount.Add(1); !bytes.Contains(line, []byte("Stale file handle")) && !bytes.Contains(line, []byte("I/O error")) {
						t.Errorf("a redirection failed with %q", line)
					}
				}
			})
		}
		writers.Wait()
		t.Logf("%d of 50 redirections were refused at a commit delay of %v", refusalCount.Load(), commitDelay)
		require.Contains(t, []string{"record\n", ""}, string(must(os.ReadFile(b.getPath("f")))))
	}
}
