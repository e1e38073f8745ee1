package mount

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/supervisor"
)

// serveAsWorker serves the mount that the parent process supervises. After a crash it needs
// no reachable cluster, because the supervisor has resolved the configuration.
func serveAsWorker(ctx context.Context, config Config, encodedParameters string) error {
	var parameters supervisor.WorkerParameters
	err := json.Unmarshal([]byte(encodedParameters), &parameters)
	if err != nil {
		return fmt.Errorf("decode $%s: %w", supervisor.WorkerVariable, err)
	}
	if !parameters.Cluster.Matches(clientcore.GetClusterIdentity(config.Client)) {
		return fmt.Errorf("the configuration has no authority and no node address of the cluster that %s serves: %w",
			config.mountPoint, clientcore.ErrInvalid)
	}
	config.scope = parameters.Scope
	config.Client.ImportNodes(parameters.Nodes)
	supervisor.SetProcessName()
	control, err := supervisor.NewChannel(os.NewFile(supervisor.WorkerControlDescriptor, "supervisor"))
	if err != nil {
		return err
	}
	connection := &fusedevice.Connection{Device: os.NewFile(supervisor.WorkerDeviceDescriptor, "FUSE device")}
	m, err := serve(config, connection, func(fs *fileSystem) error { return fs.restoreState(&parameters) })
	if err != nil {
		return err
	}
	go m.fs.serveHandovers(control)
	done := make(chan struct{})
	defer close(done)
	go supervisor.ReplaceSupervisor(new(config.getSupervision()), done)
	return m.wait(ctx, func() error { return nil })
}

// restoreState continues the previous worker, which has crashed unless parameters.HasPredecessor.
func (fs *fileSystem) restoreState(parameters *supervisor.WorkerParameters) error {
	if err := fs.mapLossMemory(); err != nil {
		return err
	} else if !parameters.HasPredecessor {
		fs.startWriteBehind()
	}
	err := errors.Join(fs.cache.RestoreNodes(os.NewFile(supervisor.WorkerJournalDescriptor, "directory journal")),
		fs.transactions.RestoreViews(os.NewFile(supervisor.WorkerViewsDescriptor, "view records")),
		fs.volume.RestoreDescriptors(os.NewFile(supervisor.WorkerRecordsDescriptor, "descriptor records"), fs.nodes))
	if err != nil {
		return err
	}
	if !parameters.HasPredecessor {
		go fs.cache.DropRestoredPages()
		fs.lockEpochs.addInheritedDescriptors()
		fs.transactions.InheritViews(fs.restart.formerViews)
		return nil
	}
	predecessor, err := supervisor.NewChannel(os.NewFile(supervisor.WorkerPredecessorDescriptor, "predecessor"))
	if err != nil {
		return err
	}
	return fs.takeOver(predecessor, parameters.HandoverFormatVersion)
}

// HandOver makes the mount at directory continue with the program at executablePath, which
// the mount's processes need not be able to reach. After an error the previous program still serves.
func HandOver(ctx context.Context, directory, executablePath string) error {
	status, err := ReadStatistics(directory)
	if err != nil {
		return err
	}
	if status.ControlSocket == "" {
		return fmt.Errorf("the mount at %s runs with --supervise=false, or its release has no handover: %w",
			directory, errors.ErrUnsupported)
	}
	err = supervisor.RequestUpgrade(ctx, status.ControlSocket, executablePath)
	if err != nil {
		return fmt.Errorf("hand over %s: %w", directory, err)
	}
	return nil
}
