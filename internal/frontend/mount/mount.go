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
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/runtimeconfig"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/supervisor"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// Config describes a mount.
type Config struct {
	Client *clientcore.Client
	// Prefix is the directory of the store that becomes the root. It defaults to
	// the prefix that the credential is limited to.
	Prefix     string
	IsReadOnly bool
	// Timeout bounds one call, apart from waiting for a file lock.
	Timeout time.Duration
	// MemoryLimit is the memory that the serving process stays under, if Client has a cache of
	// GetCacheBytes. Zero selects DefaultMemoryLimit.
	MemoryLimit int64
	Logger      *slog.Logger
	// Version is that of the executable.
	Version string
	// ControlSocket is the path at which a supervisor accepts HandOver. The default is under /run.
	ControlSocket string
	// MetricsAddress, unless empty, is where the mount serves /metrics. Its host defaults to 127.0.0.1.
	MetricsAddress string

	scope      supervisor.Scope
	mountPoint string
}

func (c *Config) getSupervision() supervisor.Config {
	return supervisor.Config{
		Client: c.Client, Logger: c.Logger, Version: c.Version, HandoverFormatVersion: handoverFormatVersion,
		ControlSocket: c.ControlSocket, MountPoint: c.mountPoint, Scope: c.scope,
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
	config.Timeout, config.Logger = cmp.Or(config.Timeout, clientcore.DefaultTimeout), cmp.Or(config.Logger, slog.Default())
	config.mountPoint = directory
	if config.Timeout < 0 {
		return fmt.Errorf("timeout %v is negative: %w", config.Timeout, clientcore.ErrInvalid)
	}
	config.MemoryLimit = cmp.Or(config.MemoryLimit, DefaultMemoryLimit)
	if config.MemoryLimit < MinMemoryLimit {
		return fmt.Errorf("memory limit is %v, expected at least %v: %w",
			yamlfile.Size(config.MemoryLimit), yamlfile.Size(MinMemoryLimit), clientcore.ErrInvalid)
	}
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
	if err != nil {
		return err
	}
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
	m, err := serve(config, connection, func(*fileSystem) error { return nil })
	if err != nil {
		return errors.Join(err, fusedevice.Unmount(directory))
	}
	onMounted()
	return m.wait(ctx, func() error { return fusedevice.Unmount(directory) })
}

func resolveScope(ctx context.Context, config *Config) (supervisor.Scope, error) {
	access, err := config.Client.GetAccess(ctx)
	if err != nil {
		return supervisor.Scope{}, fmt.Errorf("reach the cluster: %w", err)
	}
	prefix := strings.Trim(cmp.Or(config.Prefix, access.Prefix), "/")
	if prefix != "" {
		hasInvalidName := slices.ContainsFunc(strings.Split(prefix, "/"), func(name string) bool { return !isValidName(name) })
		prefix += "/"
		if hasInvalidName || strings.HasPrefix(prefix, clientcore.ReservedPrefix) || object.ValidateKey(prefix) != nil {
			return supervisor.Scope{}, fmt.Errorf("prefix %q is not the path of a directory: %w", config.Prefix, clientcore.ErrInvalid)
		}
	}
	if !strings.HasPrefix(prefix, access.Prefix) {
		return supervisor.Scope{}, fmt.Errorf("prefix %q is outside the credential's prefix %q: %w", prefix, access.Prefix, clientcore.ErrPermission)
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
	ctx, cancel := context.WithCancel(context.Background())
	v := volume.New(&backend.Store{
		Context: ctx, Client: config.Client, Logger: config.Logger, HolderID: config.scope.MountID,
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
	err = restore(fs)
	if err != nil {
		cancel()
		return nil, err
	}
	if config.MetricsAddress != "" {
		go ServeMetrics(ctx, config.MetricsAddress, fs.collectMetrics)
	}
	m := &mounted{fs: fs, done: make(chan error, 1)}
	go v.Store.RunInBackground("look up the root", v.Store.LookUpRoot)
	go fs.runCleanup()
	go fs.cache.RunMappedRetention()
	go fs.cache.RunPolls()
	go fs.cache.RunCoverageChecks()
	go runtimeconfig.PaceCollections(ctx, fs.server.GetRequestCount)
	go func() {
		defer cancel()
		err := fs.server.Serve()
		fs.handover.mutex.Lock()
		defer fs.handover.mutex.Unlock()
		if !fs.handover.isReplaced {
			v.Store.RunInBackground("shut down", v.ShutDown)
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
		m.fs.server.Stop()
		return errors.Join(err, <-m.done)
	}
}
