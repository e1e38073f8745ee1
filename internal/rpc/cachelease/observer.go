package cachelease

import "time"

// Lease describes the lease of a binding to those who copy it.
type Lease struct {
	// ID is zero for a record that is not bound. A holder never reuses one (H18).
	ID uint64
	// From Deadline on a reader must call Holder.Get, because the lease has ended or needs a renewal.
	Deadline time.Duration
}

// Observer keeps copies of bindings outside the table. Its methods must not call Get.
type Observer interface {
	// Invalidate precedes the acknowledgement of the invalidation and any later deadline.
	// It is called even if the table has dropped key.
	Invalidate(key string)
	// ExtendLease calls may overtake each other.
	ExtendLease(Lease)
}

// SetObserver replaces the holder's only observer.
func (h *Holder[R]) SetObserver(observer Observer) { h.observer.Store(&observer) }

// Peek returns the record of key and its lease. The result may be copied only under a lock
// that the observer's Invalidate takes.
func (h *Holder[R]) Peek(key string) (R, Lease) {
	entry, _ := h.table.GetIfPresent(key)
	if entry.lease == nil {
		return entry.Record, Lease{}
	}
	return entry.Record, entry.lease.describe()
}

func (l *lease) describe() Lease {
	deadline := l.expiry.Load()
	if !l.isRenewedOften.Load() {
		deadline = min(deadline, l.renewAt.Load())
	}
	return Lease{ID: l.id, Deadline: time.Duration(deadline)}
}

func (h *Holder[R]) notifyInvalidation(key string) {
	observer := h.observer.Load()
	if observer != nil {
		(*observer).Invalidate(key)
	}
}

func (h *Holder[R]) notifyExtension(l *lease) {
	observer := h.observer.Load()
	if observer != nil {
		(*observer).ExtendLease(l.describe())
	}
}
