// Package mount serves a prefix of the store as a FUSE file system.
//
// Every open, stat and read reaches this process, which answers from a linearizable
// read. The kernel caches no attributes or names, and content only as package kernelcache allows.
// docs/filesystem.md has the semantics.
package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"time"

	"tierstore.example/tierstore/internal/base/runtimeconfig"
	"tierstore.example/tierstore/internal/base/slowlog"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/handoverformat"
	"tierstore.example/tierstore/internal/frontend/mount/supervisor"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
	"tierstore.example/tierstore/internal/frontend/mount/writebehind"
)

// Config describes a mount.
type Config struct {
	Client *clientcore.Client
	// Prefix is the directory of the store that becomes the root. It defaults to
	// the prefix that the credential is limited to.
	Prefix         string
	IsReadOnly     bool
	Acknowledgment Acknowledgment
	// Timeout bounds one call, apart from waiting for a file lock.
	Timeout time.Duration
	// MemoryLimit is the memory that the serving process stays under, if Client has a cache of
	// GetCacheBytes. Zero selects DefaultMemoryLimit.
	MemoryLimit int64
	Logger      *slog.Logger
	// SlowThreshold is the duration from which a request is logged. Zero selects slowlog.DefaultThreshold.
	SlowThreshold time.Duration
	// Version is that of the executable.
	Version string
	// ControlSocket is the path at which a supervisor accepts HandOver. The default is under /run.
	// Its directory also keeps the lock holders and views for the next mount of the path.
	ControlSocket string
	// MetricsAddress, unless empty, is where the mount serves /metrics. Its host defaults to 127.0.0.1.
	MetricsAddress string

	scope      supervisor.Scope
	mountPoint string
	// maxNodeCount, unless zero, replaces the limit on inodes that follows from MemoryLimit.
	maxNodeCount int
}

func (c *Config) getSupervision() supervisor.Config {
	return supervisor.Config{
		Client: c.Client, Logger: c.Logger, Version: c.Version, HandoverFormatVersion: uint8(handoverformat.Newest),
		ControlSocket: c.ControlSocket, MountPoint: c.mountPoint, Scope: c.scope, HasWriteBehind: c.Acknowledgment == AcknowledgeFsync,
	}
}

// CheckAvailable returns an error that says why this process cannot mount.
func CheckAvailable() error { return cmp.Or(fusedevice.CheckAvailable(), callers.CheckPermission()) }

// Run mounts directory, calls onMounted, and serves it until ctx ends or it is
// unmounted. It mounts nothing if the cluster is unreachable.
//
// If newWorker is not nil, a child process serves, and is restarted after a
// crash. The command that newWorker returns must call Run in the same way.
func Run(ctx context.Context, config Config, directory string, newWorker func() *exec.Cmd, onMounted func()) error {
	if err := config.ApplyDefaults(); err != nil {
		return err
	}
	config.mountPoint = directory
	if parameters, isWorker := os.LookupEnv(supervisor.WorkerVariable); isWorker {
		return serveAsWorker(ctx, config, parameters)
	}
	if state, isUpgraded := os.LookupEnv(supervisor.StateVariable); isUpgraded {
		return supervisor.Resume(ctx, config.getSupervision(), newWorker, state)
	}
	err := cmp.Or(callers.CheckPermission(), CheckMetricsAddress(config.MetricsAddress))
	if err != nil {
		return fmt.Errorf("mount %s: %w", directory, err)
	}
	config.scope, err = resolveScope(ctx, &config)
	if err == nil {
		err = checkWriteBehind(ctx, &config)
	}
	if err != nil {
		return err
	}
	// This ends the connection of a killed mount, at which the calls of fusedevice.Mount would block.
	supervisor.IsDisconnected(directory, config.ControlSocket)
	if newWorker != nil {
		return supervisor.Run(ctx, config.getSupervision(), newWorker, onMounted)
	}
	connection, err := fusedevice.Mount(directory, config.scope.IsReadOnly)
	if err != nil {
		return err
	}
	defer connection.Close()
	config.scope.DeviceNumber = connection.DeviceNumber
	stopWatchdog, err := supervisor.StartWatchdog(connection.DeviceNumber)
	if err != nil {
		err = fmt.Errorf("start the watchdog that an unsupervised mount needs: %w", err)
		return errors.Join(err, fusedevice.Unmount(directory))
	}
	defer stopWatchdog()
	m, err := serve(config, connection, func(fs *fileSystem) error {
		fs.startWriteBehind()
		fs.transactions.InheritViews(fs.restart.formerViews)
		return nil
	})
	if err != nil {
		return errors.Join(err, fusedevice.Unmount(directory))
	}
	onMounted()
	return m.wait(ctx, func() error { return fusedevice.UnmountDevice(directory, connection.DeviceNumber) })
}

