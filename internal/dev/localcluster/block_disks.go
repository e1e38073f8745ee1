package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/faulttable"
)

const diskTableFileName = "disk-faults"

// diskActions holds the actions that apply to one block directory. None stops the node.
var diskActions = map[string]faulttable.DiskFaults{
	ActionKill: faulttable.DiskFailed, ActionWipe: faulttable.DiskFailed, ActionPause: faulttable.DiskHung, ActionStop: faulttable.DiskUnmounted,
	ActionSlowDisk: faulttable.DiskSlow, ActionFullDisk: faulttable.DiskFull, ActionCorrupt: 0,
}

// Disk names one block directory.
type Disk struct {
	Node  string `json:"node"`
	Index int    `json:"index"`
}

// OpenDiskTable maps the table of the faults of block directories of the cluster in directory.
func OpenDiskTable(directory string) (*faulttable.DiskTable, error) {
	return faulttable.OpenDiskTable(filepath.Join(directory, diskTableFileName))
}

// getRelativeDiskPath starts at the data directory, so that a fault of a node's disk covers its block directories.
func getRelativeDiskPath(index int) string { return filepath.Join("disks", strconv.Itoa(index)) }

// GetDiskDirectory returns the directory that stands for disk.
func (c *Cluster) GetDiskDirectory(disk Disk) string {
	return filepath.Join(c.GetDataDirectory(disk.Node), getRelativeDiskPath(disk.Index))
}

func (c *Cluster) listBlockDirectories() (directories []string) {
	for index := range c.Options.DisksPerNode {
		directories = append(directories, filepath.Join(dataDirectoryName, getRelativeDiskPath(index)))
	}
	return directories
}

// createDisks does for a node what an operator does before its start.
func (c *Cluster) createDisks(name string) (err error) {
	for index := range c.Options.DisksPerNode {
		err = errors.Join(err, os.MkdirAll(c.GetDiskDirectory(Disk{name, index}), 0o700))
	}
	return err
}

// resolveDisk takes NODE/I, where NODE is as in a node target.
func (c *Cluster) resolveDisk(s *state, text string) (Disk, error) {
	if c.Options.DisksPerNode == 0 {
		return Disk{}, fmt.Errorf("target is disk:%s, but the nodes have no block directories; start the cluster with --disks-per-node: %w", text, object.ErrInvalid)
	}
	node, indexText, _ := strings.Cut(text, "/")
	index, err := strconv.Atoi(indexText)
	if err != nil || index < 0 || index >= c.Options.DisksPerNode {
		return Disk{}, fmt.Errorf("target is disk:%s, expected disk:NODE/I with I from 0 to %d: %w", text, c.Options.DisksPerNode-1, object.ErrInvalid)
	}
	nodes, err := c.resolveNode(s, node)
	if err != nil {
		return Disk{}, err
	}
	return Disk{nodes[0].Name, index}, nil
}

func (c *Cluster) injectDiskFault(s *state, action, target string) (Fault, error) {
	if _, found := diskActions[action]; !found {
		return Fault{}, fmt.Errorf("action %s cannot apply to %s; expected kill, wipe, pause, stop, slow_disk, full_disk or corrupt: %w", action, target, object.ErrInvalid)
	}
	disk, err := c.resolveDisk(s, strings.TrimPrefix(target, "disk:"))
	if err != nil {
		return Fault{}, err
	}
	s.LastFaultID++
	fault := Fault{ID: s.LastFaultID, Action: action, Target: target, Disk: &disk}
	s.Faults = append(s.Faults, fault)
	c.writeDiskTable(s, disk)
	switch action {
	case ActionWipe:
		err = errors.Join(os.RemoveAll(c.GetDiskDirectory(disk)), c.createDisks(disk.Node))
	case ActionCorrupt:
		_, err = c.CorruptFiles(disk.Node, func(path string) bool { return strings.HasPrefix(path, getRelativeDiskPath(disk.Index)+"/") })
	}
	return fault, err
}

// writeDiskTable gives disk the faults that s has for it.
func (c *Cluster) writeDiskTable(s *state, disk Disk) {
	var faults faulttable.DiskFaults
	for _, fault := range s.Faults {
		if fault.Disk != nil && *fault.Disk == disk {
			faults |= diskActions[fault.Action]
		}
	}
	for _, node := range c.getNodesByName([]string{disk.Node}) {
		c.diskFaults.SetFaults(node.ID, disk.Index, faults)
	}
}
