package csi

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDriverServesMetricsOfEachMount(t *testing.T) {
	// No other test uses this loopback address, so the port stays free.
	listener, err := net.Listen("tcp", "127.77.0.2:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	address := listener.Addr().String()
	h := startHost(t, startCluster(t).GetSiteOnlyConfigPath(0), "--metrics-address="+address)
	volumeID := h.createVolume("data")
	require.NoError(t, h.publishVolume(volumeID, "writer", false))
	require.NoError(t, h.publishVolume(volumeID, "reader", true))
	scraper, text := http.Client{Transport: new(http.Transport)}, new(strings.Builder)
	waitUntil(t, "the driver listens", func() bool {
		response, err := scraper.Get("http://" + address + "/metrics")
		if err == nil {
			defer response.Body.Close()
			_, err = io.Copy(text, response.Body)
			require.NoError(t, err)
		}
		return err == nil
	})
	require.Equal(t, 2, strings.Count(text.String(), "\ntierstore_mount_info{"))
	require.Contains(t, text.String(), `volume_id="volumes/data"`)
}
