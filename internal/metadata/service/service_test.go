package service

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
)

const (
	serviceDirectory = "/metadata"
	logDirectory     = serviceDirectory + "/log"
	// subject is the node whose disk the tests disturb.
	subject = cluster.NodeID(5)
)

// serviceCluster is nine services in one process, on in-memory disks. Its tests are not parallel: with the
// race detector, six clusters starve each other, and take longer together than in turn.
type serviceCluster struct {
	*testing.T
	networks *transporttest.Cluster
	services map[cluster.NodeID]*Service
	disks    map[cluster.NodeID]*vfs.MemFS
	// failedOperations, if not nil, lists what fails under the subject's log directory.
	failedOperations atomic.Pointer[[]errorfs.OpKind]
	failureCount     atomic.Int64
}

func startServices(t *testing.T) *serviceCluster {
	c := &serviceCluster{T: t, networks: transporttest.Start(t, 3), services: make(map[cluster.NodeID]*Service), disks: make(map[cluster.NodeID]*vfs.MemFS)}
	for _, node := range c.networks.Map.Nodes {
		c.startService(node.ID, vfs.NewCrashableMem())
	}
	c.services[1].GetReplica().PermitBootstrap(time.Hour)
	c.waitUntilReady()
	return c
}

func (c *serviceCluster) startService(id cluster.NodeID, disk *vfs.MemFS) {
	c.Helper()
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if kinds := c.failedOperations.Load(); id == subject && kinds != nil && slices.Contains(*kinds, operation.Kind) && strings.HasPrefix(operation.Path, logDirectory) {
			c.failureCount.Add(1)
			if operation.Kind == errorfs.OpFileRead {
				return syscall.EIO
			}
			return errorfs.ErrInjected
		}
		return nil
	}))
	service, err := Start(Config{
		Self: id, Initial: c.networks.Map, Directory: serviceDirectory, FS: fs, Network: c.networks.GetNetwork(id),
		MemoryLimit: 64 << 20, Tuning: Tuning{Partitions: 1, BatchInterval: 20 * time.Millisecond},
	})
	require.NoError(c.T, err)
	c.Cleanup(service.Close)
	c.services[id], c.disks[id] = service, disk
}

func (c *serviceCluster) waitUntil(description string, holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("expected within a minute that %s; node %d has the status %+v", description, subject, c.services[subject].GetStatus())
		}
	}
}

func (c *serviceCluster) waitUntilReady() {
	c.Helper()
	for _, service := range c.services {
		c.waitUntil("every node is ready", service.IsReady)
	}
}

func (c *serviceCluster) getSubjectVoterID() uint64 {
	return c.services[1].GetReplica().GetState().VoterIDs[subject-1]
}

// commitWrite puts key through site 0, and retries as a router would: a node that starts
// slowly loses its executor to a neighbor.
func (c *serviceCluster) commitWrite(key string) {
	c.Helper()
	var id cluster.NodeID
	c.waitUntil("a write commits", func() bool {
		id = id%3 + 1
		coordinator := c.services[id].GetReplica()
		transaction := &object.Transaction{
			ID: object.NewTransactionID(), Deadline: coordinator.GetLogTime().Add(2 * time.Second),
			Mutations: []object.Mutation{{Key: key, Value: object.NewInlineValue([]byte(key))}},
		}
		results := make(chan bool, 1)
		coordinator.Submit(transaction, func(outcome object.Outcome, err error) {
			results <- err == nil && outcome.Status == object.StatusApplied
		})
		return <-results
	})
}

// requireRecovered requires that the subject serves key, as a new voter or as the old one.
func (c *serviceCluster) requireRecovered(key string, oldVoterID uint64, isNewVoter bool) {
	c.Helper()
	c.waitUntil("the subject serves "+key, func() bool {
		current := c.services[subject].GetReplica()
		if current == nil || !c.services[subject].IsReady() || isNewVoter && c.getSubjectVoterID() == oldVoterID {
			return false
		}
		e, _, err := current.GetExecutor(cluster.AllSlots)
		if err != nil {
			return false
		}
		record, err := e.Peek(key)
		return err == nil && record != nil
	})
	_, err := c.disks[subject].Stat(logDirectory + discardedSuffix)
	if hasNewID := c.getSubjectVoterID() != oldVoterID; hasNewID != isNewVoter || (err == nil) != isNewVoter {
		c.Fatalf("new Raft ID = %t and Stat of the discarded log = %v, expected a new voter = %t", hasNewID, err, isNewVoter)
	}
}

func TestServiceRestartsAfterLogErrors(t *testing.T) {
	c := startServices(t)
	voterID := c.getSubjectVoterID()
	// The first failure stops the replica, and the others are attempts to reopen it.
	c.failedOperations.Store(&[]errorfs.OpKind{errorfs.OpFileSyncData, errorfs.OpList})
	c.commitWrite("during")
	c.waitUntil("reopening has failed twice", func() bool { return c.failureCount.Load() >= 3 })
	if c.services[subject].IsReady() {
		t.Fatal("the node is ready although its log cannot be opened")
	}
	c.failedOperations.Store(nil)
	c.requireRecovered("during", voterID, false)
}

func TestH21ServiceDiscardsRolledBackLog(t *testing.T) {
	c := startServices(t)
	voterID, backup := c.getSubjectVoterID(), c.disks[subject].CrashClone(vfs.CrashCloneCfg{})
	for _, key := range []string{"first", "second", "third"} {
		c.commitWrite(key)
	}
	c.services[subject].Close()
	// Discarding fails at first, and the old log must not be trusted meanwhile.
	c.failedOperations.Store(&[]errorfs.OpKind{errorfs.OpRename})
	c.startService(subject, backup)
	c.waitUntil("discarding has failed twice", func() bool {
		if c.services[subject].IsReady() {
			t.Fatal("the node is ready on a rolled-back log")
		}
		return c.failureCount.Load() >= 2
	})
	c.failedOperations.Store(nil)
	c.requireRecovered("third", voterID, true)
}

func TestServiceDiscardsCorruptLog(t *testing.T) {
	c := startServices(t)
	voterID, disk := c.getSubjectVoterID(), c.disks[subject]
	c.commitWrite("before")
	c.services[subject].Close()
	names, err := disk.List(logDirectory)
	require.NoError(t, err)
	file, err := disk.OpenReadWrite(disk.PathJoin(logDirectory, slices.Min(names)), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = io.NewOffsetWriter(file, 0).Write([]byte("damaged frame header"))
	require.NoError(t, errors.Join(err, file.Close()))
	c.startService(subject, disk)
	c.requireRecovered("before", voterID, true)
}

func TestServiceDiscardsUnreadableLog(t *testing.T) {
	c := startServices(t)
	voterID := c.getSubjectVoterID()
	c.commitWrite("before")
	c.services[subject].Close()
	c.failedOperations.Store(&[]errorfs.OpKind{errorfs.OpFileRead})
	c.startService(subject, c.disks[subject])
	c.requireRecovered("before", voterID, true)
}
