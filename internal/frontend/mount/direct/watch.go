package direct

import (
	"context"
	"errors"
	"math"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

const listAccess = unix.R_OK | unix.X_OK

// serveWatch replies with up to replySize bytes. The caller holds the cursor, so a watch outlives the serving process.
func (s *Server) serveWatch(r *request, watch directformat.Watch, replySize int) error {
	if replySize < directformat.MinWatchReplySize {
		return unix.EINVAL
	} else if watch.After == 0 {
		watch.Wait = 0
	}
	// The request blocks from here on, so no read suspends it.
	r.GetContext()
	r.State = nil
	base, err := s.findListableBase(r)
	reply := directformat.WatchReply{Cursor: watch.After}
	if watch.ResumePath != "" {
		reply.Cursor--
	}
	for deadline := clock.Now() + watch.Wait; err == nil; {
		var batch clientcore.EventBatch
		wait := max(deadline-clock.Now(), 0)
		if reply.Cursor < watch.After {
			// The rest of a transaction must be awaited, also if this mount has not got it yet.
			wait = max(wait, time.Second)
		}
		batch, err = s.awaitEvents(r, base.Key, clientcore.Version(reply.Cursor), wait)
		if err != nil {
			break
		}
		key := base.Key
		if base, err = s.findListableBase(r); err == nil && base.Key != key {
			// The directory has been renamed during the wait.
			continue
		} else if err == nil {
			reply, err = s.selectEvents(r, &base, &watch, batch, replySize)
		}
		if len(reply.Events) > 0 || clock.Now() >= deadline && reply.Cursor >= watch.After {
			break
		}
	}
	if err != nil {
		return err
	}
	setReply(r, reply.Append(nil))
	return nil
}

// findListableBase returns the current state of the call file's directory, if the caller may list it.
func (s *Server) findListableBase(r *request) (fstree.Entry, error) {
	at, err := s.config.Names.GetKnownLocation(r, r.NodeId&^directNodeBit, directformat.FileName)
	if err == nil {
		_, err = s.config.Names.UpdateLocation(r, &at)
	}
	if err == nil {
		err = permission.CheckAccess(&r.Caller, at.Directory.Key, &at.Directory.Info, listAccess)
	}
	return at.Directory, err
}

// awaitEvents is clientcore.Client.ReadEvents that a signal or a handover ends.
func (s *Server) awaitEvents(r *request, prefix string, after clientcore.Version, wait time.Duration) (clientcore.EventBatch, error) {
	// sleepStep is below every request timeout, which each Sleep restarts.
	const sleepStep = 500 * time.Millisecond
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var batch clientcore.EventBatch
	var readErr error
	done := make(chan struct{})
	go func() {
		defer close(done)
		batch, readErr = s.config.Volume.Store.Client.ReadEvents(ctx, prefix, after, wait)
	}()
	for {
		if err := r.Sleep(sleepStep, done); err != nil {
			return clientcore.EventBatch{}, err
		}
		select {
		case <-done:
			return batch, readErr
		default:
		}
	}
}

// selectEvents returns the events of batch that the caller may see and that fit into replySize bytes.
func (s *Server) selectEvents(r *request, base *fstree.Entry, watch *directformat.Watch, batch clientcore.EventBatch, replySize int) (directformat.WatchReply, error) {
	reply, size := directformat.WatchReply{Cursor: uint64(batch.Cursor)}, directformat.WatchReplyHeaderSize
	filter := eventFilter{server: s, request: r, base: base, markers: make(map[markerAddress]*clientcore.Info)}
	// No user namespace but the initial one maps this owner.
	foreign := clientcore.Info{Attributes: clientcore.Attributes{Mode: unix.S_IFDIR, UID: math.MaxUint32 - 1, GID: math.MaxUint32 - 1}}
	mayListAll := len(batch.Events) == 0 || permission.CheckAccess(&r.Caller, "/", &foreign, listAccess) == nil
	for _, event := range batch.Events {
		path := event.Key[len(base.Key):]
		if path == "" || uint64(event.Version) == watch.After && path <= watch.ResumePath {
			continue
		}
		if !mayListAll {
			if err := filter.checkEvent(&event); errors.Is(err, unix.EACCES) {
				continue
			} else if err != nil {
				return reply, err
			}
		}
		if size += directformat.EventHeaderSize + len(path); size > replySize {
			reply.Cursor = reply.Events[len(reply.Events)-1].Version
			reply.HasMore = reply.Cursor == uint64(event.Version)
			break
		}
		reply.Events = append(reply.Events, directformat.Event{Path: path, Version: uint64(event.Version), Size: event.Size, IsDelete: event.IsDelete})
	}
	return reply, nil
}

// eventFilter shows an event to a caller who could list its name when it happened. The current
// directories do not decide that: one may have been removed since, or replaced by a public one.
type eventFilter struct {
	server  *Server
	request *request
	base    *fstree.Entry
	markers map[markerAddress]*clientcore.Info
}

// markerAddress has the version zero for the current state.
type markerAddress struct {
	key     string
	version clientcore.Version
}

// checkEvent returns EACCES if event is hidden, and clientcore.ErrExpired if that can no longer be decided.
func (f *eventFilter) checkEvent(event *clientcore.Event) error {
	directory := *f.base
	for isBase := true; ; isBase = false {
		// The root cannot be replaced, and the caller has its current permission.
		if !isBase || directory.Version > event.Version && directory.Key != f.server.config.Volume.Store.Prefix {
			marker, err := f.findMarker(directory.Key, event.Version)
			if err != nil {
				return err
			}
			parent := directory.Attributes
			directory.Info = *marker
			directory.InheritAccess(directory.Key, &parent)
			if err := permission.CheckAccess(&f.request.Caller, directory.Key, &directory.Info, listAccess); err != nil {
				return err
			}
		}
		end := len(directory.Key) + strings.IndexByte(event.Key[len(directory.Key):], '/') + 1
		if end == len(directory.Key) || end == len(event.Key) {
			return nil
		}
		directory.Key = event.Key[:end]
	}
}

// findMarker returns the state of the directory key at version, or just before if that transaction removed it.
func (f *eventFilter) findMarker(key string, version clientcore.Version) (*clientcore.Info, error) {
	marker, err := f.readMarker(markerAddress{key, 0})
	if err != nil || marker.Version != 0 && marker.Version <= version {
		return marker, err
	}
	marker, err = f.readMarker(markerAddress{key, version})
	if err != nil || marker.Version != 0 {
		return marker, err
	}
	return f.readMarker(markerAddress{key, version - 1})
}

func (f *eventFilter) readMarker(address markerAddress) (*clientcore.Info, error) {
	if marker := f.markers[address]; marker != nil {
		return marker, nil
	}
	marker, err := f.server.config.Volume.Store.Client.GetStateAt(address.version).Stat(f.request.GetContext(), address.key)
	if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
		return nil, err
	}
	f.markers[address] = &marker
	return &marker, nil
}
