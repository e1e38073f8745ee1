package objectserver

import (
	"fmt"

	"tierstore.example/tierstore/internal/binding"
	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

var errNoDirectory = fmt.Errorf("node is stopping or runs no metadata replica, so it grants no cache lease: %w", object.ErrUnavailable)

// getDirectory returns nil unless the node grants cache leases now.
func (s *Server) getDirectory() *binding.Directory {
	if s.config.GetDirectory == nil || s.isDraining.Load() {
		return nil
	}
	return s.config.GetDirectory()
}

// bindKey gives the client the binding that it asked for. It is called only if the
// lookup did not wait, because a key that is being written would soon lose it. The
// directory checks the record against the node's own executor, wherever it came from.
func (c *readCall) bindKey() {
	if c.request.Renewal.Holder == 0 || len(c.lookups) != 1 || c.request.At != 0 {
		return
	}
	directory, read, record := c.server.getDirectory(), &c.request.Reads[0], c.lookups[0].Record
	if directory != nil && (record == nil || record.Size <= min(read.Length, clientwire.MaxBoundSize)) {
		now := clock.Now()
		c.reply.Grant = directory.Grant(now, now, binding.Client, read.Key, record, &binding.Request{Renewal: c.request.Renewal}).Grant
	}
}

// decodeRenewal returns the directory that serves request, or fails it and returns nil.
func (s *Server) decodeRenewal(request *transport.Request, renewal *binding.Renewal) *binding.Directory {
	if !s.decodeRequest(request, renewal) {
		return nil
	}
	directory := s.getDirectory()
	if directory == nil {
		request.Fail(errNoDirectory)
	}
	return directory
}

func (s *Server) handleRenew(request *transport.Request) {
	var renewal binding.Renewal
	if directory := s.decodeRenewal(request, &renewal); directory != nil {
		request.Reply(new(directory.Renew(clock.Now(), binding.Client, &renewal)))
	}
}

func (s *Server) handleWatch(request *transport.Request) {
	var renewal binding.Renewal
	if directory := s.decodeRenewal(request, &renewal); directory != nil {
		directory.Watch(clock.Now(), binding.Client, &renewal, func(grant binding.Grant) { request.Reply(&grant) })
	}
}
