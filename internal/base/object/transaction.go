package object

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
)

// TransactionID makes retries of one transaction recognizable.
type TransactionID [2]uint64

// NewTransactionID returns a random ID.
func NewTransactionID() TransactionID { return TransactionID{rand.Uint64(), rand.Uint64()} }

// Code implements codec.Message.
func (t *TransactionID) Code(c *codec.Coder) {
	codec.Fixed64(c, &t[0])
	codec.Fixed64(c, &t[1])
}

// ConditionKind selects what a Condition tests.
type ConditionKind uint8

// The kinds of condition.
const (
	// IfVersion holds if the version equals Version; zero means absent.
	IfVersion ConditionKind = iota
	// IfExists holds if the key exists.
	IfExists
	// IfBytes holds if the object has exactly the bytes Data at offset Number.
	IfBytes
	// IfCounterAtLeast holds if the counter is at least Number. A counter is a
	// decimal integer in text; an absent or empty object counts as zero.
	IfCounterAtLeast
	// IfPrefixUnchanged holds if no key starting with Key changed after Version.
	IfPrefixUnchanged
	// IfFileID holds if the key exists and its FileID equals uint64(Number).
	IfFileID
	// IfGeneration holds if the key exists and its generation equals Version.
	IfGeneration
	// IfRevision guards a record that a node copied into the transaction. If
	// the revision differs from Version, the status is StatusStale.
	IfRevision
	// IfSize holds if the key exists and its size equals Number.
	IfSize
	// IfAccess is IfFileID, and also needs the mode and owner that EncodeAccess wrote to Data.
	IfAccess
	// IfUnreserved is IfFileID, and also fails while the object has a reservation.
	IfUnreserved
	conditionKindCount
)

// Condition is a predicate on the state before a transaction.
type Condition struct {
	Kind    ConditionKind
	Key     string
	Version Timestamp
	Number  int64
	Data    []byte
}

// Code implements codec.Message.
func (n *Condition) Code(c *codec.Coder) {
	codec.Uint(c, &n.Kind)
	codec.String(c, &n.Key)
	codec.Uint(c, &n.Version)
	codec.Int(c, &n.Number)
	codec.Bytes(c, &n.Data)
}

// IsDirectoryIdentity reports whether the condition needs a directory with a given FileID.
func (n *Condition) IsDirectoryIdentity() bool {
	return (n.Kind == IfFileID || n.Kind == IfAccess || n.Kind == IfUnreserved) && IsDirectory(n.Key)
}

// EncodeAccess returns the Data of an IfAccess condition.
func (a *Attributes) EncodeAccess() (data [12]byte) {
	binary.LittleEndian.PutUint32(data[0:], a.Mode)
	binary.LittleEndian.PutUint32(data[4:], a.UID)
	binary.LittleEndian.PutUint32(data[8:], a.GID)
	return data
}

// MutationKind selects what a Mutation does.
type MutationKind uint8

// The kinds of mutation. Put, Append and Add create a missing key and its
// missing parent directories. Patch, Truncate and SetAttributes need the key.
const (
	// Put replaces the object by Value.
	Put MutationKind = iota
	// Delete removes the key if it exists.
	Delete
	// Patch writes Value at offset Number.
	Patch
	// Append writes Value at the end. Its result is the offset written at.
	Append
	// Truncate sets the size to Number.
	Truncate
	// Add adds Number to a counter. Its result is the new count.
	Add
	// SetAttributes changes attributes only.
	SetAttributes
	// Relayout swaps the range at offset Number for Value, which holds the same
	// bytes, if the range still has digest Digest. Otherwise it does nothing.
	Relayout
	mutationKindCount
)

// IsCreating reports whether the kind creates a missing key.
func (k MutationKind) IsCreating() bool { return k == Put || k == Append || k == Add }

