package csi

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/restartrecords"
	"tierstore.example/tierstore/internal/frontend/mount/supervisor"
)

const monitorInterval = time.Second

// nodeService keeps all of its state in the mount table and StateDirectory, so
// a new process continues where the last one stopped.
type nodeService struct {
	csi.UnimplementedNodeServer
	Config
	// lockedTargets has the target paths that an operation is changing.
	lockedTargets sync.Map
	// probedRecords has the record paths whose probe has not returned.
	probedRecords sync.Map
	// restoredTargets has the target paths whose mounts are known to have their flags.
	// It starts empty, because an earlier process may have stopped during a repair.
	restoredTargets sync.Map
}

func newNodeService(config Config) (*nodeService, error) {
	return &nodeService{Config: config}, os.MkdirAll(config.StateDirectory, 0o700)
}

func (s *nodeService) NodeGetInfo(context.Context, *csi.NodeGetInfoRequest) (*csi.NodeGetInfoResponse, error) {
	return &csi.NodeGetInfoResponse{NodeId: s.NodeID}, nil
}

func (s *nodeService) NodeGetCapabilities(context.Context, *csi.NodeGetCapabilitiesRequest) (*csi.NodeGetCapabilitiesResponse, error) {
	return &csi.NodeGetCapabilitiesResponse{}, nil
}

// runExclusively runs operation unless another one is changing targetPath.
func (s *nodeService) runExclusively(targetPath string, operation func() error) error {
	_, isLocked := s.lockedTargets.LoadOrStore(targetPath, true)
	if isLocked {
		return status.Errorf(codes.Aborted, "another operation on %s is in progress", targetPath)
	}
	defer s.lockedTargets.Delete(targetPath)
	return operation()
}

func validateTarget(volumeID, targetPath string) error {
	switch {
	case volumeID == "":
		return newMissingFieldError("volume_id")
	case !filepath.IsAbs(targetPath):
		return status.Errorf(codes.InvalidArgument, "target_path is %q, expected an absolute path", targetPath)
	}
	return nil
}

func (s *nodeService) NodePublishVolume(ctx context.Context, request *csi.NodePublishVolumeRequest) (*csi.NodePublishVolumeResponse, error) {
	if err := validateTarget(request.GetVolumeId(), request.GetTargetPath()); err != nil {
		return nil, err
	}
	if request.GetVolumeCapability().GetBlock() != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "volume %q is a file system, and cannot be published as a block device", request.GetVolumeId())
	}
	if err := validateCapabilities(request.GetVolumeCapability()); err != nil {
		return nil, err
	}
	isWriteBehind, err := hasWriteBehind(request.GetVolumeContext())
	if err != nil {
		return nil, err
	}
	publication := Publication{
		FormatVersion: publicationFormatVersion, VolumeID: request.GetVolumeId(), TargetPath: filepath.Clean(request.GetTargetPath()),
		IsReadOnly: request.GetReadonly() || isReadOnlyCapability(request.GetVolumeCapability()), HasWriteBehind: isWriteBehind,
	}
	return &csi.NodePublishVolumeResponse{}, s.runExclusively(publication.TargetPath, func() error { return s.publish(ctx, publication) })
}

func (s *nodeService) publish(ctx context.Context, publication Publication) error {
	paths := getStatePaths(s.StateDirectory, publication.TargetPath)
	isMounted, err := fusedevice.IsMountPoint(publication.TargetPath)
	if err != nil {
		return err
	}
	if isMounted {
		existing, err := readPublication(paths.record)
		if err != nil || existing != publication {
			return status.Errorf(codes.AlreadyExists, "%s has a mount other than volume %q with read_only=%t",
				publication.TargetPath, publication.VolumeID, publication.IsReadOnly)
		}
		return s.repair(ctx, publication)
	}
	err = checkVolumeExists(ctx, s.Store, publication.VolumeID)
	if err == nil {
		err = writePublication(paths.record, publication)
	}
	if err == nil {
		err = s.mountOnTarget(ctx, publication, false)
	}
	if err != nil {
		// A container must never find an empty local directory instead of its volume.
		return errors.Join(err, s.unpublish(publication.TargetPath))
	}
	s.restoredTargets.Store(publication.TargetPath, true)
	return nil
}

