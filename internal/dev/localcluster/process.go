package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
)

const pollInterval = 2 * time.Millisecond

// state is the content of state.json.
type state struct {
	Processes map[string]*process `json:"processes"`
	Faults    []Fault             `json:"faults"`
	// IsDown holds from Down until the next Up.
	IsDown bool `json:"down"`
	// LastFaultID numbers the faults.
	LastFaultID int `json:"last_fault_id"`
	// ExitedCPUSeconds sums the processes that have been replaced in Processes.
	ExitedCPUSeconds float64 `json:"exited_cpu_seconds"`
}

// process is a started node or mount.
type process struct {
	PID int `json:"pid"`
	// StartTime distinguishes the process from a later one with the same PID.
	StartTime uint64 `json:"start_time"`
	// Group names the process group: a site, or the process itself.
	Group string `json:"group"`
	// CPUSeconds is the last value seen.
	CPUSeconds float64 `json:"cpu_seconds"`
}

func (c *Cluster) getStatePath() string { return filepath.Join(c.Directory, "state.json") }

// readState needs no lock, because the file is replaced atomically.
func (c *Cluster) readState() (*state, error) {
	current := &state{Processes: make(map[string]*process)}
	data, err := os.ReadFile(c.getStatePath())
	if len(data) > 0 {
		err = json.Unmarshal(data, current)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", c.getStatePath(), err)
	}
	return current, nil
}

// updateState runs update with the state locked against other programs and
// goroutines, and saves the state even if update fails.
func (c *Cluster) updateState(update func(*state) error) error {
	directory, err := os.Open(c.Directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", c.Directory, err)
	}
	current, err := c.readState()
	if err != nil {
		return err
	}
	updateErr := update(current)
	data, err := json.Marshal(current)
	if err != nil {
		return err
	}
	path := c.getStatePath()
	// The file describes running processes, so it needs no fsync.
	err = os.WriteFile(path+".new", data, 0o600)
	if err == nil {
		err = os.Rename(path+".new", path)
	}
	return errors.Join(updateErr, err)
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return proc.Stat()
}

// inspect updates CPUSeconds and reports whether the process runs. p may be nil.
func (p *process) inspect() (stat procfs.ProcStat, isAlive bool) {
	if p == nil {
		return stat, false
	}
	stat, err := readProcessStat(p.PID)
	if err != nil || stat.Starttime != p.StartTime {
		return stat, false
	}
	p.CPUSeconds = stat.CPUTime()
	// A zombie with other threads still holds its ports and file locks.
	return stat, stat.State != "Z" && stat.State != "X" || stat.NumThreads > 1
}

func (p *process) isAlive() bool {
	_, isAlive := p.inspect()
	return isAlive
}

func (p *process) sendSignal(signal syscall.Signal) {
	if p.isAlive() {
		_ = syscall.Kill(p.PID, signal) // It fails only if the process has just exited.
	}
}

// isStopped reports whether every thread has stopped or exited.
func (p *process) isStopped() bool {
	if !p.isAlive() {
		return true
	}
	threads, _ := procfs.AllThreads(p.PID)
	for _, thread := range threads {
		stat, err := thread.Stat()
		if err == nil && stat.State != "T" {
			return false
		}
	}
	return true
}

func waitUntil(ctx context.Context, interval time.Duration, condition func() bool) error {
	for !condition() {
		if err := clock.Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return nil
}

// signalAndWait signals the named processes together, then waits until each has
// stopped (SIGSTOP) or exited (any other signal).
func (s *state) signalAndWait(ctx context.Context, names []string, signal syscall.Signal) error {
	for _, name := range names {
		s.Processes[name].sendSignal(signal)
		if signal == syscall.SIGTERM || signal == syscall.SIGINT {
			s.Processes[name].sendSignal(syscall.SIGCONT)
		}
	}
	for _, name := range names {
		p := s.Processes[name]
		if err := waitUntil(ctx, pollInterval, func() bool { return signal == syscall.SIGSTOP && p.isStopped() || !p.isAlive() }); err != nil {
			return fmt.Errorf("wait for %s (pid %d) after signal %d: %w", name, p.PID, signal, err)
		}
	}
	return nil
}

// findGroup returns the ID of a live process group that this program may add a
// process to, or zero. A group cannot span sessions.
func (s *state) findGroup(group string) int {
	session, _ := unix.Getsid(0)
	for _, p := range s.Processes {
		if p.Group == group {
			stat, isAlive := p.inspect()
			if isAlive && stat.Session == session {
				return stat.PGRP
			}
		}
	}
	return 0
}

// cpuShare limits the processor time that a process takes from the others.
type cpuShare struct {
	maxProcs int
	// niceness is the scheduling priority, or zero to inherit this program's.
	niceness int
}

// startProcess runs the tierstore binary with its output appended to the log of name.
func (c *Cluster) startProcess(s *state, name, group string, share cpuShare, arguments ...string) error {
	if err := os.MkdirAll(filepath.Dir(c.GetLogPath(name)), 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(c.GetLogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	portLock, err := c.lockAssignedPorts()
	if err != nil {
		return err
	}
	defer portLock.Close()
	command := exec.Command(c.Binary, arguments...)
	command.Dir, command.Stdin, command.Stdout, command.Stderr = c.Directory, portLock, log, log
	// A later duplicate wins, so the user's own GOMAXPROCS takes precedence.
	command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", share.maxProcs)}, os.Environ()...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: s.findGroup(group)}
	if !c.Detach {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	started := &process{Group: group}
	results := make(chan error)
	go func() {
		// Pdeathsig fires when the parent thread exits, so keep it until the child has.
		// The thread then ends with the goroutine, and its priority with it.
		runtime.LockOSThread()
		if share.niceness != 0 {
			_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), share.niceness) // It fails if the priority is already lower.
		}
		if err := command.Start(); err != nil {
			results <- err
			return
		}
		stat, err := readProcessStat(command.Process.Pid)
		started.PID, started.StartTime = stat.PID, stat.Starttime
		results <- err
		_ = command.Wait() // Callers detect an exit with isAlive and read the log.
	}()
	if err := <-results; err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	if previous := s.Processes[name]; previous != nil {
		s.ExitedCPUSeconds += previous.CPUSeconds
	}
	s.Processes[name] = started
	return nil
}

// GetPIDs returns the ID of each running process, by node or mount name.
func (c *Cluster) GetPIDs() (map[string]int, error) {
	pids := make(map[string]int)
	return pids, c.updateState(func(s *state) error {
		for name, p := range s.Processes {
			if p.isAlive() {
				pids[name] = p.PID
			}
		}
		return nil
	})
}

// GetCPUSeconds returns the CPU time of every node and mount since the cluster
// was created, killed ones included. A process that crashed by itself counts as
// of the last call.
func (c *Cluster) GetCPUSeconds() (total float64, err error) {
	err = c.updateState(func(s *state) error {
		total = s.ExitedCPUSeconds
		for _, p := range s.Processes {
			p.inspect()
			total += p.CPUSeconds
		}
		return nil
	})
	return total, err
}