func resolveScope(ctx context.Context, config *Config) (supervisor.Scope, error) {
	access, err := config.Client.GetAccess(ctx)
	if err != nil {
		return supervisor.Scope{}, fmt.Errorf("reach the cluster: %w", err)
	}
	prefix, err := ResolvePrefix(cmp.Or(config.Prefix, access.Prefix), access)
	if err != nil {
		return supervisor.Scope{}, err
	}
	var root clientcore.Info
	if prefix != "" {
		root, err = config.Client.Stat(ctx, prefix)
	}
	if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
		return supervisor.Scope{}, fmt.Errorf("reach the cluster: %w", err)
	}
	return supervisor.Scope{
		Prefix: []byte(prefix), AccessPrefix: []byte(access.Prefix), HasRoot: err == nil && backend.IsLastingRoot(prefix, &root),
		IsReadOnly: config.IsReadOnly || access.IsReadOnly, MountID: rand.Uint64(),
	}, nil
}

// mounted is a file system that this process serves.
type mounted struct {
	fs   *fileSystem
	done chan error
}

// serve takes the files of connection. restore adds the state of the previous worker.
func serve(config Config, connection *fusedevice.Connection, restore func(*fileSystem) error) (*mounted, error) {
	runtimeconfig.LimitMountProcessors()
	config.Client.AllowBulkTransactions()
	ctx, cancel := context.WithCancel(context.Background())
	v := volume.New(&backend.Store{
		Context: ctx, Client: &writebehind.Client{Client: config.Client}, Logger: config.Logger, HolderID: config.scope.MountID,
		Prefix: string(config.scope.Prefix), AccessPrefix: string(config.scope.AccessPrefix),
		Timeout: config.Timeout, Limits: backend.DivideMemory(config.MemoryLimit),
	})
	v.Store.HasSeenRoot.Store(config.scope.HasRoot)
	v.Store.UnbufferedUploads = make(fstree.WaitMutex, backend.MaxUnbufferedUploads)
	fs, err := newFileSystem(&config, v, connection.Device)
	if err != nil {
		cancel()
		return nil, err
	}
	runtimeconfig.AddMountProcessors()
	runtimeconfig.LimitMountHeap(v.Store.Limits.Heap)
	// A takeover already answers the requests that its predecessor has deferred.
	slowLog := slowlog.New(config.Logger, config.SlowThreshold)
	fs.server.LogSlowRequests(slowLog, fs.describeSlowRequest)
	err = fs.openRestartRecords(config.ControlSocket)
	if err == nil {
		err = restore(fs)
	}
	if err != nil {
		cancel()
		return nil, err
	}
	fs.publishRestartRecords()
	if config.MetricsAddress != "" {
		go ServeMetrics(ctx, config.MetricsAddress, fs.collectMetrics)
	}
	go slowLog.Run(ctx)
	m := &mounted{fs: fs, done: make(chan error, 1)}
	go v.Store.RunInBackground("look up the root", v.Store.LookUpRoot)
	go fs.runCleanup()
	go fs.cache.RunMappedRetention()
	go fs.cache.RunPolls()
	go fs.cache.RunStartScans()
	go fs.cache.RunPruning()
	go runtimeconfig.PaceCollections(ctx, fs.server.GetRequestCount, fs.nodes.GetExcessMemory)
	go func() {
		defer cancel()
		err := fs.server.Serve()
		fs.handover.mutex.Lock()
		defer fs.handover.mutex.Unlock()
		if !fs.handover.isReplaced {
			err = errors.Join(err, fs.shutDown(), fs.closeRestartRecords())
		}
		m.done <- err
	}()
	return m, nil
}

// wait returns after an unmount, or calls unmount and stops serving when ctx ends.
func (m *mounted) wait(ctx context.Context, unmount func() error) error {
	select {
	case err := <-m.done:
		return err
	case <-ctx.Done():
		err := unmount()
		callers.StopCopies()
		m.fs.server.Stop()
		return errors.Join(err, <-m.done)
	}
}
