package writebehind

import (
	"iter"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// maxCommittedStates bounds the states that the overlay keeps after their commit.
const maxCommittedStates = 1 << 15

// outcome is the end of a batch. Queue.mutex guards its fields until done is closed.
type outcome struct {
	done chan struct{}
	// version is zero unless the batch has been committed.
	version clientcore.Version
	// hasLoss says that the batch was dropped with changes, and isFenced that an empty batch follows it, because it may still apply.
	hasLoss, isFenced bool
}

// state is one version of a key, which may be absent. Queue.mutex guards isDiverged, origin and base, and the rest does not change.
type state struct {
	// object has either all of the content or none. Its version is provisional unless outcome is nil.
	object clientcore.Object
	// outcome is that of the batch that makes the state, or nil for a result of the store.
	outcome *outcome
	// origin, unless it is nil, is an earlier state with the same content, from before that batch.
	origin *state
	// base, unless it is nil, is the state of the file before that batch, which has changed it in place. Another writer's change may come between them.
	base *state
	// creation, unless it is nil, is the outcome of the batch that makes this directory. The store has no key under it before that.
	creation *outcome
	// isDiverged says that the committed state also includes a concurrent change by another writer.
	isDiverged bool
}

func (s *state) isPending() bool { return s.outcome != nil && s.outcome.version == 0 }

func (s *state) hasContent() bool { return int64(len(s.object.Data)) == s.object.Size }

// findStoredBase returns the stored state on which s builds, or nil if a change by another writer cannot become a part of s.
func (s *state) findStoredBase() *state {
	for s != nil && s.isPending() {
		s = s.base
	}
	return s
}

// isStoredAt reports whether s, which is not pending, is all that the store has at version.
func (s *state) isStoredAt(version clientcore.Version) bool {
	return s.getStoredVersion() == version && !s.isDiverged
}

// getStoredVersion takes a state that is not pending.
func (s *state) getStoredVersion() clientcore.Version {
	if s.outcome == nil || !s.object.Exists() {
		return s.object.Version
	}
	return s.outcome.version
}

// overlay has the latest state that the queue has given to each key. Those that have been committed only
// keep a ChangeTime from jumping to the time of their batch, and complete the listings that began before it.
type overlay struct {
	// byParent is indexed by the directory and then by the key.
	byParent map[string]map[string]*state
	// committed is in the order of commit, and may have states that have been superseded.
	committed []*state
}

func newOverlay() overlay { return overlay{byParent: make(map[string]map[string]*state)} }

// getState may return nil.
func (o *overlay) getState(key string) *state { return o.byParent[object.GetParent(key)][key] }

func (o *overlay) setState(latest *state) {
	parent := object.GetParent(latest.object.Key)
	if o.byParent[parent] == nil {
		o.byParent[parent] = make(map[string]*state)
	}
	o.byParent[parent][latest.object.Key] = latest
}

func (o *overlay) removeState(removed *state) {
	key := removed.object.Key
	if parent := object.GetParent(key); o.byParent[parent][key] == removed {
		delete(o.byParent[parent], key)
		if len(o.byParent[parent]) == 0 {
			delete(o.byParent, parent)
		}
	}
}

// retireState follows the commit of final, and frees its content.
func (o *overlay) retireState(final *state) {
	final.origin, final.base = nil, nil
	if o.getState(final.object.Key) != final {
		return
	}
	retired := &state{object: final.object, outcome: final.outcome, isDiverged: final.isDiverged}
	retired.object.Data = nil
	o.setState(retired)
	o.committed = append(o.committed, retired)
	if len(o.committed) > maxCommittedStates {
		o.removeState(o.committed[0])
		o.committed[0], o.committed = nil, o.committed[1:]
	}
}

// findPending returns the state of key if the store does not have it yet, or else nil.
func (o *overlay) findPending(key string) *state {
	if latest := o.getState(key); latest != nil && latest.isPending() {
		return latest
	}
	return nil
}

// isInNewDirectory reports whether the store cannot have key, because the creation of its directory is pending.
func (o *overlay) isInNewDirectory(key string) bool {
	directory := o.getState(object.GetParent(key))
	return directory != nil && directory.creation != nil && directory.creation.version == 0
}

// findOwnState returns the state that the queue has committed as stored, or nil if stored has another writer.
func (o *overlay) findOwnState(stored *clientcore.Object) *state {
	own := o.getState(stored.Key)
	if own == nil || !stored.Exists() || own.outcome.version != stored.Version || own.isDiverged {
		return nil
	}
	return own
}

// translateVersion returns the committed version of key for a provisional one, and otherwise version.
func (o *overlay) translateVersion(key string, version clientcore.Version) clientcore.Version {
	if own := o.getState(key); own != nil && version != 0 && own.object.Version == version && !own.isPending() && !own.isDiverged {
		return own.outcome.version
	}
	return version
}

// iterateStatesAfter yields the states under prefix that a listing at timestamp lacks. With isShallow it omits those in subdirectories.
func (o *overlay) iterateStatesAfter(prefix string, timestamp clientcore.Version, isShallow bool) iter.Seq[*state] {
	return func(yield func(*state) bool) {
		visit := func(states map[string]*state) bool {
			for key, latest := range states {
				if (latest.isPending() || latest.outcome.version > timestamp) && strings.HasPrefix(key, prefix) && !yield(latest) {
					return false
				}
			}
			return true
		}
		directory := prefix[:strings.LastIndexByte(prefix, '/')+1]
		if marker := o.getState(directory); marker != nil && !visit(map[string]*state{directory: marker}) {
			return
		}
		if isShallow {
			visit(o.byParent[directory])
			return
		}
		for parent, states := range o.byParent {
			if (parent == directory || strings.HasPrefix(parent, prefix)) && !visit(states) {
				return
			}
		}
	}
}
