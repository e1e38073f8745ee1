package mount

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// workerVariable marks a worker and holds its workerParameters.
const workerVariable = "TIERSTORE_MOUNT_WORKER"

// A worker inherits these descriptors. The last two are optional.
const (
	workerDeviceDescriptor = 3 + iota
	workerJournalDescriptor
	workerRecordsDescriptor
	workerViewsDescriptor
	workerControlDescriptor
	workerPredecessorDescriptor
	workerExecutableDescriptor
)

type workerParameters struct {
	Scope          scope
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
	// device is the worker's clone, for a successor. As an os.File it would wake the
	// runtime's poller at each request.
	device int
	// Only one executable uses these, so a successor gets new ones.
	journal, records, views *os.File
	control                 channel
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
	w.exited <- waitForExit(w.process.Pid, func() error {
		state, err := w.process.Wait()
		if err == nil && !state.Success() {
			return errors.New(state.String())
		}
		return err
	})
}

func getDescriptorPath(descriptor uintptr) string { return fmt.Sprint("/proc/self/fd/", descriptor) }

// startWorker starts the process of w. executable and predecessor may be nil.
func (s *supervisor) startWorker(w *worker, device int, executable, predecessor *os.File) error {
	parameters, err := json.Marshal(workerParameters{
		s.config.scope, predecessor != nil, s.config.Client.ExportNodes(), clientcore.GetClusterIdentity(s.config.Client),
		handoverFormatVersion,
	})
	if err != nil {
		return err
	}
	ownSocket, workerSocket, err := newSocketPair()
	if err != nil {
		return err
	}
	defer workerSocket.Close()
	w.control, err = newChannel(ownSocket)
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
	command.Env = append(command.Environ(), workerVariable+"="+string(parameters))
	command.ExtraFiles = []*os.File{
		deviceFile, w.journal, w.records, w.views, workerSocket, predecessor, executable,
	}
	if executable != nil {
		command.Path = getDescriptorPath(workerExecutableDescriptor)
	}
	err = command.Start()
	if err != nil {
		return err
	}
	w.process = command.Process
	go w.watchExit()
	return nil
}

// setProcessName replaces the name that a process gets from a path in /proc.
func setProcessName() { _ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) }

// serveAsWorker serves the mount that the parent process supervises. After a crash it needs
// no reachable cluster, because the supervisor has resolved the configuration.
func serveAsWorker(ctx context.Context, config Config, encodedParameters string) error {
	var parameters workerParameters
	err := json.Unmarshal([]byte(encodedParameters), &parameters)
	if err != nil {
		return fmt.Errorf("decode $%s: %w", workerVariable, err)
	}
	if !parameters.Cluster.Matches(clientcore.GetClusterIdentity(config.Client)) {
		return fmt.Errorf("the configuration has no authority and no node address of the cluster that %s serves: %w",
			config.mountPoint, clientcore.ErrInvalid)
	}
	config.scope = parameters.Scope
	config.Client.ImportNodes(parameters.Nodes)
	setProcessName()
	control, err := newChannel(os.NewFile(workerControlDescriptor, "supervisor"))
	if err != nil {
		return err
	}
	connection := &fusedevice.Connection{Device: os.NewFile(workerDeviceDescriptor, "FUSE device")}
	m, err := serve(config, connection, func(fs *fileSystem) error { return fs.restoreState(&parameters) })
	if err != nil {
		return err
	}
	go m.fs.serveHandovers(control)
	done := make(chan struct{})
	defer close(done)
	go replaceSupervisor(&config, done)
	return m.wait(ctx, func() error { return nil })
}

// restoreState continues the previous worker, which has crashed unless parameters.HasPredecessor.
func (fs *fileSystem) restoreState(parameters *workerParameters) error {
	err := errors.Join(fs.nodes.RestoreNodes(os.NewFile(workerJournalDescriptor, "directory journal")),
		fs.transactions.RestoreViews(os.NewFile(workerViewsDescriptor, "view records")),
		fs.volume.RestoreDescriptors(os.NewFile(workerRecordsDescriptor, "descriptor records"), fs.nodes))
	if err != nil {
		return err
	}
	if !parameters.HasPredecessor {
		go fs.cache.DropRestoredPages()
		return nil
	}
	predecessor, err := newChannel(os.NewFile(workerPredecessorDescriptor, "predecessor"))
	if err != nil {
		return err
	}
	return fs.takeOver(predecessor, parameters.HandoverFormatVersion)
}
