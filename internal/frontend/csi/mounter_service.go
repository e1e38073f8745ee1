package csi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"

	"tierstore.example/tierstore/internal/clientcore"
)

// A container runtime kills every process of a container that stops. In
// Kubernetes the mount processes therefore belong to a separate, rarely
// restarted container, which runs ServeMounter.
const (
	mounterSocketName     = "mounter.sock"
	maxMounterMessageSize = 64 << 10
)

// ServeMounter starts mounts for a RemoteMounter until ctx ends.
func ServeMounter(ctx context.Context, mounter ProcessMounter) error {
	if err := os.MkdirAll(mounter.StateDirectory, 0o700); err != nil {
		return err
	}
	listener, err := listenUnix(filepath.Join(mounter.StateDirectory, mounterSocketName))
	if err != nil {
		return err
	}
	startMount := func(request *http.Request) error {
		data, err := io.ReadAll(io.LimitReader(request.Body, maxMounterMessageSize))
		if err != nil {
			return err
		}
		publication, err := decodePublication(data)
		if err != nil {
			return err
		}
		return mounter.StartMount(request.Context(), publication)
	}
	server := &http.Server{ReadHeaderTimeout: mountTimeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := startMount(request); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	})}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// RemoteMounter asks the ServeMounter that shares StateDirectory.
type RemoteMounter struct{ StateDirectory string }

// StartMount implements Mounter.
func (m RemoteMounter) StartMount(ctx context.Context, publication Publication) error {
	data, err := json.Marshal(publication)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://mounter/", bytes.NewReader(data))
	if err != nil {
		return err
	}
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(m.StateDirectory, mounterSocketName))
	}}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("call the mounter: %w: %w", err, clientcore.ErrUnavailable)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxMounterMessageSize)) // The status is the error.
		return fmt.Errorf("the mounter failed: %s: %w", bytes.TrimSpace(message), clientcore.ErrUnavailable)
	}
	return nil
}
