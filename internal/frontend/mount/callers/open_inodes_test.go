package callers

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestListOpenFilesEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	inodes, err := ListOpenFiles(ctx, uint32(os.Getpid()))
	require.NoError(t, err)
	require.NotEmpty(t, inodes)
	cancel(unix.ETIMEDOUT)
	_, err = ListOpenFiles(ctx, uint32(os.Getpid()))
	require.ErrorIs(t, err, unix.ETIMEDOUT)
}
