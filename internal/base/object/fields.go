package object

import (
	"fmt"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
)

// The tags of the fields of Info, Attributes, Extent and Mutation. They are part of the stored formats.
const (
	// tagContentHistory holds a ContentHistory, in an Info and in the Put of a move.
	tagContentHistory codec.Tag = 1
	// tagIndependentWrite holds the results of Info.GetIndependentWrite.
	tagIndependentWrite codec.Tag = 2
	// tagUnconditional marks a mutation that does not depend on the content of its key.
	tagUnconditional codec.Tag = 3
	// tagProvisional marks an Info that a client has computed before the commit. It is never stored or sent.
	tagProvisional codec.Tag = 4
	// tagCommitDelay holds the seconds by which Info.GetCommitSecond exceeds the second of ChangeTime.
	tagCommitDelay codec.Tag = 8
	// tagReadReservation holds a ReadReservation, in an Info and in a Relayout that changes nothing else.
	tagReadReservation codec.Tag = 9
	// tagCommitAdvance holds the seconds by which the second of ChangeTime exceeds Info.GetCommitSecond. It needs protocol.V6.
	tagCommitAdvance codec.Tag = 10
	// tagPolicy holds a Policy, in the Attributes of its record and of the mutations that change it.
	tagPolicy codec.Tag = 16
	// tagRetainedEnd holds the result of Info.GetRetainedEnd.
	tagRetainedEnd codec.Tag = 17
	// tagRestore holds the argument of Mutation.MarkRestore.
	tagRestore codec.Tag = 18
	// tagOriginalVersion holds the version of a restore and the results of Info.GetOriginalVersion and GetOriginalFileID for it.
	tagOriginalVersion codec.Tag = 19
	// tagExpiry holds an Expiry, in an Info.
	tagExpiry codec.Tag = 24
	// tagExpiryChange holds the new Expiry or clearedExpiry, in the Attributes of a mutation. No record has it.
	tagExpiryChange codec.Tag = 25
	// tagExpired holds the state that the key of a Delete must still have. See checkDeletion.
	tagExpired codec.Tag = 26
)

// The cluster version from which a new transaction may have a tag.
var (
	mutationTagVersions = map[codec.Tag]protocol.Version{
		tagContentHistory: protocol.V5, tagReadReservation: protocol.V5, tagUnconditional: protocol.V5,
		tagRestore: protocol.V6, tagExpired: protocol.V6,
	}
	attributeTagVersions = map[codec.Tag]protocol.Version{tagPolicy: protocol.V6, tagExpiryChange: protocol.V6}
	extentTagVersions    = map[codec.Tag]protocol.Version{}
)

// CheckClusterVersion returns an error unless every node of a cluster at clusterVersion can execute
// the transaction. It applies at admission, so executors need no version to use what passed it.
func (t *Transaction) CheckClusterVersion(clusterVersion protocol.Version) error {
	for index := range t.Conditions {
		if clusterVersion < protocol.V6 && IsRetainedKey(t.Conditions[index].Key) {
			return NewNotFinalizedError("a snapshot", protocol.V6, clusterVersion)
		}
		if n := &t.Conditions[index]; clusterVersion < protocol.V5 && n.Kind == IfPrefixUnchanged && n.Number == CoversOnlyEntries {
			return NewNotFinalizedError(fmt.Sprintf("condition %d, on the entries of a directory,", index), protocol.V5, clusterVersion)
		}
	}
	for index := range t.Mutations {
		if err := t.Mutations[index].checkClusterVersion(clusterVersion); err != nil {
			return fmt.Errorf("mutation %d: %w", index, err)
		}
	}
	return nil
}

func (m *Mutation) checkClusterVersion(clusterVersion protocol.Version) error {
	// An older node would send a retained key to another partition.
	if clusterVersion < protocol.V6 && (m.ChangesPolicy() || IsRetainedKey(m.Key)) {
		return NewNotFinalizedError("a snapshot", protocol.V6, clusterVersion)
	}
	if clusterVersion < protocol.V6 && m.Attributes.ChangesExpiry() {
		return NewNotFinalizedError("a TTL", protocol.V6, clusterVersion)
	}
	err := checkTags("mutation", m.Fields, mutationTagVersions, clusterVersion)
	if err == nil {
		err = checkTags("attribute", m.Attributes.Fields, attributeTagVersions, clusterVersion)
	}
	for index := 0; index < len(m.Value) && err == nil; index++ {
		err = checkTags("extent", m.Value[index].Fields, extentTagVersions, clusterVersion)
	}
	return err
}

func checkTags(owner string, fields codec.Fields, versions map[codec.Tag]protocol.Version, clusterVersion protocol.Version) error {
	for tag := range fields.All() {
		required, isKnown := versions[tag]
		if !isKnown {
			return fmt.Errorf("%s field has the unknown tag %d: %w", owner, tag, ErrInvalid)
		}
		if clusterVersion < required {
			return NewNotFinalizedError(fmt.Sprintf("%s field with tag %d", owner, tag), required, clusterVersion)
		}
	}
	return nil
}

// NewNotFinalizedError reports that feature needs a cluster version that the cluster has not reached.
func NewNotFinalizedError(feature string, required, clusterVersion protocol.Version) error {
	return fmt.Errorf("%s needs cluster version %d, and the cluster has %d; upgrade every node and run `tierstore cluster finalize`: %w",
		feature, required, clusterVersion, ErrInvalid)
}
