// Package node assembles and runs one node: its network, its services and its
// administration endpoints.
package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tierstore.example/tierstore/internal/base/audit"
	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/hotspot"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/slowlog"
	"tierstore.example/tierstore/internal/frontend/s3"
	"tierstore.example/tierstore/internal/metadata/router"
	metadata "tierstore.example/tierstore/internal/metadata/service"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/server/config"
	"tierstore.example/tierstore/internal/server/objectserver"
	storage "tierstore.example/tierstore/internal/storage/service"
)

// Node is a running node.
type Node struct {
	config      *config.Node
	members     *config.Members
	self        config.Member
	identity    *security.Identity
	logger      *slog.Logger
	audit       *audit.Log
	registry    *prometheus.Registry
	fs          vfs.FS
	reserve     *diskio.ReserveFS
	startTime   time.Time
	environment Environment

	network *transport.Network
	// service is nil on a node without the metadata role.
	service     *metadata.Service
	router      *router.Router
	store       *storage.Store
	server      *objectserver.Server
	revocations *revocationList
	clientGate  clientGate
	secrets     secretState
	// s3Server is nil unless an S3 endpoint is configured.
	s3Server *s3.Server

	slowLog       *slowlog.Log
	hotspots      *hotspot.Tracker
	diskLatencies diskLatencies
	// usage is that of the whole store, and is nil unless the node is an assessor.
	usage atomic.Pointer[object.Usage]

	// recordedVersion is the cluster version in the data directory, or zero.
	recordedVersion protocol.Version
	failures        chan error
	isLeaving       atomic.Bool
	safety          safetyState
	// closers run in reverse order.
	closers []func() error
}

// Environment substitutes a node's disk and links. The zero value is that of production.
type Environment struct {
	// WrapFS, if set, returns the file system for the data directory of node id, or for another of its directories.
	WrapFS func(fs vfs.FS, id cluster.NodeID, directory string) vfs.FS
	Links  transport.LinkFaults
}

// Start starts a node, which serves once it has reached the rest of the cluster.
func Start(configuration *config.Node, environment Environment, logOutput io.Writer) (*Node, error) {
	n := &Node{config: configuration, registry: prometheus.NewRegistry(), fs: vfs.Default, startTime: time.Now()}
	n.environment = environment
	n.failures = make(chan error, 1)
	if err := n.loadIdentity(); err != nil {
		return nil, err
	}
	n.logger = slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: configuration.LogLevel})).With("node", n.self.Name)
	n.slowLog, n.hotspots = slowlog.New(n.logger, configuration.SlowRequestThreshold), hotspot.NewTracker(clock.GetUptime())
	for _, start := range []func() error{n.openDataDirectory, n.openAuditLog, n.startNetwork, n.startServices, n.startAdministration, n.startHTTP, n.startS3} {
		if err := start(); err != nil {
			return nil, errors.Join(fmt.Errorf("start node %s: %w", n.self.Name, err), n.Close())
		}
	}
	n.logger.Info("started", "id", n.self.ID, "site", n.self.Site, "address", configuration.Listen, "metadata", n.self.Metadata,
		"release", configuration.Release, "versions", protocol.GetSupported())
	return n, nil
}

func (n *Node) loadIdentity() (err error) {
	n.identity, err = security.LoadIdentity(n.config.CredentialFile)
	if err != nil {
		return err
	}
	n.members, err = config.LoadMembers(n.config.MembersFile)
	if err != nil {
		return err
	}
	credential := n.identity.GetCredential()
	index := slices.IndexFunc(n.members.Nodes, func(member config.Member) bool { return member.ID == credential.Node && member.Site == credential.Site })
	if index < 0 {
		return fmt.Errorf("credential %q in %s is not that of a node in %s: %w", credential.Name, n.config.CredentialFile, n.config.MembersFile, object.ErrInvalid)
	}
	n.self = n.members.Nodes[index]
	return errors.Join(checkPrivate(n.config.CredentialFile), checkPrivate(n.config.SecretFile), n.identity.Check(credential))
}

func checkPrivate(path string) error {
	info, err := os.Stat(path)
	if err == nil && info.Mode()&0o007 != 0 {
		return fmt.Errorf("%s has mode %04o and is open to other users; run chmod 600 on it: %w", path, info.Mode().Perm(), object.ErrPermission)
	}
	return err
}

func (n *Node) addCloser(closer func()) {
	n.closers = append(n.closers, func() error { closer(); return nil })
}

// runInBackground runs task until the node closes.
func (n *Node) runInBackground(task func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	n.addCloser(func() { cancel(); group.Wait() })
}