// Mutation is a change to one key. Later mutations see earlier ones.
type Mutation struct {
	Kind   MutationKind
	Key    string
	Number int64
	Value  Value
	// Attributes holds the fields in Mask and the extended attributes to change.
	// A mutation that creates the object also takes Mode, UID and GID from it.
	Attributes Attributes
	Mask       AttributeMask
	// FileID is the identity of an object that the mutation creates; zero
	// derives one from the key and the version. See RemovalFilter for that of a Delete.
	FileID uint64
	// Generation, if not zero, is the generation that a Put keeps for a moved file.
	Generation Timestamp
	// Overwrite selects what a Put on an existing key keeps.
	Overwrite Overwrite
	// ReusesBlocks says that Value was copied from a record that an IfRevision
	// condition guards, so the deadlines of its blocks do not apply.
	ReusesBlocks bool
	Digest       []byte
	// Fields holds the arguments that protocol.V5 and later versions added.
	Fields codec.Fields
}

// Code implements codec.Message.
func (m *Mutation) Code(c *codec.Coder) {
	m.Fields.Code(c)
	codec.Uint(c, &m.Kind)
	codec.String(c, &m.Key)
	codec.Int(c, &m.Number)
	m.Value.Code(c)
	m.Attributes.Code(c)
	codec.Uint(c, &m.Mask)
	codec.Uint(c, &m.FileID)
	codec.Uint(c, &m.Generation)
	codec.Uint(c, &m.Overwrite)
	codec.Bool(c, &m.ReusesBlocks)
	codec.Bytes(c, &m.Digest)
}

// isReplacing reports whether the mutation starts from a new object even if its key exists.
func (m *Mutation) isReplacing() bool { return m.Kind == Put && m.Overwrite != KeepAttributes }

// Hint supplies bytes that an executor needs for a byte condition or a counter
// and cannot read because they are in the block store. It is ignored unless the
// range of Key at Offset still has digest Digest.
type Hint struct {
	Key    string
	Offset int64
	Digest []byte
	Data   []byte
}

// Code implements codec.Message.
func (h *Hint) Code(c *codec.Coder) {
	codec.String(c, &h.Key)
	codec.Int(c, &h.Offset)
	codec.Bytes(c, &h.Digest)
	codec.Bytes(c, &h.Data)
}

// Transaction applies all of its mutations if all of its conditions hold.
//
// Every submission of one ID must carry the same Deadline and mutate the same
// keys; one that differs may count as another transaction. The first that ends
// with a status other than StatusStale or StatusExpired decides the outcome of all.
type Transaction struct {
	ID TransactionID
	// Deadline is the last log position at which the transaction may apply.
	Deadline Timestamp
	// WallTime, in nanoseconds since 1970, becomes the objects' change time.
	WallTime   int64
	Conditions []Condition
	Mutations  []Mutation
	Hints      []Hint
	// IsLegacy marks an entry from before wire protocol 4, which replays under the rules
	// that wrote it (H32). Its encoding ends before rulesVersion.
	IsLegacy bool
	// IsProvisional marks an evaluation by a client before the commit, which starts no TTL. It is not encoded.
	IsProvisional bool
	// ClusterVersion selects the rules of execution. It follows from the position in the log, and is not encoded.
	ClusterVersion protocol.Version
	// BatchTime is the wall time of the leader that ordered the transaction, or zero. It is part of the batch, and is not encoded.
	BatchTime int64
	// Checksum is a result of ComputeChecksum, or zero for none. It is not encoded. Whoever changes another field must replace it.
	Checksum uint64
}

// Code implements codec.Message.
func (t *Transaction) Code(c *codec.Coder) {
	t.ID.Code(c)
	codec.Uint(c, &t.Deadline)
	codec.Int(c, &t.WallTime)
	codec.Messages(c, &t.Conditions)
	codec.Messages(c, &t.Mutations)
	codec.Messages(c, &t.Hints)
	if c.IsDecoding() {
		t.IsLegacy = c.IsAtEnd()
	}
	if !t.IsLegacy {
		codec.FormatVersion(c, "transaction", rulesVersion)
	}
}

// rulesVersion identifies the current rules of execution.
const rulesVersion = 1

