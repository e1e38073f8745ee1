package target

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
)

// SaveProfiles writes a CPU profile of each node over duration to
// directory/NAME.pprof. It logs and skips a node that fails, as faults kill some.
func (a *administered) SaveProfiles(ctx context.Context, directory string, duration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, duration+10*time.Second)
	defer cancel()
	var group sync.WaitGroup
	for _, node := range a.nodes {
		group.Go(func() {
			if err := a.saveProfile(ctx, node, filepath.Join(directory, node.Name+".pprof"), duration); err != nil {
				a.LogProgress("no profile of %s: %v", node.Name, err)
			}
		})
	}
	group.Wait()
}

func (a *administered) saveProfile(ctx context.Context, node cluster.Node, path string, duration time.Duration) error {
	host, portText, splitErr := net.SplitHostPort(node.Address)
	port, portErr := strconv.Atoi(portText)
	// A node serves HTTPS on the port after its own.
	address := fmt.Sprintf("https://%s/debug/pprof/profile?seconds=%d", net.JoinHostPort(host, strconv.Itoa(port+1)), max(1, duration/time.Second))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err := errors.Join(splitErr, portErr, err); err != nil {
		return err
	}
	transport := &http.Transport{TLSClientConfig: a.identity.NewClientConfig(node.ID), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", address, response.Status)
	}
	return os.WriteFile(path, profile, 0o644)
}
