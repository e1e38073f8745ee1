package treecopy

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

func (j *Job) upload(ctx context.Context, source, destination string) error {
	return j.visitFiles(ctx, source, destination, func(path, key string, info fs.FileInfo) {
		j.startWrite(ctx, key, func(guard *CollisionGuard) error { return j.uploadFile(ctx, path, guard, info) })
	})
}

// visitFiles calls visit for each file and directory of source, with its key under destination.
func (j *Job) visitFiles(ctx context.Context, source, destination string, visit func(path, key string, info fs.FileInfo)) error {
	info, err := os.Stat(source)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		visit(source, getFileKey(destination, source), info)
		return nil
	}
	if !j.IsRecursive {
		return newDirectoryError(source)
	}
	// The trailing separator makes the walk follow a source that is a symbolic link.
	return filepath.WalkDir(source+"/", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		key := object.GetDirectoryPrefix(destination)
		name, err := filepath.Rel(source, path)
		if err != nil {
			return err
		} else if name != "." {
			key += name
		}
		if entry.IsDir() {
			key = object.GetDirectoryPrefix(key)
		}
		if key != "" {
			visit(path, key, info)
		}
		return ctx.Err()
	})
}

// openContent returns what the store holds for a file: its bytes, the target of
// a symbolic link, or nothing for a directory.
func openContent(path string, info fs.FileInfo) (io.ReadCloser, error) {
	switch info.Mode().Type() {
	case 0:
		return os.Open(path)
	case fs.ModeDir:
		return io.NopCloser(strings.NewReader("")), nil
	case fs.ModeSymlink:
		target, err := os.Readlink(path)
		return io.NopCloser(strings.NewReader(target)), err
	default:
		return nil, fmt.Errorf("%q has the unsupported file mode %v: %w", path, info.Mode(), clientcore.ErrInvalid)
	}
}

func (j *Job) uploadFile(ctx context.Context, path string, guard *CollisionGuard, info fs.FileInfo) error {
	content, err := openContent(path, info)
	if err != nil {
		return err
	}
	defer content.Close()
	uploader := j.Client.NewUploader(ctx)
	defer uploader.Close()
	if _, err := uploader.ReadFrom(io.TeeReader(content, progressWriter(j.AddCopied))); err != nil {
		return fmt.Errorf("upload %q: %w", path, err)
	}
	value, err := uploader.Flush()
	if err != nil {
		return fmt.Errorf("upload %q: %w", path, err)
	}
	// Sub clamps to the years 1678 to 2262, where UnixNano would overflow.
	attributes := clientcore.Attributes{ModifyTime: int64(info.ModTime().Sub(time.Unix(0, 0)))}
	if status, isUnix := info.Sys().(*syscall.Stat_t); isUnix {
		attributes.Mode, attributes.UID, attributes.GID = status.Mode, status.Uid, status.Gid
	}
	const mask = object.SetAccess | clientcore.SetModifyTime
	put := clientcore.Put(guard.key, value).WithAttributes(attributes, mask)
	if info.IsDir() {
		put = newDirectoryMerge(guard.key, value, attributes, mask)
		j.recordDirectoryTime(copiedDirectory{destination: guard.key, modifyTime: attributes.ModifyTime})
	}
	_, err = guard.Commit(ctx, clientcore.Transaction{Mutations: []clientcore.Mutation{put}})
	return err
}
