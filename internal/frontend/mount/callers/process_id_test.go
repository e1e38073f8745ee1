package callers

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProcessIDOfACollidingThreadIsNotReused(t *testing.T) {
	threadID := uint32(unix.Gettid())
	recentProcessIDs[int(threadID)%len(recentProcessIDs)].Store(uint32(os.Getppid()))
	for range 2 {
		require.EqualValues(t, os.Getpid(), GetProcessID(threadID))
	}
}
