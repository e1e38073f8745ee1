package object

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
)

const (
	// MaxTTL is the longest time to live.
	MaxTTL = 100 * 366 * 24 * time.Hour
	// UnlinkedPrefix starts the keys of the open files that a mount has committed without a name.
	UnlinkedPrefix = ReservedPrefix + "unlinked/"
	// clearedExpiry is the value of tagExpiryChange that removes an Expiry. Every encoded Expiry is longer.
	clearedExpiry = "\x00"
)

// Expiry says that an object is deleted once TTL has passed since the commit at Start. It is kept
// in Info.Fields, which no copy takes, and a mutation changes it through Attributes.Fields.
type Expiry struct {
	TTL time.Duration
	// Start is zero until the commit.
	Start Timestamp
}

// Code implements codec.Message.
func (x *Expiry) Code(c *codec.Coder) {
	codec.Int(c, &x.TTL)
	codec.Uint(c, &x.Start)
}

// GetDeadline returns the position in the log before which the object is not deleted.
func (x Expiry) GetDeadline() Timestamp { return x.Start.Add(x.TTL) }

// GetRemaining returns the part of TTL that is left at position now, which is zero after the deadline.
func (x Expiry) GetRemaining(now Timestamp) time.Duration {
	if x.Start == 0 {
		return x.TTL
	}
	return min(max(x.GetDeadline().GetLogTime()-now.GetLogTime(), 0), x.TTL)
}

func decodeExpiry(encoded string) (expiry Expiry, isValid bool) {
	if len(encoded) <= len(clearedExpiry) {
		return Expiry{}, false
	}
	decoded := new(Expiry)
	err := codec.Decode([]byte(encoded), decoded)
	return *decoded, err == nil
}

// GetExpiry returns the object's expiry, with the change that its Attributes hold before a commit.
func (i *Info) GetExpiry() (_ Expiry, isFound bool) {
	return decodeExpiry(cmp.Or(i.Attributes.Fields.Get(tagExpiryChange), i.Fields.Get(tagExpiry)))
}

// DropExpiry gives i the effect of a rewrite.
func (i *Info) DropExpiry() {
	i.DropExpiryChange()
	if i.Fields.Get(tagExpiry) != "" {
		i.Fields = i.Fields.With(tagExpiry, "")
	}
}

// SetExpiry makes a mutation with these attributes give its object expiry. It needs protocol.V6.
func (a *Attributes) SetExpiry(expiry Expiry) {
	a.Fields = a.Fields.With(tagExpiryChange, string(codec.Append(nil, &expiry)))
}

// ResumeExpiry makes a mutation that restores saved give it the time that it had left at position at, if it had a TTL.
func (a *Attributes) ResumeExpiry(saved *Info, at Timestamp) {
	if expiry, isFound := saved.GetExpiry(); isFound {
		a.SetExpiry(Expiry{TTL: max(expiry.GetRemaining(at), time.Millisecond)})
	}
}

// ClearExpiry makes a mutation with these attributes remove its object's expiry. It needs protocol.V6.
func (a *Attributes) ClearExpiry() { a.Fields = a.Fields.With(tagExpiryChange, clearedExpiry) }

// ChangesExpiry reports whether SetExpiry or ClearExpiry has been called.
func (a *Attributes) ChangesExpiry() bool { return a.Fields.Get(tagExpiryChange) != "" }

// DropExpiryChange undoes SetExpiry and ClearExpiry.
func (a *Attributes) DropExpiryChange() {
	if a.ChangesExpiry() {
		a.Fields = a.Fields.With(tagExpiryChange, "")
	}
}

// KeepExpiryChange takes the result of SetExpiry or ClearExpiry from replaced, unless a has its own.
func (a *Attributes) KeepExpiryChange(replaced *Attributes) {
	if replaced.ChangesExpiry() && !a.ChangesExpiry() {
		a.Fields = a.Fields.With(tagExpiryChange, replaced.Fields.Get(tagExpiryChange))
	}
}