func (n *Node) startNetwork() (err error) {
	if n.environment.WrapFS != nil {
		n.fs = n.environment.WrapFS(n.fs, n.self.ID, n.config.DataDirectory)
	}
	n.fs = n.diskLatencies.addDisk(n.config.DataDirectory, n.fs)
	n.revocations, err = loadRevocationList(filepath.Join(n.config.DataDirectory, "revoked"), n.identity, n.logger)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", n.config.Listen)
	if err != nil {
		return err
	}
	n.warnIfUnreachable(listener.Addr())
	n.network, err = transport.New(transport.Config{
		Identity: n.identity, Listener: listener, Faults: n.environment.Links, Logger: n.logger, AdmitClient: n.clientGate.admitClient,
		Audit: n.auditCall, Initial: n.members.BuildMap(func(*config.Member) bool { return true }),
		MaxUnreadBytes: n.config.GetMemoryLimit() / 16,
	})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	n.network.RaiseClusterVersion(n.recordedVersion)
	n.addCloser(n.network.Close)
	registerTransportMetrics(n.registry, n.network, n.self.Site)
	return nil
}

// warnIfUnreachable reports a host name that resolves to loopback on its own
// host, as it does with the default /etc/hosts of Debian.
func (n *Node) warnIfUnreachable(bound net.Addr) {
	host, _, _ := net.SplitHostPort(n.self.Address)
	if address, isTCP := bound.(*net.TCPAddr); isTCP && address.IP.IsLoopback() && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		n.logger.Warn("listening on loopback, which other hosts cannot reach; set listen_host in the topology", "host", host, "bound", bound)
	}
}

// IsServing reports whether the node accepts reads and writes.
func (n *Node) IsServing() bool { return n.checkServing() == nil }

func (n *Node) checkServing() error {
	switch {
	case n.isLeaving.Load():
		return fmt.Errorf("node %s is stopping: %w", n.self.Name, object.ErrUnavailable)
	case !n.router.IsServing() || n.clientGate.isClosed():
		return fmt.Errorf("node %s cannot reach a serving metadata service: %w", n.self.Name, object.ErrUnavailable)
	case n.router.GetMap().GetNode(n.self.ID) == nil:
		return fmt.Errorf("node %s is not in the cluster map: %w", n.self.Name, object.ErrUnavailable)
	}
	if stall := n.router.GetStall(); stall != "" {
		return fmt.Errorf("%s: %w", stall, object.ErrUnavailable)
	}
	return nil
}

// checkReady also requires a metadata node to have caught up, so that a rolling
// restart that waits for readiness has only one node away at a time.
func (n *Node) checkReady() error {
	if err := n.checkServing(); err != nil || n.service == nil {
		return err
	}
	m := n.router.GetMap()
	self := m.GetNode(n.self.ID)
	hasRole := self != nil && !self.Draining || slices.Contains(m.Voters, n.self.ID) ||
		slices.Contains(slices.Concat(m.Partitions...), n.self.ID)
	if hasRole && !n.service.IsReady() {
		return fmt.Errorf("node %s is catching up: %w", n.self.Name, object.ErrUnavailable)
	}
	return nil
}

// Leave prepares a planned stop: clients move to other nodes, requests in flight
// finish, and the node gives up its leaderships and its roster membership.
func (n *Node) Leave(ctx context.Context) {
	start := time.Now()
	s3Err := n.stopS3()
	n.isLeaving.Store(true)
	err := errors.Join(s3Err, n.server.Drain(ctx))
	if n.service != nil {
		err = errors.Join(err, n.service.Leave(ctx))
	}
	if err != nil {
		n.logger.Warn("planned stop is incomplete", "error", err)
	}
	n.logger.Info("left the cluster", "duration", time.Since(start))
}

// Reload reads the credential file and the secret file again.
func (n *Node) Reload() {
	n.reloadSecrets()
	previous := n.identity.GetCredential().Serial
	if err := n.identity.Reload(); err != nil {
		n.logger.Error("keeping the previous certificate", "error", err)
	} else if credential := n.identity.GetCredential(); credential.Serial != previous {
		n.logger.Info("certificate replaced", "serial", credential.Serial, "expiry", credential.NotAfter)
		n.audit.Add(audit.Administration, audit.Record{Action: "replace certificate", Detail: "serial " + credential.Serial, Result: "ok"})
	}
}

// Close stops the node.
func (n *Node) Close() error {
	var problems []error
	for _, closer := range slices.Backward(n.closers) {
		problems = append(problems, closer())
	}
	n.closers = nil
	return errors.Join(problems...)
}
