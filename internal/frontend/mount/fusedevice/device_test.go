package fusedevice

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkingDirectoryHasDeviceNumberOfMountThatCoversIt(t *testing.T) {
	if err := CheckAvailable(); err != nil {
		t.Skip(err)
	}
	directory := t.TempDir()
	t.Chdir(directory)
	connection, err := Mount(".", false)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(connection.Close(), Unmount(directory))) })
	require.Equal(t, connection.DeviceNumber, GetDeviceNumber("."))
}
