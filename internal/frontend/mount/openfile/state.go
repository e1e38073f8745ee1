package openfile

import "sync/atomic"

// Phase says whose changes an open file has. A file that was created or truncated at its open is
// pending until its first commit. Each such open has a file of its own, so that concurrent rewrites
// neither mix nor show partial content.
//
//	Private -> Sealed -> Shared
//	   |          |-> Duplicate -> Merged, or Shared if the other file has been closed
//	   +----------+-> Failed
type Phase uint8

// The values of a Phase.
const (
	// Shared is the committed file, with the buffered changes of all of its descriptors on the mount.
	Shared Phase = iota
	// Private is pending, and its writer has not closed it.
	Private
	// Sealed is pending, and nobody waits for its writer any longer: a commit has started, or the name is gone.
	Sealed
	// Failed is pending for ever, because its changes were dropped.
	Failed
	// Duplicate has been committed while another file was Shared, and has yet to give that its descriptors.
	Duplicate
	// Merged has done so.
	Merged
)

// Link says whether a file has a name.
type Link uint8

// The values of a Link.
const (
	// Linked also covers a committed file that the removed area keeps.
	Linked Link = iota
	// Temporary was unlinked before its first commit, or opened with O_TMPFILE.
	Temporary
	// Gone was removed, and the removed area does not have it.
	Gone
)

// Audience says which processes on the mount see a pending file.
type Audience uint8

// The values of an Audience. Each includes the previous ones.
const (
	// Opener is the process that opened the file.
	Opener Audience = iota
	// Descendants follows a close by a process that has inherited the descriptor.
	Descendants
	// Everyone follows a write by such a process, as after a shell's redirection.
	Everyone
)

// State is the state of an open file. The zero value is that of a committed file.
type State struct {
	Phase    Phase
	Link     Link
	Audience Audience
	// IsWaitOver says that other callers no longer wait for the writer of a Private file.
	IsWaitOver bool
}

// IsPending reports whether the file has had no commit since its open.
func (s State) IsPending() bool { return s.Phase == Private || s.Phase == Sealed || s.Phase == Failed }

// Event is an input of a Machine.
type Event uint8

// The values of an Event.
const (
	// StartCommit precedes each commit.
	StartCommit Event = iota
	// FinishCommit follows a commit, or the adoption of another creator's file, if no other file is Shared.
	FinishCommit
	// FinishDuplicate follows it otherwise.
	FinishDuplicate
	// Merge follows the move of the descriptors of a Duplicate.
	Merge
	// DropChanges follows a failed commit.
	DropChanges
	// Unlink removes the name of a file that no commit has created.
	Unlink
	// LoseFile says that the cluster no longer has the file.
	LoseFile
	// CloseInherited is a close by a process that has only inherited the descriptor.
	CloseInherited
	// WriteInherited is a write by another process than the opener.
	WriteInherited
	// GiveName follows a commit that has given a Temporary file a name, or may have.
	GiveName
	// EndWait says that a caller has waited long enough for the writer.
	EndWait
)

// GetNext returns the state after event. An event that does not apply to s changes nothing.
func (s State) GetNext(event Event) State {
	isLive := s.Phase == Private || s.Phase == Sealed
	switch {
	case event == StartCommit && s.Phase == Private:
		s.Phase = Sealed
	case event == FinishCommit && (isLive || s.Phase == Duplicate):
		s.Phase = Shared
	case event == FinishDuplicate && isLive:
		s.Phase = Duplicate
	case event == Merge && !s.IsPending():
		s.Phase = Merged
	case event == DropChanges && isLive:
		s.Phase = Failed
	case event == Unlink && s.Phase == Private:
		// A commit that has started may create the name.
		s.Phase, s.Link = Sealed, Temporary
	case event == GiveName && s.Link == Temporary && !s.IsPending():
		s.Link = Linked
	case event == LoseFile && s.Link == Linked:
		s.Link = Gone
	case event == CloseInherited:
		s.Audience = max(s.Audience, Descendants)
	case event == WriteInherited && s.IsPending() && s.Audience == Descendants:
		s.Audience = Everyone
	case event == EndWait:
		s.IsWaitOver = true
	}
	return s
}

// Machine holds a State. It is safe for concurrent use, and its zero value holds the zero State.
type Machine struct{ packed atomic.Uint32 }

func packState(s State) uint32 {
	packed := uint32(s.Phase) | uint32(s.Link)<<8 | uint32(s.Audience)<<16
	if s.IsWaitOver {
		packed |= 1 << 24
	}
	return packed
}

func unpackState(packed uint32) State {
	return State{Phase(packed), Link(packed >> 8), Audience(packed >> 16), packed>>24 != 0}
}

// StartPrivate makes m that of a file which has just been created or truncated.
func (m *Machine) StartPrivate() { m.packed.Store(packState(State{Phase: Private})) }

// GetState returns the current state.
func (m *Machine) GetState() State { return unpackState(m.packed.Load()) }

// HandleEvent applies event. It reports whether that has ended the phase Private, which happens at most once.
func (m *Machine) HandleEvent(event Event) (endsPrivate bool) {
	for {
		packed := m.packed.Load()
		previous := unpackState(packed)
		if next := previous.GetNext(event); m.packed.CompareAndSwap(packed, packState(next)) {
			return previous.Phase == Private && next.Phase != Private
		}
	}
}
