package localcluster

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"tierstore.example/tierstore/internal/base/cluster"
)

func (c *Cluster) getDiskCopyDirectory(name string) string { return c.GetDataDirectory(name) + ".copy" }

// hasMetadata reports whether the disk of node may hold a metadata log.
func (c *Cluster) hasMetadata(node cluster.Node) bool {
	_, err := os.Stat(filepath.Join(c.GetDataDirectory(node.Name), "metadata"))
	return !errors.Is(err, fs.ErrNotExist)
}

// copyDisks pauses the nodes while it copies their directories.
func (c *Cluster) copyDisks(ctx context.Context, s *state, names []string) error {
	problems := []error{s.signalAndWait(ctx, names, syscall.SIGSTOP)}
	for _, name := range names {
		problems = append(problems, replaceDirectory(c.getDiskCopyDirectory(name), c.GetDataDirectory(name)))
	}
	c.removeFaults(s, func(Fault) bool { return false })
	return errors.Join(problems...)
}

func replaceDirectory(destination, source string) error {
	if _, err := os.Stat(source); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(destination), os.Mkdir(destination, 0o700)); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

// CorruptFiles inverts bytes at several offsets of each non-empty file of a node
// whose path, relative to the data directory, is selected. The node may be
// running. It returns the number of files changed.
func (c *Cluster) CorruptFiles(name string, isSelected func(path string) bool) (fileCount int, err error) {
	directory := c.GetDataDirectory(name)
	err = fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && isSelected(path) {
			var isChanged bool
			isChanged, err = corruptFile(filepath.Join(directory, path))
			if isChanged {
				fileCount++
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	return fileCount, err
}

// corruptFile halves the offset each time, so that it also reaches the used
// start of a preallocated file.
func corruptFile(path string) (isChanged bool, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	data := make([]byte, 1)
	for offset := info.Size() / 2; offset > 0 && (offset >= 64 || !isChanged); offset /= 2 {
		if _, err := file.ReadAt(data, offset); err != nil {
			return isChanged, err
		}
		data[0] ^= 0xff
		if _, err := file.WriteAt(data, offset); err != nil {
			return isChanged, err
		}
		isChanged = true
	}
	return isChanged, nil
}
