package differential

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/dev/localcluster"
)

// startWriteBehindFixture runs all processes on one mount, because another site sees their changes only later.
// After each program, that site must have the same tree.
func startWriteBehindFixture(t *testing.T) *fixture {
	// Most calls of a program then meet pending changes.
	const roundTrip = 10 * time.Millisecond
	f := startFixtureWith(t, localcluster.Options{HasWriteBehind: true}, roundTrip)
	sites := &f.mounted.siteDirectories
	sites[1], f.mounted.observerDirectory = sites[0], sites[1]
	return f
}

func TestProgramsWithWriteBehind(t *testing.T) {
	f := startWriteBehindFixture(t)
	t.Run("random", func(t *testing.T) { f.runRandomPrograms(t, *seedCount/4+1) })
	// After an rmdir on the same mount, the kernel answers a lookup in that directory with ENOENT before any check of its mode.
	f.twoMountPrograms = []string{"a renamed and removed working directory enforces its last mode"}
	t.Run("fixed", f.runFixedPrograms)
}

// compareWithObserver returns "" if the observer has the tree of e after an fsync.
func (e *execution) compareWithObserver() (difference string, _ error) {
	root, err := os.Open(e.siteDirectories[0])
	if err != nil {
		return "", err
	}
	if err := errors.Join(root.Sync(), root.Close()); err != nil {
		return "", err
	}
	expected, expectedErr := describeTree(e.getRoot(0))
	actual, err := describeTree(filepath.Join(e.observerDirectory, e.name))
	if actual != expected {
		difference = fmt.Sprintf("another site has\n%sinstead of\n%s", actual, expected)
	}
	return difference, errors.Join(expectedErr, err)
}

func describeTree(root string) (string, error) {
	const maxHashedSize = 4 << 20
	var description strings.Builder
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		var status syscall.Stat_t
		if err = errors.Join(err, syscall.Lstat(path, &status)); err != nil {
			return err
		}
		fmt.Fprintf(&description, "%q inode=%d mode=%o owner=%d:%d size=%d", path[len(root):], status.Ino, status.Mode, status.Uid, status.Gid, status.Size)
		if !entry.IsDir() || status.Mtim.Nano() < maxExplicitTime {
			fmt.Fprintf(&description, " mtime=%d", status.Mtim.Nano())
		}
		if entry.Type().IsRegular() {
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			defer file.Close()
			hash := sha256.New()
			if _, err := io.Copy(hash, io.LimitReader(file, maxHashedSize)); err != nil {
				return err
			}
			fmt.Fprintf(&description, " hash=%.8x", hash.Sum(nil))
		}
		description.WriteString("\n")
		return nil
	})
	return description.String(), err
}
