package s3

import (
	"net"
	"net/http"
	"strconv"

	"tierstore.example/tierstore/internal/base/hotspot"
)

// CountClients adds later requests to the clients of tracker. The node itself sees only the endpoint's credential.
func (s *Server) CountClients(tracker *hotspot.Tracker) { s.hotspots.Store(tracker) }

// sampleUsage counts a finished request under the name of its access key, whose ID only administrators may see.
func (r *request) sampleUsage() {
	tracker := r.hotspots.Load()
	if tracker == nil {
		return
	}
	usage := hotspot.Usage{Failures: 1}
	switch {
	case r.status >= http.StatusBadRequest && r.status != http.StatusNotFound:
	case r.isWrite() && r.Method != http.MethodOptions:
		usage = hotspot.Usage{Writes: 1, Bytes: float64(max(r.ContentLength, 0))}
	case r.Method == http.MethodHead:
		usage = hotspot.Usage{Reads: 1}
	default:
		size, _ := strconv.ParseFloat(r.writer.Header().Get("Content-Length"), 64) // A response without a body counts as empty.
		usage = hotspot.Usage{Reads: 1, Bytes: size}
	}
	if weight := tracker.Sample(usage); weight > 0 {
		host, _, _ := net.SplitHostPort(r.RemoteAddr)
		tracker.Add("s3:"+r.clientName+"@"+host, "", usage, weight)
	}
}
