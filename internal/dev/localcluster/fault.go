package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/diskfault"
)

// The fault actions.
const (
	// ActionKill sends SIGKILL.
	ActionKill = "kill"
	// ActionStop sends SIGTERM, which is a planned stop.
	ActionStop = "stop"
	// ActionWipe kills and empties the disk.
	ActionWipe = "wipe"
	// ActionPause sends SIGSTOP.
	ActionPause = "pause"
	// ActionPartition cuts a link, or every link between the target and other nodes.
	ActionPartition = "partition"
	// ActionPartitionOneWay cuts only what the target, or a link's first end, sends.
	ActionPartitionOneWay = "partition_one_way"
	// ActionSlowDisk adds SlowDiskDelay to each disk operation.
	ActionSlowDisk = "slow_disk"
	// ActionFullDisk makes disk writes fail with ENOSPC.
	ActionFullDisk = "full_disk"
	// ActionCopyDisk saves a crash-consistent copy of the disk, and leaves no fault in force.
	ActionCopyDisk = "copy_disk"
	// ActionRestoreDisk kills and replaces the disk with its last copy.
	ActionRestoreDisk = "restore_disk"
	// ActionCorrupt kills and overwrites some bytes of every file.
	ActionCorrupt = "corrupt"
)

// SlowDiskDelay is the latency of a slow disk.
const SlowDiskDelay = diskfault.SlowDelay

// Actions lists the fault actions.
var Actions = []string{
	ActionKill, ActionWipe, ActionPause, ActionPartition, ActionSlowDisk,
	ActionStop, ActionPartitionOneWay, ActionFullDisk, ActionCopyDisk, ActionRestoreDisk, ActionCorrupt,
}

// stoppingActions keep a node down until they are healed.
var stoppingActions = []string{ActionKill, ActionStop, ActionWipe, ActionRestoreDisk, ActionCorrupt}

// Fault is an injected fault.
type Fault struct {
	ID     int    `json:"id"`
	Action string `json:"action"`
	Target string `json:"target"`
	// Nodes names the nodes that Target resolved to; for a link, its first end.
	Nodes []string `json:"nodes"`
	// Peers names the nodes on the other side of a partition.
	Peers []string `json:"peers,omitempty"`
	// Disk is set instead of Nodes for a fault of one block directory.
	Disk *Disk `json:"disk,omitempty"`
}

func (s *state) hasFault(name string, actions ...string) bool {
	return slices.ContainsFunc(s.Faults, func(fault Fault) bool {
		return slices.Contains(actions, fault.Action) && slices.Contains(fault.Nodes, name)
	})
}

// InjectFault returns once action is in force on target, which is site:I,
// node:NAME, node:any, node:any@I, link:I-J (sites or node names), disk:NODE/I or all.
func (c *Cluster) InjectFault(ctx context.Context, action, target string) (fault Fault, err error) {
	if !slices.Contains(Actions, action) {
		return fault, fmt.Errorf("action is %q, expected one of %s: %w", action, strings.Join(Actions, ", "), object.ErrInvalid)
	}
	err = c.updateState(func(s *state) error {
		if strings.HasPrefix(target, "disk:") {
			fault, err = c.injectDiskFault(s, action, target)
			return err
		}
		nodes, peers, err := c.resolveTarget(s, target)
		if err != nil {
			return err
		}
		s.LastFaultID++
		fault = Fault{ID: s.LastFaultID, Action: action, Target: target, Nodes: getNames(nodes)}
		switch isPartition := action == ActionPartition || action == ActionPartitionOneWay; {
		case !isPartition && peers != nil:
			return fmt.Errorf("action %s cannot apply to %s; only a partition can: %w", action, target, object.ErrInvalid)
		case action == ActionCopyDisk:
			return c.copyDisks(ctx, s, fault.Nodes)
		case isPartition && peers == nil:
			peers = c.selectNodes(func(node cluster.Node) bool { return !slices.Contains(nodes, node) })
		}
		fault.Peers = getNames(peers)
		s.Faults = append(s.Faults, fault)
		return c.applyFault(ctx, s, fault)
	})
	return fault, err
}

