package treecopy

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tierstore.example/tierstore/client"
)

const (
	// maxParallelLargeFiles bounds the downloads that hold a read-ahead buffer.
	maxParallelLargeFiles = 4
	largeFileSize         = 1 << 20
)

func (j *Job) download(ctx context.Context, source, destination string) error {
	if !j.IsRecursive {
		if local, err := os.Stat(destination); err == nil && local.IsDir() || strings.HasSuffix(destination, "/") {
			destination = filepath.Join(destination, path.Base(source))
		}
		root, err := os.OpenRoot(filepath.Dir(destination))
		if err != nil {
			return err
		}
		defer root.Close()
		return j.downloadFile(ctx, root, source, filepath.Base(destination))
	}
	if err := os.MkdirAll(destination, 0o755); err != nil {
		return err
	}
	// A key may contain "..", and an object may be a symbolic link. A root keeps
	// every write inside the destination.
	root, err := os.OpenRoot(destination)
	if err != nil {
		return err
	}
	defer root.Close()
	largeFileSlots := make(chan struct{}, maxParallelLargeFiles)
	err = j.visitKeys(ctx, getDirectoryPrefix(source), func(name string, entry client.ListEntry) error {
		switch trimmed := strings.TrimSuffix(name, "/"); {
		case name == "":
			return nil
		case !filepath.IsLocal(trimmed) || path.Clean(trimmed) != trimmed:
			return fmt.Errorf("key %q is not a valid path under %q: %w", entry.Key, destination, client.ErrInvalid)
		case trimmed != name:
			return root.MkdirAll(trimmed, cmp.Or(fs.FileMode(entry.Mode).Perm(), 0o755)|0o700)
		}
		j.group.Go(func() error {
			if entry.Size > largeFileSize {
				largeFileSlots <- struct{}{}
				defer func() { <-largeFileSlots }()
			}
			return j.downloadFile(ctx, root, entry.Key, name)
		})
		return nil
	})
	return cmp.Or(j.group.Wait(), err)
}

// downloadFile replaces name only once the whole object has arrived.
func (j *Job) downloadFile(ctx context.Context, root *os.Root, key, name string) error {
	if existing, err := root.Lstat(name); err == nil && existing.Mode().Type()&^fs.ModeSymlink != 0 {
		return fmt.Errorf("%q exists with mode %v and cannot be replaced by key %q: %w", name, existing.Mode(), key, client.ErrInvalid)
	}
	reader, err := j.Client.OpenReader(ctx, key)
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := root.MkdirAll(path.Dir(name), 0o755); err != nil {
		return err
	}
	temporary := path.Join(path.Dir(name), fmt.Sprintf(".tierstore-%016x", rand.Uint64()))
	if err = j.writeFile(root, temporary, reader); err == nil {
		err = root.Rename(temporary, name)
	}
	if err != nil {
		_ = root.Remove(temporary)
		return fmt.Errorf("download key %q: %w", key, err)
	}
	return nil
}

func (j *Job) writeFile(root *os.Root, name string, reader *client.Reader) error {
	if reader.Mode&syscall.S_IFMT == syscall.S_IFLNK {
		target, err := io.ReadAll(io.LimitReader(reader, syscall.PathMax))
		if err != nil {
			return err
		}
		j.AddCopied(reader.Size)
		return root.Symlink(string(target), name)
	}
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fs.FileMode(cmp.Or(reader.Mode, 0o644)).Perm())
	if err != nil {
		return err
	}
	_, err = reader.WriteTo(io.MultiWriter(file, progressWriter(j.AddCopied)))
	return cmp.Or(err, file.Close(), root.Chtimes(name, time.Time{}, time.Unix(0, reader.ModifyTime)))
}
