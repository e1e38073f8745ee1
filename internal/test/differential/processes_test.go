package differential

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const callTimeout = 30 * time.Second

// target is a file system that runs programs.
type target struct {
	interpreterPath string
	// siteDirectories are the paths of one directory in sites a and b.
	siteDirectories [2]string
	// observerDirectory, unless it is empty, is a mount in a site without processes.
	observerDirectory string
}

// interpreter is a running process of testdata/interpreter.c.
type interpreter struct {
	connection net.Conn
	pidfd      int
}

func (i *interpreter) receiveReply() (string, error) {
	reply := make([]byte, 1<<15)
	_ = i.connection.SetDeadline(time.Now().Add(callTimeout))
	length, err := i.connection.Read(reply)
	return string(reply[:max(length, 0)]), err
}

func (i *interpreter) close() {
	_ = i.connection.Close()
	_ = unix.Close(i.pidfd)
}

// stop returns when the process has exited, and so has closed its descriptors.
func (i *interpreter) stop() error {
	defer i.close()
	_ = i.connection.Close()
	for {
		events := []unix.PollFd{{Fd: int32(i.pidfd), Events: unix.POLLIN}}
		count, err := unix.Poll(events, int(callTimeout.Milliseconds()))
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if count == 0 {
			_ = unix.PidfdSendSignal(i.pidfd, unix.SIGKILL, nil, 0)
			return fmt.Errorf("no exit within %v", callTimeout)
		}
		return err
	}
}

// execution is the processes of one program, in a new directory of a target.
type execution struct {
	target
	name         string
	listener     *net.UnixListener
	interpreters map[string]*interpreter
}

func (t target) startExecution() (*execution, error) {
	e := &execution{target: t, name: fmt.Sprintf("program-%x", rand.Uint64()), interpreters: map[string]*interpreter{}}
	err := errors.Join(os.Mkdir(e.getRoot(0), 0o777), os.Chmod(e.getRoot(0), 0o777))
	if err != nil {
		return nil, err
	}
	e.listener, err = net.ListenUnix("unixpacket", &net.UnixAddr{Name: "@" + e.name})
	return e, err
}

func (e *execution) getRoot(site int) string { return filepath.Join(e.siteDirectories[site], e.name) }

func (e *execution) stop() {
	for _, i := range e.interpreters {
		_ = i.stop()
	}
	_ = e.listener.Close()
}

// acceptInterpreter waits for the process that has just started, forked or called exec.
func (e *execution) acceptInterpreter(process string) error {
	_ = e.listener.SetDeadline(time.Now().Add(callTimeout))
	connection, err := e.listener.Accept()
	if err != nil {
		return err
	}
	i := &interpreter{connection: connection}
	reply, err := i.receiveReply()
	if err != nil {
		return err
	}
	var pid int
	_, err = fmt.Sscanf(reply, "ok %d", &pid)
	if err != nil {
		return fmt.Errorf("first reply %q: %w", reply, err)
	}
	i.pidfd, err = unix.PidfdOpen(pid, 0)
	if err == nil {
		e.interpreters[process] = i
	}
	return err
}

func (e *execution) startInterpreter(process string) error {
	root := e.getRoot(getSite(process))
	command := exec.Command(e.interpreterPath, "@"+e.name, root)
	command.Stderr = os.Stderr
	err := command.Start()
	if err != nil {
		return err
	}
	go func() { _ = command.Wait() }()
	err = e.acceptInterpreter(process)
	if err != nil {
		return err
	}
	for _, s := range []step{newStep(process, "chdir", "cwd", "/"), newStep(process, "umask", "0")} {
		result, err := e.runStep(s)
		if result != "ok" {
			return errors.Join(err, fmt.Errorf("%v = %q in %s", s, result, root))
		}
	}
	return nil
}

// runStep returns the interpreter's reply. It starts the process if that is not running.
func (e *execution) runStep(s step) (string, error) {
	if e.interpreters[s.process] == nil {
		err := e.startInterpreter(s.process)
		if err != nil {
			return "", err
		}
	}
	i := e.interpreters[s.process]
	_ = i.connection.SetDeadline(time.Now().Add(callTimeout))
	_, err := i.connection.Write([]byte(s.getMessage()))
	if err != nil {
		return "", err
	}
	switch s.call {
	case "exit":
		delete(e.interpreters, s.process)
		return "ok", i.stop()
	case "exec":
		defer i.close()
		delete(e.interpreters, s.process)
		return "ok", e.acceptInterpreter(s.process)
	case "fork":
		err = e.acceptInterpreter(s.arguments[0])
		if err != nil {
			return "", err
		}
	}
	return i.receiveReply()
}
