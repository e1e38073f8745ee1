package openfile

import (
	"time"

	"tierstore.example/tierstore/internal/base/codec"
)

// The encodings of this file are part of the mount's handover format. isExtended is false for format 1.

// Code encodes r without its Base, and with it firstChangeAt. Format 1 has no time of the latest change, so a
// decoded rewrite takes the truncation's. If it has been written, it counts as paused, so that this time orders nothing.
func (r *Rewrite) Code(c *codec.Coder, isExtended bool, firstChangeAt *time.Duration) {
	// The previous release reads writtenSize as the wall time of the truncation, so it refuses to erase any change
	// in place. Its wall time, read as writtenSize, delays a publication by one window.
	codec.Int(c, &r.window.writtenSize)
	codec.Each(c, codec.Int, &r.truncatedAt, firstChangeAt)
	codec.Each(c, codec.Int, new(int64), &r.window.writeCount, new(int64), &r.window.intervalCount)
	codec.Each(c, codec.Bool, new(bool), &r.hasSeek, &r.hasPaused)
	if isExtended {
		codec.Int(c, &r.changedAt)
		codec.Bool(c, &r.IsOrderedFirst)
	} else if c.IsDecoding() {
		r.changedAt, r.hasPaused = r.truncatedAt, r.hasPaused || r.window.writeCount > 0
	}
}

// Code encodes the state. wasPending says that the file began as Private. The format has no flags for the phases
// Failed and Merged. They are decoded as Sealed and Shared, and the caller repeats DropChanges or Merge.
func (m *Machine) Code(c *codec.Coder, wasPending bool) {
	s := m.GetState()
	isPending, isSealed, isDuplicate := s.IsPending(), wasPending && s.Phase != Private, s.Phase == Duplicate
	isInherited, isRedirected, isTemporary, isGone := s.Audience >= Descendants, s.Audience == Everyone, s.Link == Temporary, s.Link == Gone
	codec.Each(c, codec.Bool, &isPending, &isSealed, &s.IsWaitOver, &isInherited, &isRedirected, &isDuplicate, &isTemporary, &isGone, &isPending)
	if !c.IsDecoding() {
		return
	}
	switch {
	case isPending && isSealed:
		s.Phase = Sealed
	case isPending:
		s.Phase = Private
	case isDuplicate:
		s.Phase = Duplicate
	}
	if isRedirected {
		s.Audience = Everyone
	} else if isInherited {
		s.Audience = Descendants
	}
	if isTemporary {
		s.Link = Temporary
	} else if isGone {
		s.Link = Gone
	}
	m.packed.Store(packState(s))
}

// Code implements codec.Message.
func (r *Ranges) Code(c *codec.Coder) {
	codec.Slice(c, (*[]Range)(r), func(_ *codec.Coder, written *Range) {
		codec.Int(c, &written.Offset)
		codec.Bytes(c, &written.Data)
	})
}
