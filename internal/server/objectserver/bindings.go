package objectserver

import (
	"fmt"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/cachelease"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

var errNoDirectory = fmt.Errorf("node is stopping or runs no metadata replica, so it grants no cache lease: %w", object.ErrUnavailable)

// getDirectory returns nil unless the node grants cache leases now.
func (s *Server) getDirectory() *cachelease.Directory {
	if s.config.GetDirectory == nil || s.isDraining.Load() {
		return nil
	}
	return s.config.GetDirectory()
}

// bindKeys gives the client the bindings that it asked for with at least minPolicy. The
// directory checks each record against the node's own executor, wherever it came from.
func (c *readCall) bindKeys(minPolicy clientwire.BindingPolicy) {
	if c.request.Renewal.Holder == 0 || c.request.At != 0 {
		return
	}
	directory, now := c.server.getDirectory(), clock.Now()
	request := cachelease.Request{Renewal: c.request.Renewal}
	for index := 0; directory != nil && index < len(c.lookups); index++ {
		read, found := &c.request.Reads[index], &c.lookups[index]
		if read.Binding < minPolicy || found.err != nil {
			continue
		}
		grant := directory.Grant(now, now, cachelease.Client, read.Key, found.Record, &request).Grant
		// H15: only the first Grant precedes the invalidations of all the bindings.
		if c.reply.Grant.Epoch == 0 {
			c.reply.Grant = grant
		}
		found.isBound = grant.IsBound && grant.Epoch == c.reply.Grant.Epoch
	}
}

// decodeRenewal returns the directory that serves request, or fails it and returns nil.
func (s *Server) decodeRenewal(request *transport.Request, renewal *cachelease.Renewal) *cachelease.Directory {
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
	var renewal cachelease.Renewal
	if directory := s.decodeRenewal(request, &renewal); directory != nil {
		request.Reply(new(directory.Renew(clock.Now(), cachelease.Client, &renewal)))
	}
}

func (s *Server) handlePollInvalidations(request *transport.Request) {
	var renewal cachelease.Renewal
	if directory := s.decodeRenewal(request, &renewal); directory != nil {
		directory.Watch(clock.Now(), cachelease.Client, &renewal, func(grant cachelease.Grant) { request.Reply(&grant) })
	}
}
