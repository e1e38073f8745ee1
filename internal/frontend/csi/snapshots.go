package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/snapshotrestore"
)

const (
	// snapshotPrefix starts the names of the snapshots that CreateSnapshot takes, which are also their IDs. DeleteSnapshot touches no other.
	snapshotPrefix = "csi."
	// fillingAttribute marks the directory of a volume that does not have all the content of its source yet.
	fillingAttribute = "tierstore.filling"
)

var errNoAdministrator = status.Error(codes.Unimplemented, "snapshots need the driver's flag --snapshot-config")

// CreateSnapshot is one commit, so the snapshot is ready at once.
func (s *controllerService) CreateSnapshot(ctx context.Context, request *csi.CreateSnapshotRequest) (*csi.CreateSnapshotResponse, error) {
	volumeID := request.GetSourceVolumeId()
	switch {
	case s.administrator == nil:
		return nil, errNoAdministrator
	case request.GetName() == "":
		return nil, newMissingFieldError("name")
	case volumeID == "":
		return nil, newMissingFieldError("source_volume_id")
	}
	if err := validateParameters(request.GetParameters()); err != nil {
		return nil, err
	}
	name := snapshotPrefix + getPlainName(request.GetName())
	snapshot, err := s.administrator.OpenSnapshot(ctx, name)
	if errors.Is(err, clientcore.ErrNotFound) {
		// The volume is looked up with the driver's own credential, which limits what it can snapshot.
		if err = checkVolumeExists(ctx, s.store, volumeID); err == nil {
			_, err = s.administrator.CreateSnapshot(ctx, name, volumeID+"/")
		}
		if err == nil {
			snapshot, err = s.administrator.OpenSnapshot(ctx, name)
		}
	}
	if err != nil {
		return nil, err
	}
	info := snapshot.GetInfo()
	if info.Prefix != volumeID+"/" {
		return nil, status.Errorf(codes.AlreadyExists, "snapshot %q exists for the directory %q", name, info.Prefix)
	}
	return &csi.CreateSnapshotResponse{Snapshot: &csi.Snapshot{
		SnapshotId: name, SourceVolumeId: volumeID, CreationTime: timestamppb.New(time.Unix(0, info.CreateTime)), ReadyToUse: true,
	}}, nil
}

func (s *controllerService) DeleteSnapshot(ctx context.Context, request *csi.DeleteSnapshotRequest) (*csi.DeleteSnapshotResponse, error) {
	name := request.GetSnapshotId()
	switch {
	case s.administrator == nil:
		return nil, errNoAdministrator
	case name == "":
		return nil, newMissingFieldError("snapshot_id")
	}
	// The driver's own credential sees only the snapshots of its volumes.
	_, err := s.openSnapshot(ctx, name)
	if err == nil && strings.HasPrefix(name, snapshotPrefix) {
		err = s.administrator.DeleteSnapshot(ctx, name)
	}
	if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
		return nil, err
	}
	return &csi.DeleteSnapshotResponse{}, nil
}

// openSnapshot returns the snapshot with id, or ErrNotFound unless it is that of a directory.
func (s *controllerService) openSnapshot(ctx context.Context, id string) (*clientcore.Snapshot, error) {
	if object.ValidatePolicyName(object.PolicySnapshot, id) == nil {
		if snapshot, err := s.store.OpenSnapshot(ctx, id); err != nil || snapshot.GetInfo().Prefix != "" {
			return snapshot, err
		}
	}
	return nil, fmt.Errorf("snapshot %q of a volume: %w", id, clientcore.ErrNotFound)
}

// formatSource returns what a volumeRecord keeps of source, which may be nil.
func formatSource(source *csi.VolumeContentSource) string {
	switch {
	case source == nil:
		return ""
	case source.GetSnapshot() != nil:
		return "snapshot " + source.GetSnapshot().GetSnapshotId()
	}
	return "volume " + source.GetVolume().GetVolumeId()
}

// checkSource returns an error unless source, which may be nil, can fill a volume.
func (s *controllerService) checkSource(ctx context.Context, source *csi.VolumeContentSource) (err error) {
	if source.GetSnapshot() != nil {
		_, err = s.openSnapshot(ctx, source.GetSnapshot().GetSnapshotId())
	} else if source != nil {
		err = cmp.Or(s.store.CheckFinalized(ctx), checkVolumeExists(ctx, s.store, source.GetVolume().GetVolumeId()))
	}
	return err
}

// awaitContent returns once the volume has the content of source. The copy outlasts ctx, because
// it may take longer than the caller's timeout, and the repeated call then waits for the same one.
func (s *controllerService) awaitContent(ctx context.Context, volumeID string, source *csi.VolumeContentSource) error {
	select {
	case result := <-s.fills.DoChan(volumeID, func() (any, error) { return nil, s.fillVolume(context.WithoutCancel(ctx), volumeID+"/", source) }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *controllerService) fillVolume(ctx context.Context, directory string, source *csi.VolumeContentSource) error {
	marker, err := s.store.Stat(ctx, directory)
	if _, isFilling := marker.GetExtended(fillingAttribute); err != nil || !isFilling {
		return err
	}
	// The new version fences the commits of an earlier attempt, also by another controller.
	claim, err := s.store.Commit(ctx, clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfVersion(directory, marker.Version)},
		Mutations:  []clientcore.Mutation{clientcore.SetAttributes(directory, clientcore.Attributes{}, 0)},
	})
	if err != nil {
		return err
	}
	fill := func(snapshot *clientcore.Snapshot, sourceDirectory string) error {
		return s.copyDirectory(ctx, snapshot, sourceDirectory, directory, clientcore.IfVersion(directory, claim.Version))
	}
	if source.GetSnapshot() == nil {
		sourceDirectory := source.GetVolume().GetVolumeId() + "/"
		return s.store.PinSnapshot(ctx, sourceDirectory, func(snapshot *clientcore.Snapshot) error { return fill(snapshot, sourceDirectory) })
	}
	snapshot, err := s.openSnapshot(ctx, source.GetSnapshot().GetSnapshotId())
	if err != nil {
		return err
	}
	return fill(snapshot, snapshot.GetInfo().Prefix)
}

// copyDirectory ends with the attributes of the directory itself, which only root can enter until then.
func (s *controllerService) copyDirectory(ctx context.Context, snapshot *clientcore.Snapshot, source, destination string, guard clientcore.Condition) error {
	marker, err := snapshot.Stat(ctx, source)
	if err == nil {
		err = snapshot.InheritAccess(ctx, source, &marker.Attributes)
	}
	if err == nil {
		err = snapshotrestore.Clone(ctx, snapshot, source, destination, guard)
	}
	if err != nil {
		return err
	}
	marker.Mode = cmp.Or(marker.Mode, volumeMode)
	marker.Extended = append(slices.Clip(marker.Extended), clientcore.ExtendedAttribute{Name: fillingAttribute, Remove: true})
	_, err = s.store.Commit(ctx, clientcore.Transaction{
		Conditions: []clientcore.Condition{guard}, Mutations: []clientcore.Mutation{clientcore.SetAttributes(destination, marker.Attributes, clientcore.SetAll)},
	})
	return err
}
