package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/server/admin"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// waitForDisk returns when the status has state for the disk of fault, and names it unless it is ok.
func (s *scenario) waitForDisk(fault localcluster.Fault, expected blockstore.DiskState) {
	s.t.Helper()
	s.waitForStatus(rebuildTimeout, func(status *admin.ClusterStatus) error {
		node := status.FindNode(fault.Disk.Node)
		isNamed := strings.Contains(strings.Join(slices.Concat(status.Risks, status.Warnings), "\n"), s.cluster.GetDiskDirectory(*fault.Disk))
		if !node.IsServing() || node.Status.Disks[fault.Disk.Index].State != expected || isNamed == (expected == blockstore.DiskOK) {
			return fmt.Errorf("%s is not %s: the node is %s, with the risks %q and the warnings %q", fault.Target, expected, node.Condition, status.Risks, status.Warnings)
		}
		return nil
	})
}

// describeLeadership returns the terms of the Raft groups and the process of each node.
func (s *scenario) describeLeadership() (description []string) {
	status, err := s.cluster.GetStatus(s.t.Context())
	require.NoError(s.t, err)
	for _, node := range status.Nodes {
		replicaStatus, err := decodeReplicaStatus(node)
		require.NoError(s.t, err)
		for group, groupStatus := range replicaStatus.Groups {
			description = append(description, fmt.Sprintf("%s, process %d: group %d has term %d", node.Name, node.Incarnation, group, groupStatus.Term))
		}
	}
	return description
}

// The faulty disks are in site 0, which has the last copy of a third of the blocks at the end.
func TestFaultyDisksFailNoRequestAndCauseNoElection(t *testing.T) {
	settings := diskBoundSettings
	settings.Storage.Blocks.DiskOutAfter = time.Second
	s := startScenario(t, localcluster.Options{DisksPerNode: 4, Settings: settings})
	s.waitForStatus(recoveryTimeout, checkEverySiteLeads)
	s.waitUntilRedundant()
	start, leadership := s.getTime(), s.describeLeadership()
	faults := make(map[blockstore.DiskState][]localcluster.Fault)
	for _, next := range []struct {
		action, target string
		expected       blockstore.DiskState
	}{
		{localcluster.ActionPause, "disk:s0n0/0", blockstore.DiskOut},
		{localcluster.ActionKill, "disk:s0n1/1", blockstore.DiskOut},
		{localcluster.ActionFullDisk, "disk:s0n1/2", blockstore.DiskFull},
		{localcluster.ActionStop, "disk:s0n2/2", blockstore.DiskOut},
		{localcluster.ActionWipe, "disk:s0n2/3", blockstore.DiskOut},
	} {
		faults[next.expected] = append(faults[next.expected], s.injectFault(next.action, next.target))
	}
	for state := range faults {
		for _, fault := range faults[state] {
			s.waitForDisk(fault, state)
		}
	}
	s.waitUntilRedundant()
	for _, fault := range slices.Concat(faults[blockstore.DiskOut], faults[blockstore.DiskFull]) {
		s.healFault(fault)
		s.waitForDisk(fault, blockstore.DiskOK)
	}
	s.waitUntilRedundant()
	s.waitForService()
	s.reportFailures(start, s.selectSessions(func(*session) bool { return true }))
	require.Equal(t, leadership, s.describeLeadership())
	site, node := s.injectFault(localcluster.ActionWipe, "site:1"), s.injectFault(localcluster.ActionWipe, "node:s2n0")
	s.waitForService(site, node)
	s.auditKeys(site, node)
}
