package mount

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestWriteBesideUnrelatedLockDoesNotInspectEveryDescriptor(t *testing.T) {
	const descriptorCount, writeCount = 500, 40
	a, _, _ := startMounts(t)
	a.write("lock", "")
	check(t, unix.Flock(int(a.open("lock", unix.O_RDONLY).Fd()), unix.LOCK_EX))
	countReadCalls := func() int {
		counters := must(os.ReadFile(fmt.Sprintf("/proc/%d/io", a.getStatistics().PID)))
		return must(strconv.Atoi(regexp.MustCompile(`syscr: (\d+)`).FindStringSubmatch(string(counters))[1]))
	}
	initialCount := countReadCalls()
	a.runShell(fmt.Sprintf(`setsid --wait python3 -c '
others, log = [open("/dev/null") for _ in range(%d)], open("log", "ab", buffering=0)
for _ in range(%d): log.write(b"line")'`, descriptorCount, writeCount))
	callCount := countReadCalls() - initialCount
	expectedfailure.Run(t, "Writes on a mount take 0.1 s or far more", func(t require.TestingT) {
		require.Less(t, callCount, descriptorCount*writeCount/2)
	})
}
