package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// recordPrefix + ID marks a volume that CreateVolume made. DeleteVolume
	// never touches a directory without it.
	recordPrefix        = clientcore.ReservedPrefix + "csi/"
	recordFormatVersion = 1
	deleteBatchSize     = 2000
	// volumeMode lets containers run as any user.
	volumeMode = syscall.S_IFDIR | 0o777
)

// volumeRecord is what CreateVolume needs to be idempotent.
type volumeRecord struct {
	capacityBytes int64
	// source is the result of formatSource. Only a finalized cluster has a volume with one.
	source string
	// version is that of the commit that created the record and the directory. It is not encoded.
	version clientcore.Version
}

// isRecordOf reports whether directory was created with the record, and not later under its name.
func (v *volumeRecord) isRecordOf(directory *clientcore.Object) bool {
	return v.version != 0 && directory.FileID == object.DeriveFileID(directory.Key, v.version)
}

func (v *volumeRecord) Code(c *codec.Coder) {
	codec.FormatVersion(c, "volume record", recordFormatVersion)
	codec.Int(c, &v.capacityBytes)
	if c.IsDecoding() && !c.IsAtEnd() || !c.IsDecoding() && v.source != "" {
		codec.String(c, &v.source)
	}
}

type controllerService struct {
	csi.UnimplementedControllerServer
	store           *clientcore.Client
	volumeDirectory string
	// administrator takes and deletes snapshots. It may be nil.
	administrator *clientcore.Client
	// fills has the running copy of each volume with a source.
	fills singleflight.Group
}

func (s *controllerService) ControllerGetCapabilities(context.Context, *csi.ControllerGetCapabilitiesRequest) (*csi.ControllerGetCapabilitiesResponse, error) {
	types := []csi.ControllerServiceCapability_RPC_Type{csi.ControllerServiceCapability_RPC_CREATE_DELETE_VOLUME, csi.ControllerServiceCapability_RPC_CLONE_VOLUME}
	if s.administrator != nil {
		types = append(types, csi.ControllerServiceCapability_RPC_CREATE_DELETE_SNAPSHOT)
	}
	response := new(csi.ControllerGetCapabilitiesResponse)
	for _, capability := range types {
		response.Capabilities = append(response.Capabilities, &csi.ControllerServiceCapability{
			Type: &csi.ControllerServiceCapability_Rpc{Rpc: &csi.ControllerServiceCapability_RPC{Type: capability}},
		})
	}
	return response, nil
}

func validateCreateRequest(request *csi.CreateVolumeRequest) error {
	required, limit := request.GetCapacityRange().GetRequiredBytes(), request.GetCapacityRange().GetLimitBytes()
	switch {
	case request.GetName() == "":
		return newMissingFieldError("name")
	case len(request.GetVolumeCapabilities()) == 0:
		return newMissingFieldError("volume_capabilities")
	case len(request.GetMutableParameters()) > 0:
		return status.Error(codes.InvalidArgument, "mutable_parameters are not supported")
	case required < 0 || limit < 0 || limit > 0 && required > limit:
		return status.Errorf(codes.InvalidArgument, "required_bytes=%d and limit_bytes=%d are not a range", required, limit)
	}
	_, err := hasWriteBehind(request.GetParameters())
	return cmp.Or(err, validateParameters(request.GetParameters(), acknowledgeParameter), validateCapabilities(request.GetVolumeCapabilities()...))
}

func validateParameters(parameters map[string]string, knownNames ...string) error {
	for name := range parameters {
		if !slices.Contains(knownNames, name) && !strings.HasPrefix(name, "csi.storage.k8s.io/") {
			return status.Errorf(codes.InvalidArgument, "parameter %q is unknown", name)
		}
	}
	return nil
}

func (s *controllerService) CreateVolume(ctx context.Context, request *csi.CreateVolumeRequest) (*csi.CreateVolumeResponse, error) {
	if err := validateCreateRequest(request); err != nil {
		return nil, err
	}
	volumeID := getVolumeID(s.volumeDirectory, request.GetName())
	required, limit := request.GetCapacityRange().GetRequiredBytes(), request.GetCapacityRange().GetLimitBytes()
	source := request.GetVolumeContentSource()
	record, err := s.ensureVolume(ctx, volumeID, required, source)
	if err != nil {
		return nil, fmt.Errorf("create volume %q: %w", volumeID, err)
	}
	if record.capacityBytes < required || limit > 0 && record.capacityBytes > limit {
		return nil, status.Errorf(codes.AlreadyExists, "volume %q exists with a capacity of %d bytes", volumeID, record.capacityBytes)
	}
	if record.source != formatSource(source) {
		return nil, status.Errorf(codes.AlreadyExists, "volume %q exists with the source %q", volumeID, record.source)
	}
	if source != nil {
		if err := s.awaitContent(ctx, volumeID, source); err != nil {
			return nil, fmt.Errorf("fill volume %q from %s: %w", volumeID, record.source, err)
		}
	}
	created := &csi.Volume{VolumeId: volumeID, CapacityBytes: record.capacityBytes, ContentSource: source}
	if value, isSet := request.GetParameters()[acknowledgeParameter]; isSet {
		created.VolumeContext = map[string]string{acknowledgeParameter: value}
	}
	return &csi.CreateVolumeResponse{Volume: created}, nil
}

