package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestWritesOutlastWriteBackWithoutAnswer(t *testing.T) {
	m, faults := startMountWithCommitFaults(t, "-timeout", "3s")
	m.write("f", "old")
	writer := m.open("f", unix.O_WRONLY)
	faults.refuseCommits(object.ErrUnknownOutcome)
	writeAt(t, writer, 0, "new")
	m.waitForEmptyWriteBuffers()
	faults.acceptCommits()
	err := writer.Sync()
	if err != nil {
		require.ErrorIs(t, err, unix.EIO)
	}
	expectedfailure.Run(t, "A commit that gets no answer drops its writes", func(t require.TestingT) { require.NoError(t, err) })
}
