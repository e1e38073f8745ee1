package topology

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/server/config"
)

// mergeHardware returns the values of entry, or else those of the topology. An empty list overrides too.
func (t *Topology) mergeHardware(entry *Node) config.Hardware {
	directories := entry.BlockDirectories
	if directories == nil {
		directories = t.BlockDirectories
	}
	return config.Hardware{
		BlockDirectories: slices.Clone(directories), CacheDirectory: cmp.Or(entry.CacheDirectory, t.CacheDirectory),
		Rack: cmp.Or(entry.Rack, t.Rack), Weight: cmp.Or(entry.Weight, t.Weight),
	}
}

// assignDefaultRoles makes three of the candidates, which are indexes in nodes, metadata nodes unless they set their role.
// It takes them in order, but each rack once before any twice.
func assignDefaultRoles(nodes []resolvedNode, candidates []int) {
	counts, precedingCounts := make(map[string]int), make(map[int]int)
	for _, index := range candidates {
		if rack := nodes[index].hardware.Rack; rack != "" {
			precedingCounts[index] = counts[rack]
			counts[rack]++
		}
	}
	slices.SortStableFunc(candidates, func(a, b int) int { return precedingCounts[a] - precedingCounts[b] })
	for _, index := range candidates[:min(len(candidates), VotersPerSite)] {
		nodes[index].Metadata = nodes[index].Metadata || nodes[index].hasDefaultRole
	}
}

// listOtherDirectories returns, once each, the block and cache directories that are not the data directory.
func (n *resolvedNode) listOtherDirectories() (directories []string) {
	for _, directory := range append([]string{n.hardware.CacheDirectory}, n.hardware.BlockDirectories...) {
		if cleaned := path.Clean(directory); directory != "" && cleaned != n.dataDirectory && !slices.Contains(directories, cleaned) {
			directories = append(directories, cleaned)
		}
	}
	return directories
}

func (n *resolvedNode) validateDirectories() error {
	problems := []error{validateDirectory("data_directory", n.dataDirectory), validateDirectory("cache_directory", n.hardware.CacheDirectory)}
	for index, directory := range n.hardware.BlockDirectories {
		problems = append(problems, validateDirectory(fmt.Sprintf("block_directories[%d]", index), directory))
	}
	return errors.Join(problems...)
}

// pathListPattern matches a separator that suggests several paths in one value.
var pathListPattern = regexp.MustCompile(`,|[;:\s]/`)

func validateDirectory(key, directory string) error {
	switch {
	case strings.HasPrefix(directory, "~") || strings.Contains(directory, "$"):
		return fmt.Errorf("%s is %q, but ~ and $VARIABLE are not expanded; write the absolute path", key, directory)
	case strings.Contains(directory, "*"):
		return fmt.Errorf("%s is %q, but patterns are not expanded; write each path", key, directory)
	case pathListPattern.MatchString(directory):
		return fmt.Errorf("%s is %q, but a node has one directory for each value; list its disks as block_directories: [A, B]", key, directory)
	}
	return nil
}
