package direct

import (
	"cmp"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// serveGet replies with up to replySize bytes. Like a lookup, it waits for a read without a goroutine.
func (s *Server) serveGet(r *request, d *callFile, get directformat.Get, replySize int) error {
	if replySize < directformat.ReplyHeaderSize {
		return unix.EINVAL
	}
	get.Length = min(get.Length, int64(replySize-directformat.ReplyHeaderSize))
	if r.State == nil && r.CanSuspend() {
		r.State = backend.NotSuspended
	}
	for {
		p, err := s.newPath(r, get.Path)
		if err == nil {
			err = s.tryGet(r, d, &p, &get)
		}
		if errors.Is(err, clientcore.ErrConflict) {
			if r.State == nil {
				continue
			}
			err = new(backend.MissError)
		}
		miss, isMiss := errors.AsType[*backend.MissError](err)
		if !isMiss {
			return err
		}
		s.config.Volume.Store.Suspend(r, get.Length > 0 && len(miss.Keys) == 1 && miss.Keys[0] == p.key, miss.Keys)
		for key := object.GetParent(p.key); len(key) > len(p.base.Directory.Key); key = object.GetParent(key) {
			s.config.Volume.Store.PrefetchPredicted([]string{key})
		}
		return fusedevice.Suspended
	}
}

func (s *Server) tryGet(r *request, d *callFile, p *resolvedPath, get *directformat.Get) error {
	now := clock.Now()
	startedAt := now
	state, isSuspendable := r.State.(*backend.Suspension)
	if isSuspendable && state != backend.NotSuspended {
		startedAt = state.StartedAt
	}
	file, data, err := s.readRange(r, p.key, get)
	if err != nil {
		return err
	}
	hasWriteBuffer := !get.IsCommitted && s.config.Volume.HasWriteBuffer(p.key, file.FileID, startedAt)
	if hasWriteBuffer && isSuspendable {
		return new(backend.MissError)
	}
	found, err := s.resolvePath(r, p, &file.Info)
	_, isMiss := errors.AsType[*backend.MissError](err)
	switch {
	case isMiss:
		// The later runs use this state of the file, and states of its directories from after it.
		r.State = &backend.Suspension{StartedAt: clock.Now(), Results: append([]*fstree.Record{file}, state.Results...)}
	case err != nil:
	case hasWriteBuffer:
		err = unix.EXDEV
	case found.Version == 0:
		err = unix.ENOENT
	case get.Length > 0:
		err = permission.CheckAccess(&r.Caller, p.key, &found.Info, unix.R_OK)
	}
	if !isMiss && s.config.Volume.Store.Locks.MayHaveLostLocks() {
		if isSuspendable {
			return new(backend.MissError)
		}
		err = cmp.Or(s.config.Volume.Store.Locks.CheckCaller(r), err)
	}
	if err != nil {
		return err
	}
	reply := directformat.GetReply{Status: directformat.Status{Clock: now}, File: describeFile(&found)}
	reply.DataLength, reply.Handle = uint32(len(data)), s.newHandle(&found)
	segment := d.segment.Load()
	if segment != nil {
		reply.SegmentID = segment.ID
		// Most files that had to be fetched are not read again soon, and would displace hot ones.
		isHit := state == backend.NotSuspended
		isWorthSharing := (isHit || get.WillRepeat) && file.IsComplete() && file.Size <= backend.SmallFileSize
		if isWorthSharing && get.Length > 0 && segment.owner == r.Owner {
			s.publish(segment, p, &reply.File, file.Data, isHit)
		}
	}
	if r.Opcode == fusedevice.OpIoctl {
		fusedevice.AddOutput[fuse.IoctlOut](r).Result = int32(directformat.ReplyHeaderSize + len(data))
	}
	*fusedevice.AddOutput[directformat.GetReply](r) = reply
	r.Data = data
	return nil
}

// readRange returns the current state of key and the bytes that get asks for.
func (s *Server) readRange(r *request, key string, get *directformat.Get) (*fstree.Record, []byte, error) {
	v := s.config.Volume
	file, isFresh := v.Store.GetFresh(r, key)
	switch {
	case isFresh && (get.Length == 0 || file.IsComplete()):
		return file, fstree.GetRange(file.Data, get.Offset, get.Length), nil
	case r.State == nil:
	case !isFresh || r.State == backend.NotSuspended && file.Size <= backend.SmallFileSize:
		return nil, nil, &backend.MissError{Keys: []string{key}}
	default:
		return nil, nil, new(backend.MissError)
	}
	v.Store.ReadCount.Add(1)
	read := clientcore.ReadRequest{Key: key, Offset: min(get.Offset, clientcore.MaxObjectSize), Length: get.Length}
	result, err := v.Store.Client.Read(r.GetContext(), read)
	if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
		return nil, nil, err
	}
	return (*fstree.Record)(&result), result.Data, nil
}

func describeFile(found *fstree.Entry) directformat.File {
	return directformat.File{
		Version: uint64(found.Version), Generation: uint64(found.Generation), FileID: found.FileID, Size: found.Size,
		AccessTime: found.AccessTime, ModifyTime: found.ModifyTime, ChangeTime: found.ChangeTime,
		Mode: found.GetMode(), UID: found.UID, GID: found.GID,
	}
}
