package supervisor

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// WorkerVariable marks a worker and holds its WorkerParameters.
const WorkerVariable = "TIERSTORE_MOUNT_WORKER"

// A worker inherits these descriptors. The last three are optional.
const (
	WorkerDeviceDescriptor = 3 + iota
	WorkerJournalDescriptor
	WorkerRecordsDescriptor
	WorkerViewsDescriptor
	WorkerControlDescriptor
	WorkerPredecessorDescriptor
	workerExecutableDescriptor
	WorkerLossesDescriptor
)

// WorkerParameters is what a worker needs besides the configuration and its inherited descriptors.
type WorkerParameters struct {
	Scope          Scope
	HasPredecessor bool
	// Nodes is what the supervisor's client has learned since it read the configuration.
	Nodes   *clientwire.NodeList
	Cluster clientcore.ClusterIdentity
	// HandoverFormatVersion is that of the supervisor, whose worker is never of an earlier release. It is zero for version 1.
	HandoverFormatVersion uint8
}

// worker is the supervisor's view of a serving process.
type worker struct {
	process *os.Process
	exited  chan error
	// status gets the result of the process, also after exited has got errExitBlocked.
	status <-chan error
	// device is the worker's clone, for a successor. As an os.File it would wake the
	// runtime's poller at each request.
	device int
	// Only one executable uses these, so a successor gets new ones.
	journal, records, views *os.File
	control                 Channel
}

func createMemoryFile(name string) (*os.File, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the memory file %s: %w", name, err)
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

// newWorkerMemory returns a worker that has empty memory files and no process.
func newWorkerMemory() (*worker, error) {
	journal, journalErr := createMemoryFile("tierstore-directories")
	records, recordsErr := createMemoryFile("tierstore-descriptors")
	views, viewsErr := createMemoryFile("tierstore-views")
	w := &worker{journal: journal, records: records, views: views, device: -1, exited: make(chan error, 1)}
	return w, errors.Join(journalErr, recordsErr, viewsErr)
}

// closeConnections makes the kernel fail the unanswered requests, unless another worker shares the device.
func (w *worker) closeConnections() {
	_ = unix.Close(w.device)
	if w.control.UnixConn != nil {
		_ = w.control.Close()
	}
}

func (w *worker) closeFiles() {
	w.closeConnections()
	_, _, _ = w.journal.Close(), w.records.Close(), w.views.Close()
}

func (w *worker) watchExit() {
	status := make(chan error, 1)
	w.status = status
	go func() {
		w.exited <- waitForExit(w.process.Pid, func() error {
			state, err := w.process.Wait()
			if err == nil && !state.Success() {
				err = errors.New(state.String())
			}
			status <- err
			return err
		})
	}()
}

// waitForSlowExit follows errExitBlocked. It returns that again unless the process ends within slowExitTimeout.
func (w *worker) waitForSlowExit() error {
	select {
	case err := <-w.status:
		return err
	case <-time.After(slowExitTimeout):
		return errExitBlocked
	}
}

func getDescriptorPath(descriptor uintptr) string { return fmt.Sprint("/proc/self/fd/", descriptor) }

// startWorker starts the process of w. executable and predecessor may be nil.
func (s *supervisor) startWorker(w *worker, device int, executable, predecessor *os.File) error {
	parameters, err := json.Marshal(WorkerParameters{
		s.config.Scope, predecessor != nil, s.config.Client.ExportNodes(), clientcore.GetClusterIdentity(s.config.Client),
		s.config.HandoverFormatVersion,
	})
	if err != nil {
		return err
	}
	ownSocket, workerSocket, err := newSocketPair()
	if err != nil {
		return err
	}
	defer workerSocket.Close()
	w.control, err = NewChannel(ownSocket)
	if err != nil {
		return err
	}
	w.device, err = unix.FcntlInt(uintptr(device), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	inheritedDevice, err := unix.FcntlInt(uintptr(device), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	deviceFile := os.NewFile(uintptr(inheritedDevice), "FUSE device")
	defer deviceFile.Close()
	command := s.newWorker()
	command.Env = append(command.Environ(), WorkerVariable+"="+string(parameters))
	command.ExtraFiles = []*os.File{
		deviceFile, w.journal, w.records, w.views, workerSocket, predecessor, executable, s.losses,
	}
	if executable != nil {
		command.Path = getDescriptorPath(workerExecutableDescriptor)
	}
	err = command.Start()
	if err != nil {
		return err
	}
	w.process = command.Process
	w.watchExit()
	return nil
}

// SetProcessName replaces the name that a process gets from a path in /proc.
func SetProcessName() { _ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) }
