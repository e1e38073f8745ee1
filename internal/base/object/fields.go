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
	// tagCommitDelay holds the seconds by which Info.GetCommitSecond exceeds the second of ChangeTime.
	tagCommitDelay codec.Tag = 8
	// tagReadReservation holds a ReadReservation, in an Info and in a Relayout that changes nothing else.
	tagReadReservation codec.Tag = 9
)

// The cluster version from which a new transaction may have a tag.
var (
	mutationTagVersions  = map[codec.Tag]protocol.Version{tagContentHistory: protocol.V5, tagReadReservation: protocol.V5, tagUnconditional: protocol.V5}
	attributeTagVersions = map[codec.Tag]protocol.Version{}
	extentTagVersions    = map[codec.Tag]protocol.Version{}
)

// CheckClusterVersion returns an error unless every node of a cluster at clusterVersion can execute
// the transaction. It applies at admission, so executors need no version to use what passed it.
func (t *Transaction) CheckClusterVersion(clusterVersion protocol.Version) error {
	for index := range t.Conditions {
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