// ensureVolume returns the record of the volume, which it creates if its directory is missing.
func (s *controllerService) ensureVolume(ctx context.Context, volumeID string, capacityBytes int64, source *csi.VolumeContentSource) (record volumeRecord, err error) {
	_, err = s.store.Update(ctx, func(tx *clientcore.Tx) error {
		objects, err := tx.ReadMany(ctx, clientcore.ReadRequest{Key: recordPrefix + volumeID, Length: clientcore.ToEnd}, clientcore.ReadRequest{Key: volumeID + "/"})
		if err != nil {
			return err
		}
		stored, directory := &objects[0], &objects[1]
		record = volumeRecord{capacityBytes: capacityBytes, version: stored.Version}
		switch {
		case record.isRecordOf(directory):
			return codec.Decode(stored.Data, &record)
		case directory.Exists():
			return status.Errorf(codes.AlreadyExists, "directory %q exists and is not a dynamic volume", volumeID)
		}
		if err := s.checkSource(ctx, source); err != nil {
			return err
		}
		attributes := clientcore.Attributes{Mode: volumeMode}
		if source != nil {
			attributes = clientcore.Attributes{Mode: syscall.S_IFDIR | 0o700, Extended: []clientcore.ExtendedAttribute{{Name: fillingAttribute}}}
		}
		record.source = formatSource(source)
		tx.Put(stored.Key, codec.Append(nil, &record))
		tx.Apply(clientcore.Put(directory.Key, clientcore.Value{}).WithAttributes(attributes, clientcore.SetMode))
		return nil
	})
	return record, err
}

func (s *controllerService) readRecord(ctx context.Context, volumeID string) (record volumeRecord, err error) {
	if !isValidVolumeID(volumeID) {
		return record, clientcore.ErrNotFound
	}
	stored, err := s.store.Get(ctx, recordPrefix+volumeID)
	if err != nil {
		return record, err
	}
	record.version = stored.Version
	err = codec.Decode(stored.Data, &record)
	return record, err
}

// DeleteVolume removes the record last, so a repeated call continues an interrupted one.
func (s *controllerService) DeleteVolume(ctx context.Context, request *csi.DeleteVolumeRequest) (*csi.DeleteVolumeResponse, error) {
	volumeID := request.GetVolumeId()
	if volumeID == "" {
		return nil, newMissingFieldError("volume_id")
	}
	record, err := s.readRecord(ctx, volumeID)
	if err == nil {
		err = s.deleteContent(ctx, volumeID, record)
	}
	if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
		return nil, fmt.Errorf("delete volume %q: %w", volumeID, err)
	}
	return &csi.DeleteVolumeResponse{}, nil
}

// deleteContent deletes record, and the directory if that belongs to it. Each commit
// fails if either has been replaced.
func (s *controllerService) deleteContent(ctx context.Context, volumeID string, record volumeRecord) error {
	objects, err := s.store.ReadMany(ctx, clientcore.ReadRequest{Key: volumeID + "/"})
	if err != nil {
		return err
	}
	directory, recordKey := &objects[0], recordPrefix+volumeID
	isSameRecord, isSameDirectory := clientcore.IfVersion(recordKey, record.version), clientcore.IfFileID(directory.Key, directory.FileID)
	if !directory.Exists() {
		isSameDirectory = clientcore.IfAbsent(directory.Key)
	} else if !record.isRecordOf(directory) {
		_, err := s.store.Commit(ctx, clientcore.Transaction{
			Conditions: []clientcore.Condition{isSameRecord}, Mutations: []clientcore.Mutation{clientcore.Delete(recordKey)},
		})
		return err
	}
	listRequest := clientcore.ListRequest{Prefix: directory.Key, Limit: deleteBatchSize}
	for {
		page, err := s.store.List(ctx, listRequest)
		if err != nil {
			return err
		}
		transaction := clientcore.Transaction{Conditions: []clientcore.Condition{isSameRecord, isSameDirectory}}
		for _, entry := range page.Entries {
			// A directory that continues on the next page keeps its marker until a later pass.
			isContinued := page.HasMore && object.IsDirectory(entry.Key) && strings.HasPrefix(page.Entries[len(page.Entries)-1].Key, entry.Key)
			if entry.Key != directory.Key && !isContinued {
				transaction.Mutations = append(transaction.Mutations, clientcore.Delete(entry.Key))
			}
		}
		// Only a page that covers the whole prefix proves that nothing remains.
		isLast := listRequest.After == "" && !page.HasMore
		if isLast {
			transaction.Conditions = append(transaction.Conditions, clientcore.IfPrefixUnchanged(listRequest.Prefix, page.Timestamp))
			transaction.Mutations = append(transaction.Mutations, clientcore.Delete(directory.Key), clientcore.Delete(recordKey))
		}
		if len(transaction.Mutations) > 0 {
			if _, err := s.store.Commit(ctx, transaction); err != nil || isLast {
				return err
			}
		}
		listRequest.After = ""
		if page.HasMore && len(page.Entries) > 0 {
			listRequest.After = page.Entries[len(page.Entries)-1].Key
		}
	}
}

func (s *controllerService) ValidateVolumeCapabilities(ctx context.Context, request *csi.ValidateVolumeCapabilitiesRequest) (*csi.ValidateVolumeCapabilitiesResponse, error) {
	switch {
	case request.GetVolumeId() == "":
		return nil, newMissingFieldError("volume_id")
	case len(request.GetVolumeCapabilities()) == 0:
		return nil, newMissingFieldError("volume_capabilities")
	}
	if err := checkVolumeExists(ctx, s.store, request.GetVolumeId()); err != nil {
		return nil, err
	}
	response := &csi.ValidateVolumeCapabilitiesResponse{}
	if err := validateCapabilities(request.GetVolumeCapabilities()...); err != nil {
		response.Message = err.Error()
	} else {
		response.Confirmed = &csi.ValidateVolumeCapabilitiesResponse_Confirmed{VolumeCapabilities: request.GetVolumeCapabilities()}
	}
	return response, nil
}
