package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// rollBackSite commits a write in sites 0 and 1, and after crashDelay crashes site 1 for an hour. It then starts site 2,
// which lacks the write, and site 0 from disks that precede it. beforeStart may be nil.
func rollBackSite(t *testing.T, crashDelay time.Duration, beforeStart func(scenario)) (scenario, *transaction) {
	s := scenario{newSimulator(1, getTrace()), t, 1}
	s.config.PartitionCount, s.config.ReplaceAfter = 1, time.Hour
	s.createCluster(3)
	s.waitUntilHealed()
	s.crashNodes(s.getSiteNodes(2), untilRemoved)
	s.runFor(3 * time.Second)
	s.backUpDisks(s.getSiteNodes(0))
	write := s.commitWrite(s.getSiteNodes(0)[0], 0)
	s.runFor(crashDelay)
	s.crashNodes(s.getSiteNodes(1), time.Hour)
	s.restoreBackups(s.getSiteNodes(0), untilRemoved)
	if beforeStart != nil {
		beforeStart(s)
	}
	s.removeOutage()
	// The checks against the lost history would end the run before any read.
	clear(s.agreement.commits)
	return s, write
}

// restartNodes ends one crash of each of nodes.
func (s scenario) restartNodes(nodes []*node) {
	for _, n := range nodes {
		n.downCount--
		s.startNode(n)
	}
}

// readVersion returns a version of key 0 other than fallback that one of nodes reads, or else fallback.
func (s scenario) readVersion(nodes []*node, fallback object.Timestamp) object.Timestamp {
	version := fallback
	for _, n := range nodes {
		s.readKey(n.process, 0, executor.Latest, func(record *object.Record) {
			if record.GetVersion() != fallback {
				version = record.GetVersion()
			}
		})
	}
	s.runFor(time.Second)
	s.requireNoFailure()
	return version
}

func TestRolledBackSiteLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	s, write := rollBackSite(t, 0, func(s scenario) { s.copyFiles(s.getSiteNodes(0)) })
	// A second start must not take the copy for an original.
	for range 2 {
		s.runFor(8 * time.Second)
		s.require(s.readVersion(s.getSiteNodes(2), write.outcome.Version) == write.outcome.Version, "site 2 reads an older version")
		s.crashNodes(s.getSiteNodes(0), time.Second)
	}
	s.restartNodes(s.getSiteNodes(1))
	s.waitUntilHealed()
	s.finishRun()
	s.requireNoFailure()
}

func TestCopiedClusterServesAndThenRestartsWithTwoSites(t *testing.T) {
	runScenario(t, 2, 4, nil, func(s scenario) {
		s.commitWrite(s.getExecutorNode(0), 0)
		s.crashNodes(s.nodes, time.Second)
		s.copyFiles(s.nodes)
		s.waitUntilHealed()
		s.crashNodes(s.nodes, time.Second)
		s.crashNodes(s.getSiteNodes(0), untilRemoved)
		s.requireSteadyService(s.getOtherNodes(s.getSiteNodes(0)))
	})
}

// The one running voter of site 1 reaches only two voters of site 2, so it can neither win nor expose site 0.
func TestH21RolledBackSiteDoesNotOutvoteSiteWithoutQuorum(t *testing.T) {
	t.Parallel()
	s, write := rollBackSite(t, 0, func(s scenario) {
		s.isolateExcept(s.getNodes(4), s.getNodes(7, 8), 20*time.Second)
		s.restartNodes(s.getNodes(4))
	})
	s.runFor(15 * time.Second)
	s.require(s.getNode(9).process.replica.IsServing(), "node9 does not serve")
	s.require(s.readVersion(s.getSiteNodes(2), write.outcome.Version) == write.outcome.Version, "site 2 reads an older version")
}