// Validate returns an error if the transaction is invalid in every state.
func (t *Transaction) Validate() error {
	count := len(t.Conditions) + len(t.Mutations)
	if count == 0 {
		return fmt.Errorf("transaction has no condition and no mutation: %w", ErrInvalid)
	}
	if err := CheckOperationCount(count, true, len(t.Mutations), func(index int) *Mutation { return &t.Mutations[index] }); err != nil {
		return err
	}
	for index := range t.Conditions {
		if err := t.Conditions[index].validate(); err != nil {
			return fmt.Errorf("condition %d: %w", index, err)
		}
	}
	restoreCount := 0
	for index := range t.Mutations {
		m := &t.Mutations[index]
		if err := cmp.Or(m.validate(), m.validatePolicy(t.mayChangePolicy(index)), m.validateRetention(), m.validateExpiry()); err != nil {
			return fmt.Errorf("mutation %d: %w", index, err)
		}
		if m.GetRestoredVersion() != 0 {
			restoreCount++
		}
	}
	if restoreCount > MaxRestoreCount {
		return fmt.Errorf("transaction restores %d objects, limit %d: %w", restoreCount, MaxRestoreCount, ErrTooLarge)
	}
	for _, hint := range t.Hints {
		if err := validateOffset(hint.Offset); err != nil {
			return fmt.Errorf("hint for key %q: %w", hint.Key, err)
		}
	}
	return nil
}

// CheckOperationCount returns ErrTooLarge if count exceeds MaxOperationCount, unless allowsBulk and MaxBulkOperationCount
// applies to the mutationCount results of getMutation.
func CheckOperationCount(count int, allowsBulk bool, mutationCount int, getMutation func(index int) *Mutation) error {
	if count <= MaxOperationCount {
		return nil
	}
	for index := 0; allowsBulk && index < mutationCount; index++ {
		kind := getMutation(index).Kind
		allowsBulk = kind == Put || kind == Delete || kind == SetAttributes
	}
	limit := MaxOperationCount
	if allowsBulk {
		limit = MaxBulkOperationCount
	}
	if count > limit {
		return fmt.Errorf("transaction has %d operations, limit %d: %w", count, limit, ErrTooLarge)
	}
	return nil
}

func validateOffset(offset int64) error {
	if offset < 0 {
		return fmt.Errorf("offset %d is negative: %w", offset, ErrInvalid)
	}
	if offset > MaxObjectSize {
		return fmt.Errorf("offset %d exceeds the object size limit %d: %w", offset, int64(MaxObjectSize), ErrTooLarge)
	}
	return nil
}

func (n *Condition) validate() error {
	switch {
	case n.Kind >= conditionKindCount:
		return fmt.Errorf("unknown kind %d: %w", n.Kind, ErrInvalid)
	case n.Kind == IfPrefixUnchanged && n.Key == "":
		return nil
	case n.Kind == IfBytes:
		if err := validateOffset(n.Number); err != nil {
			return err
		}
	}
	return ValidateKey(GetObjectKey(n.Key))
}

func (m *Mutation) validate() error {
	if m.Kind >= mutationKindCount {
		return fmt.Errorf("unknown kind %d: %w", m.Kind, ErrInvalid)
	}
	if m.Overwrite >= overwriteCount {
		return fmt.Errorf("unknown overwrite rule %d: %w", m.Overwrite, ErrInvalid)
	}
	if len(m.Value) > MaxExtentCount {
		return fmt.Errorf("value has %d extents, limit %d: %w", len(m.Value), MaxExtentCount, ErrTooLarge)
	}
	if size := m.Attributes.GetExtendedSize(); size > MaxAttributesSize {
		return fmt.Errorf("extended attributes have %d bytes, limit %d: %w", size, MaxAttributesSize, ErrTooLarge)
	}
	if m.Kind != Add {
		if err := validateOffset(m.Number); err != nil {
			return err
		}
	}
	return ValidateKey(GetObjectKey(m.Key))
}
