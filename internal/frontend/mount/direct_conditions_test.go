package mount

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/mountfs"
)

func TestDirectReadOfDirectoryIsCondition(t *testing.T) {
	a, b, _ := startMounts(t)
	b.runShell("mkdir d")
	tx := a.openDirect("").Begin()
	expectErrno(t, "read of a directory", getError(tx.ReadFile("d")), unix.EISDIR)
	b.runShell("rmdir d")
	tx.WriteFile("result", []byte("d is a directory"), 0o644)
	require.ErrorIs(t, tx.Commit(), mountfs.ErrConflict)
}

func TestRefusedDirectReadsAreConditions(t *testing.T) {
	skipWithoutRoot(t)
	a, b, _ := startMounts(t)
	files := a.openDirect("")
	b.runShell("chmod 777 .; mkdir d; touch f d/f; chmod 600 f; mkdir -m 700 private; ln -s f link")
	for _, testCase := range []struct {
		name, change string
		expected     unix.Errno
	}{
		{"link", "rm link; touch link", unix.EXDEV},
		{"d/f/g", "rm d/f; mkdir d/f", unix.ENOTDIR},
		{"d/f", "rmdir d/f", unix.EISDIR},
		{"f", "chmod 644 f", unix.EACCES},
		{"private/f", "chmod 755 private", unix.EACCES},
	} {
		unchanged, changed := files.Begin(), files.Begin()
		runAsUser(1000, func() {
			for _, tx := range []*mountfs.Tx{unchanged, changed} {
				expectErrno(t, "read of "+testCase.name, getError(tx.ReadFile(testCase.name)), testCase.expected)
				tx.WriteFile("result", nil, 0o644)
			}
			check(t, unchanged.Commit())
		})
		b.runShell(testCase.change)
		runAsUser(1000, func() { require.ErrorIs(t, changed.Commit(), mountfs.ErrConflict, testCase.change) })
	}
}

func TestDirectRangeAfterWriteConflictsOnlyWithItsBytes(t *testing.T) {
	a, b, _ := startMounts(t)
	b.write("seats", "......")
	for offset, expected := range map[int64]error{5: nil, 1: mountfs.ErrConflict} {
		tx := a.openDirect("").Begin()
		tx.WriteAt("seats", []byte("X"), 0)
		tx.Append("seats", []byte("."), 0o644)
		require.Len(t, must(tx.ReadRange("seats", 0, 2)), 2)
		b.patch("seats", offset, "Y")
		require.ErrorIs(t, tx.Commit(), expected)
	}
}

func TestDirectRangesMatchModelOfBufferedChanges(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "committed")
	files, random := m.openDirect(""), rand.New(rand.NewPCG(1, 2))
	for range 100 {
		tx, model := files.Begin(), []byte("committed")
		for step := range 6 {
			data, offset := bytes.Repeat([]byte{byte('0' + step)}, 1+random.IntN(5)), random.IntN(20)
			switch random.IntN(8) {
			case 0:
				tx.WriteFile("f", data, 0o644)
				model = data
			case 1, 2:
				tx.Append("f", data, 0o644)
				model = append(model, data...)
			default:
				tx.WriteAt("f", data, int64(offset))
				model = append(model, make([]byte, max(0, offset+len(data)-len(model)))...)
				copy(model[offset:], data)
			}
			start, length := random.Int64N(25), random.Int64N(12)
			require.Equal(t, string(fstree.GetRange(model, start, length)), string(must(tx.ReadRange("f", start, length))))
		}
	}
}

func TestSharedMemoryServesNoFileAfterPrivilegesAreDropped(t *testing.T) {
	skipWithoutRoot(t)
	m := startSiteMounts(t, 1)[0]
	m.runShell("printf text > secret; chmod 600 secret; mkdir -m 700 private; printf text > private/f")
	files := m.openDirect("")
	for _, name := range []string{"secret", "private/f"} {
		m.waitUntilShared(files, name)
		for range 100 {
			expectDirectContent(t, files, name, "text")
			runAsUser(1000, func() { require.ErrorIs(t, getError(files.ReadFile(name)), unix.EACCES, name) })
		}
		require.ErrorIs(t, getError(files.ReadFile("/"+name)), fs.ErrInvalid)
	}
}
