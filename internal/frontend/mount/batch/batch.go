// Package batch runs a program in a transaction view of a mount.
package batch

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/frontend/mount/view"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

const (
	// keepAliveInterval is less than the idle time after which a mount aborts a view.
	keepAliveInterval = time.Minute
	// conflictState starts the content of the control file after a conflict.
	conflictState = "failed: conflict"
)

// formatConflictPath returns the path that the control file with the content state names, in parentheses, or "".
func formatConflictPath(state []byte) string {
	if path, hasPath := strings.CutPrefix(string(state), conflictState+": "); hasPath {
		return " (" + strings.TrimSpace(path) + ")"
	}
	return ""
}

// Run runs program in a view of directory, and commits its changes if it succeeds before
// ctx ends. If the process may mount, program has the view in place of the volume. After a conflict the error matches unix.ECANCELED.
func Run(ctx context.Context, directory string, program *exec.Cmd, isRelaxed bool) error {
	root, relativePath, err := findVolumeRoot(directory)
	if err == nil {
		err = checkSubmounts(root)
	}
	if err != nil {
		return err
	}
	namespace := newMountNamespace()
	defer namespace.close()
	viewName := "batch-" + rand.Text()
	if namespace == nil {
		viewName = view.UnboundViewPrefix + rand.Text()
	}
	viewPath := filepath.Join(root, volume.TransactionDirectoryName, viewName)
	err = os.Mkdir(viewPath, 0o700)
	if err != nil {
		return fmt.Errorf("begin the transaction: %w", err)
	}
	defer unix.Rmdir(viewPath) //nolint:errcheck // The mount aborts an idle view by itself.
	controlPath := filepath.Join(viewPath, view.ControlName)
	// Programs such as make and rsync decide by modification times.
	mode := "strict"
	if isRelaxed {
		mode = "relaxed"
	}
	err = os.WriteFile(controlPath, []byte(mode), 0)
	if err != nil {
		return fmt.Errorf("begin the transaction: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for clock.Sleep(ctx, keepAliveInterval) == nil {
			_, _ = os.ReadFile(controlPath)
		}
	}()
	// Without attributes, os.StartProcess calls stat on program.Dir, which makes its times a condition.
	program.SysProcAttr = cmp.Or(program.SysProcAttr, new(unix.SysProcAttr))
	if namespace == nil {
		program.Dir = filepath.Join(viewPath, relativePath)
		err = program.Run()
	} else {
		program.Dir = filepath.Join(root, relativePath)
		err = namespace.runWithBind(program, viewPath, root)
	}
	err = errors.Join(err, context.Cause(ctx))
	state, _ := os.ReadFile(controlPath)
	if strings.Contains(string(state), view.ErrViewPathStored.Error()) || strings.Contains(string(state), view.ErrViewBypassed.Error()) {
		return fmt.Errorf("nothing was committed: %s; with CAP_SYS_ADMIN, %s runs under the path %q instead",
			strings.TrimSpace(strings.TrimPrefix(string(state), "failed: ")), program.Args[0], filepath.Join(root, relativePath))
	}
	if err != nil {
		if strings.HasPrefix(string(state), conflictState) {
			err = fmt.Errorf("%w, after something that it used had changed%s: %w", err, formatConflictPath(state), unix.ECANCELED)
		}
		return fmt.Errorf("nothing was committed: %s: %w", program.Args[0], err)
	}
	err = os.WriteFile(controlPath, []byte("commit"), 0)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, unix.ECANCELED):
		state, _ = os.ReadFile(controlPath)
		return fmt.Errorf("nothing was committed: something that %s used has changed%s: %w", program.Args[0], formatConflictPath(state), unix.ECANCELED)
	case errors.Is(err, unix.EIO), errors.Is(err, unix.ENOTCONN), errors.Is(err, unix.ECONNABORTED):
		return fmt.Errorf("the changes were committed once or not at all: %w", err)
	}
	return fmt.Errorf("nothing was committed: %w", err)
}

// checkSubmounts returns EXDEV if there is a mount below root. A view would show the files that it hides.
// It also refuses a root that is itself a view.
func checkSubmounts(root string) error {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(root))
	if err != nil {
		return fmt.Errorf("list the mounts below %q: %w", root, err)
	}
	var status unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, root, unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &status)
	if err != nil {
		return fmt.Errorf("get the mount ID of %q: %w", root, err)
	}
	for _, submount := range mounts {
		if uint64(submount.ID) == status.Mnt_id && strings.HasPrefix(submount.Root, "/"+volume.TransactionDirectoryName+"/") {
			return fmt.Errorf("directory %q is already in a transaction", root)
		}
		if uint64(submount.Parent) == status.Mnt_id {
			return fmt.Errorf("a transaction in %q cannot include the mount %q: %w", root, submount.Mountpoint, unix.EXDEV)
		}
	}
	return nil
}

// findVolumeRoot returns the root of the mount that holds directory, and the path from there.
func findVolumeRoot(directory string) (root, relativePath string, _ error) {
	path, err := filepath.Abs(directory)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return "", "", err
	}
	for root = path; !isMountRoot(root); {
		root = filepath.Dir(root)
	}
	var fileSystem unix.Statfs_t
	err = unix.Statfs(filepath.Join(root, volume.TransactionDirectoryName), &fileSystem)
	if errors.Is(err, unix.ENOENT) || err == nil && fileSystem.Type != unix.FUSE_SUPER_MAGIC {
		return "", "", fmt.Errorf("directory %q is not under the root of a tierstore mount", path)
	} else if err != nil {
		return "", "", fmt.Errorf("examine the mount %q: %w", root, err)
	}
	pathInViews, _ := filepath.Rel(filepath.Join(root, volume.TransactionDirectoryName), path)
	if filepath.IsLocal(pathInViews) {
		return "", "", fmt.Errorf("directory %q is already in a transaction", path)
	}
	relativePath, err = filepath.Rel(root, path)
	return root, relativePath, err
}

func isMountRoot(path string) bool {
	var status unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &status)
	return path == "/" || status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
