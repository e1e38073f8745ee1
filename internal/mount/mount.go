// Package mount serves a prefix of the store as a FUSE file system.
//
// The kernel caches no content, attributes or names of the volume, so every open,
// stat and read reaches this process, which answers from a linearizable read.
// docs/filesystem.md has the semantics.
package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/mount/fusedevice"
	"tierstore.example/tierstore/internal/object"
)

// Config describes a mount.
type Config struct {
	Client *client.Client
	// Prefix is the directory of the store that becomes the root. It defaults to
	// the prefix that the credential is limited to.
	Prefix     string
	IsReadOnly bool
	// Timeout bounds one call, apart from waiting for a file lock.
	Timeout time.Duration
	Logger  *slog.Logger

	scope scope
}

// scope is Config with the credential's restrictions applied.
type scope struct {
	Prefix, AccessPrefix []byte
	IsReadOnly           bool
	// MountID is the same in all workers of a mount.
	MountID uint64
}

// CheckAvailable returns an error that says why this process cannot mount.
func CheckAvailable() error { return fusedevice.CheckAvailable() }

// Run mounts directory, calls onMounted, and serves it until ctx ends or it is
// unmounted. It mounts nothing if the cluster is unreachable.
//
// If newWorker is not nil, a child process serves, and is restarted after a
// crash. The command that newWorker returns must call Run in the same way.
func Run(ctx context.Context, config Config, directory string, newWorker func() *exec.Cmd, onMounted func()) error {
	config.Timeout, config.Logger = cmp.Or(config.Timeout, client.DefaultTimeout), cmp.Or(config.Logger, slog.Default())
	if config.Timeout < 0 {
		return fmt.Errorf("timeout %v is negative: %w", config.Timeout, client.ErrInvalid)
	}
	if encodedScope, isWorker := os.LookupEnv(workerVariable); isWorker {
		m, err := startWorker(config, encodedScope)
		if err != nil {
			return err
		}
		return m.wait(ctx, func() error { return nil })
	}
	var err error
	if config.scope, err = resolveScope(ctx, &config); err != nil {
		return err
	}
	if newWorker != nil {
		return supervise(ctx, config, directory, newWorker, onMounted)
	}
	device, err := fusedevice.Mount(directory, config.scope.IsReadOnly)
	if err != nil {
		return err
	}
	m, err := serve(config, device, nil, nil)
	if err != nil {
		return errors.Join(err, fusedevice.Unmount(directory))
	}
	onMounted()
	return m.wait(ctx, func() error { return fusedevice.Unmount(directory) })
}

func resolveScope(ctx context.Context, config *Config) (scope, error) {
	access, err := config.Client.GetAccess(ctx)
	if err != nil {
		return scope{}, fmt.Errorf("reach the cluster: %w", err)
	}
	prefix := strings.Trim(cmp.Or(config.Prefix, access.Prefix), "/")
	if prefix != "" {
		hasInvalidName := slices.ContainsFunc(strings.Split(prefix, "/"), func(name string) bool { return !isValidName(name) })
		if prefix += "/"; hasInvalidName || strings.HasPrefix(prefix, client.ReservedPrefix) || object.ValidateKey(prefix) != nil {
			return scope{}, fmt.Errorf("prefix %q is not the path of a directory: %w", config.Prefix, client.ErrInvalid)
		}
	}
	if !strings.HasPrefix(prefix, access.Prefix) {
		return scope{}, fmt.Errorf("prefix %q is outside the credential's prefix %q: %w", prefix, access.Prefix, client.ErrPermission)
	}
	return scope{[]byte(prefix), []byte(access.Prefix), config.IsReadOnly || access.IsReadOnly, rand.Uint64()}, nil
}

// mounted is a file system that this process serves.
type mounted struct {
	server *fusedevice.Server
	done   chan error
}

// serve takes an initialized device. journal and records are nil without a supervisor.
func serve(config Config, device, journal, records *os.File) (*mounted, error) {
	tuneRuntime()
	ctx, cancel := context.WithCancel(context.Background())
	v := &volume{
		ctx: ctx, client: config.Client, logger: config.Logger,
		prefix: string(config.scope.Prefix), accessPrefix: string(config.scope.AccessPrefix),
		timeout: config.Timeout, hashSeed: maphash.MakeSeed(),
		holdAttribute: holdAttributePrefix + strconv.FormatUint(config.scope.MountID, 16),
		files:         make(map[fileLocation]*file), pendingFiles: make(map[string][]*file),
	}
	v.locks = newLockManager(v)
	v.flights.flights = make(map[string]*flight)
	fs := &fileSystem{volume: v, transactions: newTransactionDirectory(v), isReadOnly: config.scope.IsReadOnly}
	fs.nodes = newNodeTable(v, fs.transactions)
	var err error
	if journal != nil {
		err = errors.Join(fs.nodes.restoreNodes(journal), fs.restoreDescriptors(records))
	}
	if err == nil {
		fs.server, err = fusedevice.NewServer(device, config.Timeout, fs.handleRequest)
	}
	if err != nil {
		cancel()
		return nil, err
	}
	m := &mounted{server: fs.server, done: make(chan error, 1)}
	go fs.runCleanup()
	go paceCollections(ctx, fs.server.GetRequestCount)
	go func() {
		defer cancel()
		err := m.server.Serve()
		v.runInBackground("shut down", v.shutDown)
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
		m.server.Stop()
		return errors.Join(err, <-m.done)
	}
}
