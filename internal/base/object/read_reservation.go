package object

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
)

// ReadReservationLifetime is the log time after which a read reservation that was not released ends.
const ReadReservationLifetime = 2 * time.Second

// ReadReservation gives a node the time to read the stored bytes that a transaction compares. While it lasts,
// the mutations of other transactions that would outdate the node's hints get StatusStale.
// It changes the revision of its object, but not the version.
type ReadReservation struct {
	// Holder is the transaction for which the node reads.
	Holder TransactionID
	// IsExclusive defers every mutation that leaves the object in place, and not only those that store bytes in blocks.
	IsExclusive bool
	// deadline is set by the executor. In a mutation it is zero for a release, and otherwise one.
	deadline Timestamp
}

// Code implements codec.Message.
func (r *ReadReservation) Code(c *codec.Coder) {
	codec.Uint(c, &r.deadline)
	r.Holder.Code(c)
	codec.Bool(c, &r.IsExclusive)
}

func (r ReadReservation) newMutation(key string, deadline Timestamp) Mutation {
	r.deadline = deadline
	return Mutation{Kind: Relayout, Key: key, Fields: r.storeIn("")}
}

// NewAcquisition returns the mutation that starts or renews the reservation of key, if that exists.
// Its transaction gets StatusConflict while another holder has one. It needs protocol.V5.
func (r ReadReservation) NewAcquisition(key string) Mutation { return r.newMutation(key, 1) }

// NewRelease returns the mutation that ends the reservation of key, if it has the same holder.
func (r ReadReservation) NewRelease(key string) Mutation { return r.newMutation(key, 0) }

func (r *ReadReservation) storeIn(fields codec.Fields) codec.Fields {
	return fields.With(tagReadReservation, string(codec.Append(nil, r)))
}

func findReadReservation(fields codec.Fields) (ReadReservation, bool) {
	encoded := fields.Get(tagReadReservation)
	if encoded == "" {
		return ReadReservation{}, false
	}
	var reservation ReadReservation
	err := codec.Decode([]byte(encoded), &reservation)
	return reservation, err == nil
}

// getReadReservation returns the reservation that covers the transaction's version. record may be nil.
func (e *evaluation) getReadReservation(record *Record) (ReadReservation, bool) {
	if record == nil || record.Fields == "" {
		return ReadReservation{}, false
	}
	reservation, isFound := findReadReservation(record.Fields)
	return reservation, isFound && e.version <= reservation.deadline
}

// getReservedRecord returns the record whose reservation applies to mutation. A transaction that deletes
// a key and creates it again replaces it, and must not end a reservation that a Put would keep.
func (e *evaluation) getReservedRecord(mutation *Mutation, previous *Record) *Record {
	if previous != nil || !mutation.Kind.IsCreating() || e.transaction.ClusterVersion < protocol.V6 {
		return previous
	}
	if _, isDeleted := e.findWrite(mutation.Key); !isDeleted {
		return nil
	}
	return e.state.GetRecord(mutation.Key)
}

// isDeferredByReader reports whether mutation, which is no Delete or Relayout, must wait for a read of record.
func (e *evaluation) isDeferredByReader(mutation *Mutation, record *Record) bool {
	reservation, isReserved := e.getReadReservation(record)
	return isReserved && reservation.Holder != e.transaction.ID &&
		(reservation.IsExclusive || slices.ContainsFunc(mutation.Value, func(extent Extent) bool { return extent.IsStored() }))
}

// keepReadReservation gives record the reservation of previous, unless that has ended or this is its holder.
func (e *evaluation) keepReadReservation(record, previous *Record) {
	if reservation, isReserved := e.getReadReservation(previous); isReserved && reservation.Holder != e.transaction.ID {
		record.Fields = reservation.storeIn(record.Fields)
	} else if record.Fields.Get(tagReadReservation) != "" {
		record.Fields = record.Fields.With(tagReadReservation, "")
	}
}

// changeReadReservation applies the acquisition or release requested to previous, the record of key.
func (e *evaluation) changeReadReservation(key string, requested ReadReservation, previous *Record) Status {
	current, isReserved := e.getReadReservation(previous)
	isHeldByOther, isRelease := isReserved && current.Holder != requested.Holder, requested.deadline == 0
	switch {
	case isHeldByOther && !isRelease:
		return StatusConflict
	case previous == nil || isRelease && (isHeldByOther || !isReserved):
		return StatusApplied
	}
	record := *previous
	record.Revision, record.Fields = e.version, record.Fields.With(tagReadReservation, "")
	if !isRelease {
		requested.deadline = e.version.Add(ReadReservationLifetime)
		record.Fields = requested.storeIn(record.Fields)
	}
	e.setRecord(key, allocateRecord(record))
	return StatusApplied
}