// ValidateTTL returns an error unless key may have ttl.
func ValidateTTL(key string, ttl time.Duration) error {
	switch {
	case ttl <= 0 || ttl > MaxTTL:
		return fmt.Errorf("TTL %v of key %.200q is not above 0 and at most %v: %w", ttl, key, MaxTTL, ErrInvalid)
	case IsDirectory(key):
		return fmt.Errorf("key %.200q is a directory, which cannot have a TTL: %w", key, ErrInvalid)
	case strings.HasPrefix(key, PolicyPrefix):
		return fmt.Errorf("key %.200q is a policy, which cannot have a TTL: %w", key, ErrInvalid)
	}
	return nil
}

func (m *Mutation) validateExpiry() error {
	// The bound keeps a deadline from overflowing.
	const maxStart = Timestamp(1) << 63
	encoded := m.Attributes.Fields.Get(tagExpiryChange)
	if encoded == "" || encoded == clearedExpiry {
		return nil
	}
	expiry, isValid := decodeExpiry(encoded)
	if !isValid || expiry.Start > maxStart || m.Kind == Delete || m.Kind == Relayout {
		return fmt.Errorf("TTL of key %.200q is malformed or belongs to a deletion: %w", m.Key, ErrInvalid)
	}
	return ValidateTTL(m.Key, expiry.TTL)
}

// updateExpiry follows the merge of the attributes of mutation into record. What discards
// the whole content also discards the expiry, unless it sets one.
func (e *evaluation) updateExpiry(record *Record, mutation *Mutation) {
	change := mutation.Attributes.Fields.Get(tagExpiryChange)
	if change == "" {
		if mutation.Kind == Put || mutation.Kind == Truncate && mutation.Number == 0 {
			record.DropExpiry()
		}
		return
	}
	record.DropExpiryChange()
	switch expiry, isSet := decodeExpiry(change); {
	case !isSet:
		change = ""
	case expiry.Start == 0 && !e.transaction.IsProvisional:
		change = string(codec.Append(nil, &Expiry{expiry.TTL, e.version}))
	}
	record.Fields = record.Fields.With(tagExpiry, change)
}

// GetEffectiveExpiry returns the expiry by which the record of key is deleted, or zero. The record may be nil.
// A retained version, or an open file without a name, has no such expiry.
func (r *Record) GetEffectiveExpiry(key string) Expiry {
	if r == nil || r.Fields == "" {
		return Expiry{}
	}
	expiry, isFound := decodeExpiry(r.Fields.Get(tagExpiry))
	if !isFound || IsRetainedKey(key) || IsRemovedKey(key) || strings.HasPrefix(key, UnlinkedPrefix) {
		return Expiry{}
	}
	return expiry
}

// The first byte of the value of tagExpired says what its timestamp is compared with.
const expiredByTTL, expiredByAge = "t", "a"

// NewExpiryDeletion returns a Delete that does nothing unless key still has the expiry which started at start.
// Its transaction gets StatusConflict before the deadline. It needs protocol.V6.
func NewExpiryDeletion(key string, start Timestamp) Mutation {
	return Mutation{Kind: Delete, Key: key, Fields: codec.Fields("").With(tagExpired, expiredByTTL+encodeTimestamp(start))}
}

// NewVersionDeletion returns a Delete that does nothing unless key still has version. It needs protocol.V6.
func NewVersionDeletion(key string, version Timestamp) Mutation {
	return Mutation{Kind: Delete, Key: key, Fields: codec.Fields("").With(tagExpired, expiredByAge+encodeTimestamp(version))}
}

// checkDeletion reports whether the Delete mutation applies to previous, which exists. One object that
// was renewed does not fail the deletions of the others in its transaction, as a condition would.
func (e *evaluation) checkDeletion(mutation *Mutation, previous *Record) (isDeleted bool, _ Status) {
	encoded := mutation.Fields.Get(tagExpired)
	if encoded == "" {
		return !e.isRetainedByPolicy(mutation.Key, previous), StatusApplied
	}
	expected, _ := decodeTimestamp(encoded[1:])
	if encoded[:1] != expiredByTTL {
		return previous.Version == expected && !e.isRetainedByPolicy(mutation.Key, previous), StatusApplied
	}
	expiry := previous.GetEffectiveExpiry(mutation.Key)
	if expiry.TTL == 0 || expiry.Start != expected {
		return false, StatusApplied
	}
	isDue := expiry.GetDeadline() <= e.version
	return isDue, requireTrue(isDue, StatusConflict)
}
