package service

import (
	"context"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/replica"
)

// GetReplacedEntriesPath returns the path of a file with entries that voters with old disks have replaced, or "". It does not block on the disk.
func (s *Service) GetReplacedEntriesPath() string { return *s.replacedEntriesPath.Load() }

func (s *Service) findReplacedEntries() string {
	names, _ := s.config.FS.List(s.config.Directory) // The replica reports a failing disk.
	index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, replica.ReplacedEntriesPrefix) })
	if index < 0 {
		return ""
	}
	return s.config.FS.PathJoin(s.config.Directory, names[index])
}

// watchReplacedEntries notices new files, and those that the operator has moved away, until ctx ends.
func (s *Service) watchReplacedEntries(ctx context.Context) {
	for clock.Sleep(ctx, timeouts.DiskProbe) == nil {
		s.replacedEntriesPath.Store(new(s.findReplacedEntries()))
	}
}
