package executor

import (
	"cmp"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// Any put may have to create its ancestors, so the top directory's partition would take part in
// all of them. A batch therefore lists each parent directory once, in an Ordered that precedes
// its transactions. Only an executor that may lack a marker reads which transactions create it.

// batchParents belongs to the Ordered whose Creations are the parent directories of a batch.
type batchParents struct {
	// creators holds parentDirectory.creators for each of the Creations.
	creators     [][]byte
	creatorCount int
	// wallTime is that of the batch's preamble.
	wallTime int64
	// isDirectoryDeleted says that the batch deletes a marker that this process may own.
	isDirectoryDeleted bool
}

// decodedCreator is a creator of directory.
type decodedCreator struct {
	creator
	directory string
}

// creatorDecoder appends the creators of directory to decoded.
type creatorDecoder struct {
	directory string
	decoded   []decodedCreator
}

// Code implements codec.Message, for decoding only.
func (d *creatorDecoder) Code(c *codec.Coder) {
	for !c.IsAtEnd() {
		d.decoded = append(d.decoded, decodedCreator{directory: d.directory})
		d.decoded[len(d.decoded)-1].Code(c)
	}
}

// decodeCreators returns, in order and without their operations, the transactions that summary stands for.
func decodeCreators(summary *Ordered) (transactions []Ordered, err error) {
	decoder := creatorDecoder{decoded: make([]decodedCreator, 0, len(summary.Creations))}
	for index, encoded := range summary.parents.creators {
		decoder.directory = summary.Creations[index].Directory
		err = codec.Decode(encoded, &decoder)
		if err != nil {
			return nil, fmt.Errorf("creators of %q at version %d: %w", decoder.directory, summary.Version, err)
		}
	}
	slices.SortFunc(decoder.decoded, func(a, b decodedCreator) int {
		return cmp.Or(cmp.Compare(a.batchIndex, b.batchIndex), cmp.Compare(a.creationIndex, b.creationIndex))
	})
	creations := make([]object.Creation, 0, len(decoder.decoded))
	for index, decoded := range decoder.decoded {
		if index == 0 || decoded.batchIndex != decoder.decoded[index-1].batchIndex {
			transactions = append(transactions, Ordered{
				Transaction: object.Transaction{
					WallTime: summary.parents.wallTime + decoded.wallTimeDelta, ClusterVersion: summary.ClusterVersion,
				},
				Route:     Route{DecidingSlots: decoded.decidingSlots},
				Version:   summary.Version + object.Timestamp(decoded.batchIndex),
				checkUses: decoded.checkUses,
			})
		}
		last := &transactions[len(transactions)-1]
		creation := object.Creation{Directory: decoded.directory, UID: decoded.uid, GID: decoded.gid}
		*extendTail(&creations, &last.Creations) = creation
	}
	return transactions, nil
}

// mayLackParent reports whether a marker of this partition may be missing at any version of summary's batch.
func (e *Executor) mayLackParent(summary *Ordered) bool {
	start := task{Ordered: summary, executor: e, isSliced: summary.isExpensive(e.config.SliceCost)}
	for marker := range summary.iterateMarkers() {
		if e.OwnsKey(marker) && (summary.parents.isDirectoryDeleted || !start.isDirectorySettled(marker)) {
			return true
		}
	}
	return false
}

// admitInOrder admits the next item of the inbox, and the creators that precede it.
func (e *Executor) admitInOrder(next *Ordered) {
	x := &e.execution
	e.admitCreators(next.Version - 1)
	switch {
	case next.parents != nil:
		if e.mayLackParent(next) && x.err == nil {
			x.creators, x.err = decodeCreators(next)
		}
		x.err = cmp.Or(next.verify(nil), x.err)
	case len(x.creators) > 0 && x.creators[0].Version == next.Version:
		// Other executors share next.
		merged := *next
		merged.Creations, x.creators = x.creators[0].Creations, x.creators[1:]
		e.admitTransaction(&merged)
	default:
		e.admitTransaction(next)
	}
}

func (e *Executor) admitCreators(through object.Timestamp) {
	x := &e.execution
	for ; len(x.creators) > 0 && x.creators[0].Version <= through; x.creators = x.creators[1:] {
		e.admitTransaction(&x.creators[0])
	}
}

// countAdmissible returns how many of queued one run may admit if the window has room for taskCount tasks.
func countAdmissible(queued []*Ordered, taskCount int) (count int) {
	for ; count < min(len(queued), runLength) && taskCount > 0; count++ {
		taskCount--
		if parents := queued[count].parents; parents != nil {
			taskCount -= min(parents.creatorCount, object.MaxBatchLength)
		}
	}
	return count
}
