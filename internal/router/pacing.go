package router

import (
	"fmt"

	"tierstore.example/tierstore/internal/admission"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/replica"
	"tierstore.example/tierstore/internal/transport"
)

// maxForwardedBytes bounds the large transactions of other nodes that wait or run here.
const maxForwardedBytes = 32 << 20

// submitter is replica.Replica.Submit.
type submitter func(transaction *object.Transaction, encoded []byte, done func(object.Outcome, error))

// forwardedPacer paces the large transactions that other nodes forward. Each of
// those nodes paces its own, but always admits one, and hundreds of them together
// would fill the links that heartbeats use. Waiting here wastes no bandwidth, as
// a rejection does. See journal/overload.md.
type forwardedPacer struct {
	limiter *admission.Limiter
	pacer   *admission.Pacer
}

func newForwardedPacer() forwardedPacer {
	return forwardedPacer{admission.NewLimiter("forwarded transactions", maxForwardedBytes/minLargeSubmitBytes, maxForwardedBytes), admission.NewBulkPacer()}
}

func (p forwardedPacer) submit(next submitter, transaction *object.Transaction, encoded []byte, done func(object.Outcome, error)) {
	size := int64(len(encoded))
	if err := p.limiter.Acquire(size); err != nil {
		done(object.Outcome{}, err)
		return
	}
	p.pacer.Enter(clock.GetUptime(), size, func(err error) {
		if err != nil {
			p.limiter.Release(size)
			done(object.Outcome{}, err)
			return
		}
		start := clock.GetUptime()
		next(transaction, encoded, func(outcome object.Outcome, err error) {
			p.pacer.Finish(start, clock.GetUptime(), size, err)
			p.limiter.Release(size)
			done(outcome, err)
		})
	})
}

func (r *Router) serveSubmit(local *replica.Replica, request *transport.Request, message *submitRequest) error {
	transaction := new(object.Transaction)
	if err := codec.Decode(message.Transaction, transaction); err != nil {
		return fmt.Errorf("%w: %w", err, object.ErrInvalid)
	}
	done := func(outcome object.Outcome, err error) { completeRequest(request, &outcome, err) }
	if len(message.Transaction) < minLargeSubmitBytes {
		local.Submit(transaction, message.Transaction, done)
	} else {
		r.forwarded.submit(local.Submit, transaction, message.Transaction, done)
	}
	return nil
}
