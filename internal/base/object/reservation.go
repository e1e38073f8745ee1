package object

import "strconv"

// ReservationAttribute holds the timestamp through which IfUnreserved fails for an object,
// and through which the changes of a file are deferred.
const ReservationAttribute = "tierstore.reserved"

// NewReservation returns the attribute that reserves an object through deadline.
func NewReservation(deadline Timestamp) ExtendedAttribute {
	return ExtendedAttribute{Name: ReservationAttribute, Value: strconv.FormatUint(uint64(deadline), 10)}
}

// IsReserved reports whether a reservation covers now. It ignores a distant deadline,
// which a backup has brought from the log of another cluster.
func (a *Attributes) IsReserved(now Timestamp) bool {
	value, hasAttribute := a.GetExtended(ReservationAttribute)
	if !hasAttribute {
		return false
	}
	deadline, _ := strconv.ParseUint(value, 10, 64)
	return now <= Timestamp(deadline) && Timestamp(deadline) <= now.Add(MaxTransactionLifetime)
}

// isDeferredBy reports whether m, which is no Delete or Relayout, must wait for the move that has
// reserved record. Another reservation need not.
func (m *Mutation) isDeferredBy(record *Record, now Timestamp) bool {
	if !record.IsReserved(now) || IsDirectory(m.Key) {
		return false
	}
	_, isReservation := m.Attributes.GetExtended(ReservationAttribute)
	return !isReservation || m.Kind != SetAttributes
}
