package direct

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

func TestOutcomesLastAsLongAsTheirEpoch(t *testing.T) {
	var table outcomeTable
	epoch, w := table.getEpoch(), fstree.BackgroundTask{Ctx: t.Context()}
	run := func(result error) error {
		return fstree.ToErrno(table.runOnce(w, epoch, commitID{}, func() error { return result }))
	}
	require.ErrorIs(t, run(clientcore.ErrOverloaded), unix.EBUSY, "rejected commit")
	require.ErrorIs(t, run(clientcore.ErrUnknownOutcome), unix.EIO, "its repetition")
	for _, expected := range []unix.Errno{unix.EIO, unix.EIO, unix.ESTALE} {
		require.ErrorIs(t, run(nil), expected, "repetition after an unknown outcome")
		table.current.startedAt -= epochDuration
	}
}

func TestUnknownOutcomeWithSocketErrorIsNoPathRefusal(t *testing.T) {
	if isPathRefusal(errors.Join(clientcore.ErrUnknownOutcome, unix.EPERM)) {
		t.Error("a firewall's EPERM inside an unknown outcome counts as a refusal")
	}
}
