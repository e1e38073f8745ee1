package batch

import (
	"fmt"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// mountNamespace is a thread with a private copy of the process's mounts. The other threads keep the original.
type mountNamespace struct{ tasks chan func() }

// newMountNamespace returns nil if the process may not change mounts.
func newMountNamespace() *mountNamespace {
	n := &mountNamespace{tasks: make(chan func())}
	go func() {
		// The thread stays locked, so it ends with the goroutine.
		runtime.LockOSThread()
		for task := range n.tasks {
			task()
		}
	}()
	err := n.runOnThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return err
		}
		// Otherwise a bind would propagate to the original.
		return unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "")
	})
	if err != nil {
		n.close()
		return nil
	}
	return n
}

func (n *mountNamespace) runOnThread(task func() error) error {
	result := make(chan error)
	n.tasks <- func() { result <- task() }
	return <-result
}

// runWithBind runs program with the directory source in place of target.
func (n *mountNamespace) runWithBind(program *exec.Cmd, source, target string) error {
	return n.runOnThread(func() error {
		if err := unix.Mount(source, target, "", unix.MS_BIND, ""); err != nil {
			return fmt.Errorf("bind %q to %q: %w", source, target, err)
		}
		return program.Run()
	})
}

func (n *mountNamespace) close() {
	if n != nil {
		close(n.tasks)
	}
}