func (c *Cluster) applyFault(ctx context.Context, s *state, fault Fault) error {
	switch {
	case fault.Action == ActionPause:
		return s.signalAndWait(ctx, fault.Nodes, syscall.SIGSTOP)
	case fault.Action == ActionStop:
		return s.signalAndWait(ctx, fault.Nodes, syscall.SIGTERM)
	case !slices.Contains(stoppingActions, fault.Action):
		c.writeFaultTable(fault, true, nil)
		return nil
	}
	if err := s.signalAndWait(ctx, fault.Nodes, syscall.SIGKILL); err != nil {
		return err
	}
	var problems []error
	for _, name := range fault.Nodes {
		switch fault.Action {
		case ActionWipe:
			problems = append(problems, os.RemoveAll(c.GetDataDirectory(name)))
		case ActionRestoreDisk:
			problems = append(problems, replaceDirectory(c.GetDataDirectory(name), c.getDiskCopyDirectory(name)))
		case ActionCorrupt:
			_, err := c.CorruptFiles(name, func(string) bool { return true })
			problems = append(problems, err)
		}
	}
	return errors.Join(problems...)
}

// tableEntry is one value of the fault table: a disk fault of from, or a link.
type tableEntry struct {
	action   string
	from, to cluster.NodeID
}

func (c *Cluster) listTableEntries(fault Fault) []tableEntry {
	var entries []tableEntry
	peers := c.getNodesByName(fault.Peers)
	for _, node := range c.getNodesByName(fault.Nodes) {
		if fault.Action == ActionSlowDisk || fault.Action == ActionFullDisk {
			entries = append(entries, tableEntry{action: fault.Action, from: node.ID})
		}
		for _, peer := range peers {
			entries = append(entries, tableEntry{ActionPartition, node.ID, peer.ID})
			if fault.Action == ActionPartition {
				entries = append(entries, tableEntry{ActionPartition, peer.ID, node.ID})
			}
		}
	}
	return entries
}

// writeFaultTable sets or clears the entries of fault, except those in retained.
func (c *Cluster) writeFaultTable(fault Fault, isInForce bool, retained map[tableEntry]bool) {
	for _, entry := range c.listTableEntries(fault) {
		switch {
		case retained[entry]:
		case entry.action == ActionPartition:
			c.faults.SetCut(entry.from, entry.to, isInForce)
		case entry.action == ActionFullDisk:
			c.faults.SetDiskFull(entry.from, isInForce)
		case isInForce:
			c.faults.SetDiskDelay(entry.from, SlowDiskDelay)
		default:
			c.faults.SetDiskDelay(entry.from, 0)
		}
	}
}

// removeFaults undoes the selected faults, except where another has the same
// effect. It starts no process.
func (c *Cluster) removeFaults(s *state, isSelected func(Fault) bool) {
	previous := s.Faults
	s.Faults = slices.DeleteFunc(slices.Clone(previous), isSelected)
	retained := make(map[tableEntry]bool)
	for _, fault := range s.Faults {
		for _, entry := range c.listTableEntries(fault) {
			retained[entry] = true
		}
	}
	for _, fault := range previous {
		c.writeFaultTable(fault, false, retained)
		if fault.Disk != nil {
			c.writeDiskTable(s, *fault.Disk)
		}
	}
	for name, p := range s.Processes {
		stat, _ := p.inspect()
		if stat.State == "T" && !s.hasFault(name, ActionPause) {
			p.sendSignal(syscall.SIGCONT)
		}
	}
}

// HealFault undoes one fault and restarts those of its nodes that are down. It
// does not wait for them to serve; WaitUntilServing does.
func (c *Cluster) HealFault(_ context.Context, fault Fault) error {
	return c.updateState(func(s *state) error {
		c.removeFaults(s, func(candidate Fault) bool { return candidate.ID == fault.ID })
		return c.startNodes(s, c.getNodesByName(fault.Nodes))
	})
}
