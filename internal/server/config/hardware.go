package config

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// Hardware describes a node's disks and its location. Zero values select defaults.
type Hardware struct {
	// BlockDirectories has an existing directory on each disk for blocks. Without any, blocks are in the data directory.
	BlockDirectories []string `yaml:"block_directories,omitempty"`
	// CacheDirectory is an existing directory for the disk cache, which is otherwise in the data directory.
	CacheDirectory string `yaml:"cache_directory,omitempty"`
	// Rack names the nodes of a site that may fail together.
	Rack string `yaml:"rack,omitempty"`
	// Weight is the node's share of its site's blocks. It is a pointer because zero is an error.
	Weight *int `yaml:"weight,omitempty"`
}

var rackPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{0,63}$`)

// GetWeight returns Weight or its default.
func (h *Hardware) GetWeight() cluster.Weight {
	if h.Weight == nil {
		return cluster.DefaultWeight
	}
	return cluster.Weight(*h.Weight)
}

// ValidateHardware rejects values that are out of range, and block directories that overlap.
func (h *Hardware) ValidateHardware() error {
	var problems []error
	if !rackPattern.MatchString(h.Rack) {
		problems = append(problems, fmt.Errorf("rack is %q, expected at most 63 letters, digits, '.', '_' or '-': %w", h.Rack, object.ErrInvalid))
	}
	if h.Weight != nil && (*h.Weight < 1 || *h.Weight > int(cluster.MaxWeight)) {
		problems = append(problems, fmt.Errorf("weight is %d, expected 1 to %d: %w", *h.Weight, cluster.MaxWeight, object.ErrInvalid))
	}
	if count := len(h.BlockDirectories); count > blockstore.MaxDiskCount {
		return fmt.Errorf("block_directories has %d entries, expected at most %d: %w", count, blockstore.MaxDiskCount, object.ErrInvalid)
	}
	for index, directory := range h.BlockDirectories {
		if directory == "" {
			problems = append(problems, fmt.Errorf("block_directories[%d] is empty: %w", index, object.ErrInvalid))
		}
		for _, other := range h.BlockDirectories[:index] {
			if isSameOrInBlocks(directory, other) || isSameOrInBlocks(other, directory) {
				problems = append(problems, fmt.Errorf("block_directories has %q and %q, which overlap: %w", other, directory, object.ErrInvalid))
			}
		}
	}
	return errors.Join(problems...)
}

func isSameOrInBlocks(path, directory string) bool {
	path = filepath.Clean(path)
	return path == filepath.Clean(directory) || diskio.IsBelow(path, filepath.Join(directory, blockstore.DirectoryName))
}

// resolveHardware makes the paths start at the directory of the file at path, and validates them.
func (n *Node) resolveHardware(path string) error {
	for index, directory := range n.BlockDirectories {
		if directory != "" {
			n.BlockDirectories[index] = filepath.Clean(yamlfile.ResolvePath(path, directory))
		}
	}
	if n.CacheDirectory != "" {
		n.CacheDirectory = filepath.Clean(yamlfile.ResolvePath(path, n.CacheDirectory))
	}
	n.DataDirectory = filepath.Clean(n.DataDirectory)
	return n.ValidateHardware()
}
