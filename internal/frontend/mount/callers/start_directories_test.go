package callers

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStartDirectoriesIncludeDescriptorsOnRequest(t *testing.T) {
	path := t.TempDir()
	opened, err := os.Open(path)
	require.NoError(t, err)
	defer opened.Close()
	stat, _ := statDirectory(path)
	isListed := func(includesDescriptors bool) bool {
		return ListStartDirectories(getDeviceNumber(&stat), includesDescriptors)[stat.Ino]
	}
	require.False(t, isListed(false))
	require.True(t, isListed(true))
	t.Chdir(path)
	require.True(t, isListed(false))
}
