// Package csi is a Container Storage Interface driver. A volume is a directory
// of the store, and its ID is that directory's key without the final slash.
package csi

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path"
	"strings"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tierstore.example/tierstore/internal/clientcore"
)

// DriverName identifies the driver to the container orchestrator.
const DriverName = "csi.tierstore.example"

const shutdownTimeout = 5 * time.Second

// Config configures a driver.
type Config struct {
	// Endpoint is the path of the Unix socket, with or without "unix://".
	Endpoint string
	Version  string
	Store    *clientcore.Client
	// Administrator, unless it is nil, is the client that takes and deletes snapshots.
	Administrator *clientcore.Client
	// VolumePrefix is the directory that holds dynamic volumes.
	VolumePrefix string
	// NodeID enables the node service, which also needs StateDirectory and Mounter.
	NodeID         string
	StateDirectory string
	Mounter        Mounter
	Logger         *slog.Logger
	// MetricsAddress, unless empty, is where the node service serves the metrics of its mounts.
	MetricsAddress string
}

// Serve runs the driver until ctx ends. Published volumes stay mounted.
func Serve(ctx context.Context, config Config) error {
	volumeDirectory := strings.TrimSuffix(config.VolumePrefix, "/")
	if !isValidVolumeID(volumeDirectory) || len(volumeDirectory) > maxVolumeDirectoryLength {
		return fmt.Errorf("volume prefix %q must be a relative path of at most %d bytes: %w", config.VolumePrefix, maxVolumeDirectoryLength, clientcore.ErrInvalid)
	}
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		response, err := handle(ctx, request)
		if err != nil {
			config.Logger.Warn("CSI call failed", "method", path.Base(info.FullMethod), "error", err)
		}
		return response, convertError(err)
	}))
	csi.RegisterIdentityServer(server, &identityService{version: config.Version})
	csi.RegisterControllerServer(server, &controllerService{store: config.Store, volumeDirectory: volumeDirectory, administrator: config.Administrator})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if config.NodeID != "" {
		node, err := newNodeService(config)
		if err != nil {
			return err
		}
		csi.RegisterNodeServer(server, node)
		err = node.startMetrics(ctx)
		if err != nil {
			return err
		}
		node.startUpgrades(ctx)
		go node.monitorPublications(ctx)
	}
	listener, err := listenUnix(strings.TrimPrefix(config.Endpoint, "unix://"))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() {
		defer time.AfterFunc(shutdownTimeout, server.Stop).Stop()
		server.GracefulStop()
	})
	return server.Serve(listener)
}

// listenUnix replaces the socket of a previous process by a private one.
func listenUnix(socketPath string) (net.Listener, error) {
	info, err := os.Lstat(socketPath)
	if err == nil && info.Mode().Type() == fs.ModeSocket {
		if err := os.Remove(socketPath); err != nil {
			return nil, err
		}
	}
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(socketPath, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

var storeErrorCodes = []struct {
	sentinel error
	code     codes.Code
}{
	{clientcore.ErrUnknownOutcome, codes.Unavailable},
	{clientcore.ErrUnavailable, codes.Unavailable},
	{clientcore.ErrOverloaded, codes.Unavailable},
	{clientcore.ErrNotFound, codes.NotFound},
	{clientcore.ErrConflict, codes.Aborted},
	{clientcore.ErrExpired, codes.Aborted},
	{clientcore.ErrNoSpace, codes.ResourceExhausted},
	{clientcore.ErrPermission, codes.PermissionDenied},
	{clientcore.ErrInvalid, codes.InvalidArgument},
	{context.DeadlineExceeded, codes.DeadlineExceeded},
	{context.Canceled, codes.Canceled},
}

// convertError gives err a gRPC status unless it has one.
func convertError(err error) error {
	if _, hasStatus := status.FromError(err); hasStatus {
		return err
	}
	for _, entry := range storeErrorCodes {
		if errors.Is(err, entry.sentinel) {
			return status.Error(entry.code, err.Error())
		}
	}
	return status.Error(codes.Internal, err.Error())
}

func newMissingFieldError(name string) error {
	return status.Errorf(codes.InvalidArgument, "the field %s is missing", name)
}

type identityService struct {
	csi.UnimplementedIdentityServer
	version string
}

func (s *identityService) GetPluginInfo(context.Context, *csi.GetPluginInfoRequest) (*csi.GetPluginInfoResponse, error) {
	return &csi.GetPluginInfoResponse{Name: DriverName, VendorVersion: s.version}, nil
}

func (s *identityService) GetPluginCapabilities(context.Context, *csi.GetPluginCapabilitiesRequest) (*csi.GetPluginCapabilitiesResponse, error) {
	return &csi.GetPluginCapabilitiesResponse{Capabilities: []*csi.PluginCapability{{Type: &csi.PluginCapability_Service_{
		Service: &csi.PluginCapability_Service{Type: csi.PluginCapability_Service_CONTROLLER_SERVICE},
	}}}}, nil
}

// Probe does not contact the store, because restarting the driver cannot end an outage.
func (s *identityService) Probe(context.Context, *csi.ProbeRequest) (*csi.ProbeResponse, error) {
	return &csi.ProbeResponse{}, nil
}
