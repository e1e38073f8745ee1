package runtimeconfig

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHugePageAdviceOutlastsItsAllocation(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skipf("the kernel has no transparent huge pages: %v", err)
	}
	useHugePages(64 << 20)
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	require.True(t, strings.Contains(string(mappings), " hg"), "no mapping has the flag hg")
}
