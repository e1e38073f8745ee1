package object

import (
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
)

const (
	// RemovedPrefix starts the keys of the files that have lost their name and may still be open.
	RemovedPrefix = ReservedPrefix + "removed/"
	// RemovalRetention is the log time for which a Removal may be put under RemovedPrefix.
	RemovalRetention = 20 * time.Second
	// SweepKey is written before blocks are deleted within RemovalRetention of their scan.
	// A Removal before its version may have lost its blocks.
	SweepKey = ReservedPrefix + "admin/sweep"
)

// IsRemovedKey reports whether key starts with RemovedPrefix.
func IsRemovedKey(key string) bool { return strings.HasPrefix(key, RemovedPrefix) }

// Removal is the last state of a file or directory that a transaction has deleted or replaced.
type Removal struct {
	Key    string
	Record Record
	// Version is that of the transaction.
	Version Timestamp
	// WasRead says that the transaction was conditioned on more than the file's identity.
	WasRead bool
}

// Code implements codec.Message.
func (r *Removal) Code(c *codec.Coder) {
	codec.String(c, &r.Key)
	r.Record.Code(c)
	codec.Uint(c, &r.Version)
	codec.Bool(c, &r.WasRead)
}

// RemovalFilter selects the removals among the writes of Transaction.
type RemovalFilter struct {
	Transaction *Transaction

	isIndexed          bool
	movedFileIDs       map[uint64]bool
	readKeys           map[string]bool
	hasPrefixCondition bool
}

// GetRemoval returns nil unless write, at version, removes the object previous. A Delete
// with a FileID is a part of the move of that object, and removes nothing.
func (f *RemovalFilter) GetRemoval(previous *Record, write KeyedRecord, version Timestamp) *Removal {
	if previous == nil || !ChangesEntry(previous, write.Record) || strings.HasPrefix(write.Key, ReservedPrefix) {
		return nil
	}
	if !f.isIndexed {
		f.indexOperations()
	}
	if f.movedFileIDs[previous.FileID] {
		return nil
	}
	return &Removal{strings.Clone(write.Key), *previous, version, f.hasPrefixCondition || f.readKeys[write.Key]}
}

func (f *RemovalFilter) indexOperations() {
	f.isIndexed, f.movedFileIDs, f.readKeys = true, make(map[uint64]bool), make(map[string]bool)
	for index := range f.Transaction.Mutations {
		mutation := &f.Transaction.Mutations[index]
		if mutation.Kind == Delete && mutation.FileID != 0 {
			f.movedFileIDs[mutation.FileID] = true
		}
	}
	for _, condition := range f.Transaction.Conditions {
		switch condition.Kind {
		case IfExists, IfFileID, IfAccess, IfUnreserved:
		case IfPrefixUnchanged:
			f.hasPrefixCondition = true
		default:
			f.readKeys[condition.Key] = true
		}
	}
}
