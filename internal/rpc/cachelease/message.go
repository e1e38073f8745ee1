// Package cachelease lets a node answer reads of hot keys from its own memory.
//
// A binding is a key with its record, which may be absent. A metadata process
// records in its Directory which nodes hold one. A write moves the key to those
// nodes' invalidation queues and sends nothing. A Holder uses its bindings only
// under a cache lease of a few milliseconds, and each renewal returns the queue.
// The process reports no receipt of the write until the leases that were running
// have ended or been acknowledged, so the write is not visible before then.
//
// A result can also carry a validity: a lease on that one key, which needs no
// directory entry, cannot be revoked and can therefore be passed on to a client.
//
// The package performs no I/O, starts no goroutine and takes time as a parameter.
package cachelease

import (
	"time"

	"tierstore.example/tierstore/internal/base/codec"
)

// Renewal is a holder's state in its session with one directory.
type Renewal struct {
	// Holder identifies one start of the holder. If zero, it accepts no binding.
	Holder uint64
	// Epoch identifies the session, or is zero before the first Grant (H18).
	Epoch uint64
	// Processed counts the invalidations that the holder has applied (H16), and
	// Acknowledged those for which all validity that it passed on has ended too.
	Processed, Acknowledged uint64
	// RoundTrip is the holder's estimate, or zero. It selects the length of the lease.
	RoundTrip time.Duration
}

// Code implements codec.Message.
func (r *Renewal) Code(c *codec.Coder) {
	codec.Uint(c, &r.Holder)
	if r.Holder != 0 {
		codec.Uint(c, &r.Epoch)
		codec.Uint(c, &r.Processed)
		codec.Uint(c, &r.Acknowledged)
		codec.Int(c, &r.RoundTrip)
	}
}

// Grant answers a Renewal. The zero value grants nothing.
type Grant struct {
	Epoch uint64
	// Duration is the lease, counted from before the holder sent the Renewal.
	Duration time.Duration
	// Invalidated holds the session's latest invalidations, of Sequence in all.
	Invalidated []string
	Sequence    uint64
	// IsBound says that the record in the same reply is a binding. Its
	// invalidation will have a number above Sequence (H15).
	IsBound bool
	// IsPushed asks the holder to watch for invalidations.
	IsPushed bool
}

// Code implements codec.Message.
func (g *Grant) Code(c *codec.Coder) {
	codec.Uint(c, &g.Epoch)
	if g.Epoch != 0 {
		codec.Int(c, &g.Duration)
		codec.Slice(c, &g.Invalidated, codec.String)
		codec.Uint(c, &g.Sequence)
		codec.Bool(c, &g.IsBound)
		codec.Bool(c, &g.IsPushed)
	}
	if uint64(len(g.Invalidated)) > g.Sequence {
		c.Fail("more invalidations than the session has had")
	}
}

// Request is the part of a lookup that concerns the directory.
type Request struct {
	Renewal
	// RequestedValidity, unless zero, asks for a Reply.Validity of that length.
	RequestedValidity time.Duration
}

// Code implements codec.Message.
func (r *Request) Code(c *codec.Coder) {
	r.Renewal.Code(c)
	codec.Int(c, &r.RequestedValidity)
}

// Reply is the directory's part of the reply to a lookup.
type Reply struct {
	Grant
	// Validity is that of object.LookupResult.
	Validity time.Duration
	// Wait is the time that the lookup spent at the grantor.
	Wait time.Duration
}

// Code implements codec.Message.
func (r *Reply) Code(c *codec.Coder) {
	r.Grant.Code(c)
	codec.Int(c, &r.Validity)
	codec.Int(c, &r.Wait)
}

// ChangeKind says how a transaction may change a key.
type ChangeKind uint8

// The kinds of change.
const (
	// ChangeVersion may give the key a new version or delete it.
	ChangeVersion ChangeKind = iota
	// ChangeParent creates the key, a directory, only if it is absent.
	ChangeParent
	// ChangeLayout moves the key's bytes and keeps its version. The old layout
	// stays readable for much longer than a lease, so no receipt waits for it.
	ChangeLayout
)

// Change is a key that a received batch may change.
type Change struct {
	Key  string
	Kind ChangeKind
}

// getValidity converts the time that remains on this process's clock to a
// duration for another's, each with a rate error of up to 1% (I5).
func getValidity(remaining time.Duration) time.Duration { return max(0, remaining-remaining/50) }
