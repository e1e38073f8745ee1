package csi

import (
	"context"
	"os"
	"path/filepath"
	"strings"

	"tierstore.example/tierstore/internal/frontend/mount"
)

// The mounter's container cannot restart without ending its mounts, so they follow the
// driver's executable instead of the mounter's.

// startUpgrades hands the existing mounts over in the background, one at a time.
func (s *nodeService) startUpgrades(ctx context.Context) {
	publications := s.listPublications()
	go func() {
		for _, publication := range publications {
			s.upgradeMount(ctx, publication)
		}
	}()
}

// listPublications skips unreadable records, which monitorPublications reports.
func (s *nodeService) listPublications() (publications []Publication) {
	entries, _ := os.ReadDir(s.StateDirectory)
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), recordSuffix) {
			continue
		}
		publication, err := readPublication(filepath.Join(s.StateDirectory, entry.Name()))
		if err == nil {
			publications = append(publications, publication)
		}
	}
	return publications
}

// upgradeNewMount hands over a mount that a mounter of another version has started.
func (s *nodeService) upgradeNewMount(ctx context.Context, publication Publication) {
	status, err := mount.ReadStatistics(getStatePaths(s.StateDirectory, publication.TargetPath).mountPoint)
	if err == nil && status.Version != s.Version {
		s.upgradeMount(ctx, publication)
	}
}

func (s *nodeService) upgradeMount(ctx context.Context, publication Publication) {
	err := mount.HandOver(ctx, getStatePaths(s.StateDirectory, publication.TargetPath).mountPoint, "/proc/self/exe")
	if err != nil {
		s.Logger.Warn("a mount keeps its previous executable", "target", publication.TargetPath, "error", err)
	}
}
