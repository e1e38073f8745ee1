package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
)

// The identity of a data directory is the name of an empty file, which neither a
// torn write nor a damaged block can change.
const (
	identityPrefix        = "identity-"
	currentIdentityPrefix = identityPrefix + "v1-"
	// upgradeMarkerName makes the releases before protocol 4, which ignore the file of the cluster
	// version, refuse the directory as an unknown format. They would discard its log as damaged.
	upgradeMarkerName = identityPrefix + "upgraded-to-protocol-4"
)

// openDataDirectory locks the directory and refuses one that belongs to another
// node, another cluster or an unknown format.
func (n *Node) openDataDirectory() error {
	directory := n.config.DataDirectory
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	lock, err := n.fs.Lock(filepath.Join(directory, "LOCK"))
	if err != nil {
		return fmt.Errorf("lock data_directory %s, which another process may be using: %w", directory, err)
	}
	n.closers = append(n.closers, lock.Close)
	names, err := n.fs.List(directory)
	if err != nil {
		return err
	}
	expected := currentIdentityPrefix + n.getOwner()
	for _, name := range names {
		switch {
		case name == expected || name == upgradeMarkerName || !strings.HasPrefix(name, identityPrefix):
		case strings.HasPrefix(name, currentIdentityPrefix):
			return fmt.Errorf("data_directory %s belongs to another node or cluster: it has %s, expected %s: %w", directory, name, expected, object.ErrInvalid)
		default:
			return fmt.Errorf("data_directory %s has a format that this version does not know: it has %s, expected %s: %w", directory, name, expected, object.ErrInvalid)
		}
	}
	if err := n.loadClusterVersion(names); err != nil {
		return fmt.Errorf("data_directory %s: %w", directory, err)
	}
	if err := n.checkDisksPermitted(n.recordedVersion); err != nil {
		return err
	}
	for _, name := range []string{expected, upgradeMarkerName} {
		if err := os.WriteFile(filepath.Join(directory, name), nil, 0o600); err != nil {
			return err
		}
	}
	if n.self.Metadata {
		n.reserve = diskio.OpenReserve(n.fs, filepath.Join(directory, "reserve"))
		n.fs = n.reserve
	}
	// The services sync their own directories, but not the path that leads to them.
	return errors.Join(diskio.SyncDirectory(n.fs, directory), diskio.SyncDirectory(n.fs, filepath.Dir(directory)))
}