// mountOnTarget starts a mount process and binds its mount on top of the target.
func (s *nodeService) mountOnTarget(ctx context.Context, publication Publication, isReplacement bool) error {
	if err := s.Mounter.StartMount(ctx, publication); err != nil {
		return err
	}
	// A mount that has started after the deletion of its volume would create it again.
	if err := checkVolumeExists(ctx, s.Store, publication.VolumeID); err != nil {
		return err
	}
	s.upgradeNewMount(ctx, publication)
	if err := os.Mkdir(publication.TargetPath, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	mountPoint := getStatePaths(s.StateDirectory, publication.TargetPath).mountPoint
	if isMounted, err := fusedevice.IsMountPoint(mountPoint); err != nil || !isMounted {
		return errors.Join(err, fmt.Errorf("the mount at %s is not visible to the driver; the state directory needs shared mount propagation", mountPoint))
	}
	if isReplacement {
		err := remountBind(mountPoint, unix.MS_RDONLY)
		if err != nil {
			return fmt.Errorf("remount %s read-only: %w", mountPoint, err)
		}
	}
	if err := unix.Mount(mountPoint, publication.TargetPath, "", unix.MS_BIND, ""); err != nil {
		return fmt.Errorf("bind %s onto %s: %w", mountPoint, publication.TargetPath, err)
	}
	return nil
}

func (s *nodeService) isDisconnected(targetPath string) bool {
	return supervisor.IsDisconnected(targetPath, getStatePaths(s.StateDirectory, targetPath).socket)
}

// repair replaces a disconnected mount. The new one covers the old one instead
// of detaching it, because only that propagates into running containers.
func (s *nodeService) repair(ctx context.Context, publication Publication) error {
	if !s.isDisconnected(publication.TargetPath) {
		return nil
	}
	if err := checkVolumeExists(ctx, s.Store, publication.VolumeID); err != nil {
		return err
	}
	s.Logger.Warn("remounting a disconnected volume", "volume_id", publication.VolumeID, "target_path", publication.TargetPath)
	s.restoredTargets.Delete(publication.TargetPath)
	err := s.mountOnTarget(ctx, publication, true)
	if err != nil {
		return err
	}
	return s.restoreFlags(publication.TargetPath)
}

// restoreFlags completes a repair. It is idempotent.
func (s *nodeService) restoreFlags(targetPath string) error {
	err := restoreMountFlags(getStatePaths(s.StateDirectory, targetPath).mountPoint)
	if err != nil {
		s.restoredTargets.Delete(targetPath)
		return err
	}
	s.restoredTargets.Store(targetPath, true)
	return nil
}

func (s *nodeService) NodeUnpublishVolume(_ context.Context, request *csi.NodeUnpublishVolumeRequest) (*csi.NodeUnpublishVolumeResponse, error) {
	if err := validateTarget(request.GetVolumeId(), request.GetTargetPath()); err != nil {
		return nil, err
	}
	targetPath := filepath.Clean(request.GetTargetPath())
	return &csi.NodeUnpublishVolumeResponse{}, s.runExclusively(targetPath, func() error {
		existing, err := readPublication(getStatePaths(s.StateDirectory, targetPath).record)
		if err == nil && existing.VolumeID != request.GetVolumeId() {
			return nil // The volume is not published at targetPath, which is the requested state.
		}
		return s.unpublish(targetPath)
	})
}

// unpublish detaches both mounts, which ends the mount process.
func (s *nodeService) unpublish(targetPath string) error {
	paths := getStatePaths(s.StateDirectory, targetPath)
	if publication, err := readPublication(paths.record); err == nil && publication.HasWriteBehind {
		// The pod's successor on another node must find the changes.
		isMounted, _ := fusedevice.IsMountPoint(paths.mountPoint)
		if isMounted && !supervisor.IsDisconnected(paths.mountPoint, paths.socket) {
			if err := mount.FlushChanges(paths.mountPoint); err != nil {
				return fmt.Errorf("commit the pending changes of volume %q: %s: %w", publication.VolumeID, err.Error(), clientcore.ErrUnavailable)
			}
		}
	}
	s.restoredTargets.Delete(targetPath)
	if err := errors.Join(removeMountPoint(targetPath), removeMountPoint(paths.mountPoint)); err != nil {
		return err
	}
	return errors.Join(removeIfExists(paths.log), removeIfExists(paths.socket), restartrecords.RemoveAll(paths.socket), removeIfExists(paths.record))
}

// monitorPublications repairs disconnected mounts until ctx ends. A probe that
// blocks delays only its own publication.
func (s *nodeService) monitorPublications(ctx context.Context) {
	for {
		entries, err := os.ReadDir(s.StateDirectory)
		if err != nil {
			s.Logger.Warn("cannot list publications", "error", err)
		}
		for _, entry := range entries {
			recordPath := filepath.Join(s.StateDirectory, entry.Name())
			if !strings.HasSuffix(recordPath, recordSuffix) {
				continue
			}
			_, isProbed := s.probedRecords.LoadOrStore(recordPath, true)
			if !isProbed {
				go func() {
					defer s.probedRecords.Delete(recordPath)
					if err := s.probePublication(ctx, recordPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
						s.Logger.Warn("cannot repair a publication", "record", recordPath, "error", err)
					}
				}()
			}
		}
		if clock.Sleep(ctx, monitorInterval) != nil {
			return
		}
	}
}

func (s *nodeService) probePublication(ctx context.Context, recordPath string) error {
	publication, err := readPublication(recordPath)
	if err != nil {
		return err
	}
	if !s.isDisconnected(publication.TargetPath) {
		if _, isRestored := s.restoredTargets.Load(publication.TargetPath); isRestored {
			return nil
		}
		return s.restoreFlags(publication.TargetPath)
	}
	return s.runExclusively(publication.TargetPath, func() error {
		// The target may have been unpublished, or published anew, during the probe.
		publication, err = readPublication(recordPath)
		if err != nil {
			return err
		}
		return s.repair(ctx, publication)
	})
}
