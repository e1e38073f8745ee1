package mount

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWriteBesideUnrelatedLockDoesNotInspectEveryDescriptor(t *testing.T) {
	// The mount's reads of its device and its sockets add up to 1,600 calls, whatever descriptorCount is.
	const descriptorCount, writeCount = 10_000, 40
	a, _, _ := startMounts(t)
	a.write("lock", "")
	check(t, unix.Flock(int(a.open("lock", unix.O_RDONLY).Fd()), unix.LOCK_EX))
	countReadCalls := func() int {
		counters := must(os.ReadFile(fmt.Sprintf("/proc/%d/io", a.getStatistics().PID)))
		return must(strconv.Atoi(regexp.MustCompile(`syscr: (\d+)`).FindStringSubmatch(string(counters))[1]))
	}
	initialCount := countReadCalls()
	a.runShell(fmt.Sprintf(`setsid --wait python3 -c '
import resource
resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
others, log = [open("/dev/null") for _ in range(%d)], open("log", "ab", buffering=0)
for _ in range(%d): log.write(b"line")'`, descriptorCount, writeCount))
	callCount := countReadCalls() - initialCount
	t.Logf("%d read calls", callCount)
	require.Less(t, callCount, descriptorCount, "read calls of the mount")
}