func TestOutvotedSiteStopsAndKeepsItsLog(t *testing.T) {
	t.Parallel()
	for _, isTruncated := range []bool{false, true} {
		t.Run(fmt.Sprint("isTruncated=", isTruncated), func(t *testing.T) {
			t.Parallel()
			// Site 1 must know of the commit to notice its loss.
			s, _ := rollBackSite(t, 300*time.Millisecond, func(s scenario) {
				if !isTruncated {
					s.config.LogRetention = 64 << 20
				}
			})
			intact, others := s.getSiteNodes(1), s.getOtherNodes(s.getSiteNodes(1))
			s.waitUntilSteady(func() string { return getUnreadyReason(others) })
			if isTruncated {
				s.startWriteLoad(others, 20*time.Millisecond)
				s.runFor(10 * time.Second)
			}
			for _, n := range intact {
				n.isOutvoted, n.mayDiverge = true, true
			}
			s.restartNodes(intact)
			s.waitUntil(5*time.Second, "site 1 stops", func() bool { return !slices.ContainsFunc(intact, func(n *node) bool { return !n.hasDiverged }) })
			s.requireSteadyService(others)
		})
	}
}

// hasSavedWrite reports whether n has saved a replaced entry with the ID of write.
func (s scenario) hasSavedWrite(n *node, write *transaction) bool {
	fs := n.disk.log
	directory := fs.PathDir(s.config.LogDirectory)
	names, err := fs.List(directory)
	require.NoError(s.t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		if !strings.HasPrefix(name, replica.ReplacedEntriesPrefix) {
			return false
		}
		file, err := fs.Open(fs.PathJoin(directory, name))
		require.NoError(s.t, err)
		defer file.Close()
		data, err := io.ReadAll(file)
		require.NoError(s.t, err)
		return bytes.Contains(data, codec.Append(nil, &write.ID))
	})
}

// recordLaterWrites makes the stopped nodes remember later writes of site's disks, as the idle write of their next heartbeat would have.
func (s scenario) recordLaterWrites(nodes []*node, site int) {
	for _, n := range nodes {
		log, recovered, err := wal.Open(n.disk.getFS(), s.config.LogDirectory, s.config.SegmentSize)
		require.NoError(s.t, err)
		for index := range recovered.Peers {
			if peer := &recovered.Peers[index]; s.getNode(control.GetNodeID(peer.ID)).Site == site {
				peer.Sequence += 10
			}
		}
		require.NoError(s.t, errors.Join(log.Write(&wal.Update{Self: recovered.Self, Peers: recovered.Peers}), log.Close()))
	}
}

// Site 1 fails before it learns of the commit. It hears of the old disks before or after it meets the new leaders.
func TestOutvotedSiteSavesWriteOfUnknownCommit(t *testing.T) {
	t.Parallel()
	for _, isTruncated := range []bool{false, true} {
		for _, isEvidenceLate := range []bool{false, true} {
			t.Run(fmt.Sprint("isTruncated=", isTruncated, ",isEvidenceLate=", isEvidenceLate), func(t *testing.T) {
				t.Parallel()
				s, write := rollBackSite(t, 0, func(s scenario) {
					// Packets in flight would expose the old disks to site 2.
					s.runFor(time.Second)
					if !isTruncated {
						s.config.LogRetention = 64 << 20
					}
				})
				intact, others := s.getSiteNodes(1), s.getOtherNodes(s.getSiteNodes(1))
				s.waitUntilSteady(func() string { return getUnreadyReason(others) })
				if isTruncated {
					s.startWriteLoad(others, 20*time.Millisecond)
					s.runFor(10 * time.Second)
				}
				for _, n := range intact {
					n.isOutvoted, n.mayDiverge = true, true
				}
				if isEvidenceLate {
					s.changeLinks(intact, s.getSiteNodes(0), 3*time.Second, cutLink)
					s.changeLinks(s.getSiteNodes(0), intact, 3*time.Second, cutLink)
				}
				s.recordLaterWrites(intact, 0)
				s.restartNodes(intact)
				s.waitUntil(6*time.Second, "site 1 keeps the write", func() bool {
					return !slices.ContainsFunc(intact, func(n *node) bool { return !s.hasSavedWrite(n, write) })
				})
			})
		}
	}
}
