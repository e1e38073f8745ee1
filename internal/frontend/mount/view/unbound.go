package view

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// The programs of an unbound view still reach the volume by absolute paths. They are the descendants of its creator.

// ErrViewBypassed fails an unbound view whose program reads the committed version of a file that the view has changed.
var ErrViewBypassed = errors.New("was changed, and then read by a path outside the transaction")

// creatorAttribute is an attribute of the root of an unbound view, with which a handover passes it on.
const creatorAttribute, creatorFormat = "tierstore.creator", "%d %d"

// unboundView is a view with UnboundViewPrefix, and the process that has created it.
type unboundView struct {
	view      *Transaction
	processID uint32
	startedAt time.Duration
}

// describeCreator returns the attributes for the root of the view name, which the thread creates.
func describeCreator(name string, threadID uint32) []clientcore.ExtendedAttribute {
	if !strings.HasPrefix(name, UnboundViewPrefix) {
		return nil
	}
	processID := callers.GetProcessID(threadID)
	return []clientcore.ExtendedAttribute{{Name: creatorAttribute, Value: fmt.Sprintf(creatorFormat, processID, callers.ReadStartTime(processID))}}
}

// indexUnboundView follows the addition of t to d.views, or its removal. It requires d.mutex.
func (d *Directory) indexUnboundView(t *Transaction) {
	creator, isUnbound := t.root.GetExtended(creatorAttribute)
	if !isUnbound {
		return
	}
	views := slices.DeleteFunc(slices.Clone(d.getUnboundViews()), func(other unboundView) bool { return other.view == t })
	added := unboundView{view: t}
	if _, err := fmt.Sscanf(creator, creatorFormat, &added.processID, &added.startedAt); err == nil && d.views[t.name] == t {
		views = append(views, added)
	}
	d.unboundViews.Store(&views)
}

func (d *Directory) getUnboundViews() []unboundView {
	if views := d.unboundViews.Load(); views != nil {
		return *views
	}
	return nil
}

// HasUnboundViews is false if FindUnboundView would find none.
func (d *Directory) HasUnboundViews() bool { return len(d.getUnboundViews()) > 0 }

// FindUnboundView returns the view whose creator is the nearest ancestor of the thread's process, and that ancestor. The view may be nil.
func (d *Directory) FindUnboundView(threadID uint32) (_ *Transaction, creatorID uint32) {
	views := d.getUnboundViews()
	getParent := func(id uint32) uint32 { return uint32(callers.ReadStatus(id).GetNumber("PPid", 10)) }
	for ancestorID := getParent(threadID); ancestorID != 0; ancestorID = getParent(ancestorID) {
		for _, unbound := range views {
			if unbound.processID == ancestorID && unbound.startedAt == callers.ReadStartTime(ancestorID) {
				return unbound.view, ancestorID
			}
		}
	}
	return nil, 0
}

// ObserveBypass precedes the program's open of the file at key for reading, outside the view. It makes the version
// a condition of the commit, or fails the view if that has another content there.
func (t *Transaction) ObserveBypass(r *request, key string) error {
	if err := t.lockUnfinished(r); err != nil {
		return err
	}
	defer t.mutex.Unlock()
	observed, err := t.getObject(r, key)
	if err != nil {
		return err
	} else if observed.isDeleted || observed.writeBuffer != nil {
		return t.checkWrite(fmt.Errorf("%q %w: %w", strings.TrimPrefix(key, t.volume.Store.Prefix), ErrViewBypassed, clientcore.ErrInvalid))
	}
	t.observe(observed, UseVersion)
	return nil
}
