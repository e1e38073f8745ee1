package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestDirectReadOfDirectoryIsCondition(t *testing.T) {
	a, b, _ := startMounts(t)
	b.runShell("mkdir d")
	tx := a.openDirect("").Begin()
	expectErrno(t, "read of a directory", getError(tx.ReadFile("d")), unix.EISDIR)
	b.runShell("rmdir d")
	tx.WriteFile("result", []byte("d is a directory"), 0o644)
	err := tx.Commit()
	expectedfailure.Run(t, "A mountfs transaction commits although a directory that it saw is gone", func(t require.TestingT) { require.Error(t, err) })
}
