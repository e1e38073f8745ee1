package object

import (
	"fmt"
	"iter"
	"strings"
	"time"
)

// Limits that every replica enforces identically.
const (
	// MaxKeyLength is the longest key in bytes.
	MaxKeyLength = 4096
	// MaxKeyDepth is the largest number of slashes in a key.
	MaxKeyDepth = 256
	// MaxObjectSize is the largest object in bytes.
	MaxObjectSize = 1 << 40
	// MaxInlineSize is the largest value that travels in the log by default.
	MaxInlineSize = 64 << 10
	// MaxRecordInlineSize bounds the bytes of one object that await destaging.
	MaxRecordInlineSize = 4 << 20
	// MaxExtentCount bounds the extents of one object.
	MaxExtentCount = 1 << 18
	// legacyMaxExtentCount is MaxExtentCount for a Transaction with IsLegacy.
	legacyMaxExtentCount = 1 << 16
	// MaxRelayoutExtentCount bounds the extents that one Relayout replaces.
	MaxRelayoutExtentCount = 64
	// MaxAttributesSize bounds the extended attributes of one object in bytes.
	MaxAttributesSize = 64 << 10
	// MaxAttributeCount bounds the number of extended attributes of one object.
	MaxAttributeCount = 1024
	// MaxTransactionCost bounds Transaction.GetCost at admission.
	MaxTransactionCost = 256 << 20
	// MaxTransactionSize bounds an encoded transaction in bytes.
	MaxTransactionSize = 8 << 20
	// MaxOperationCount bounds the conditions plus mutations of a transaction.
	MaxOperationCount = 32768
	// MaxBulkOperationCount replaces it, from protocol.V6 on, for a transaction that only puts, deletes and sets attributes, such as the rename
	// of a directory. Such a transaction adds no extent to an existing object, and MaxTransactionCost bounds its work.
	MaxBulkOperationCount = 100_000
	// MaxListLimit is the largest number of entries in one page.
	MaxListLimit = 10000
	// MaxTransactionLifetime bounds a transaction's deadline and the age of a
	// prefix condition, in log time.
	MaxTransactionLifetime = 30 * time.Second
)

// ValidateKey returns an error unless key can name an object.
func ValidateKey(key string) error {
	switch {
	case key == "":
		return fmt.Errorf("key is empty: %w", ErrInvalid)
	case len(key) > MaxKeyLength:
		return fmt.Errorf("key %.40q... has %d bytes, limit %d: %w", key, len(key), MaxKeyLength, ErrTooLarge)
	case len(key) > MaxKeyDepth && strings.Count(key, "/") > MaxKeyDepth:
		return fmt.Errorf("key %.40q... has more than %d slashes: %w", key, MaxKeyDepth, ErrTooLarge)
	}
	return nil
}

// IsDirectory reports whether key names a directory marker.
func IsDirectory(key string) bool { return strings.HasSuffix(key, "/") }

// IterateParents yields the directory markers above key, outermost first.
func IterateParents(key string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for index := range len(key) - 1 {
			if key[index] == '/' && !yield(key[:index+1]) {
				return
			}
		}
	}
}

// GetPrefixEnd returns the lowest key above every key that starts with prefix,
// or "" if there is none.
func GetPrefixEnd(prefix string) string {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			return prefix[:index] + string([]byte{prefix[index] + 1})
		}
	}
	return ""
}

// GetParent returns the marker of the directory that holds key, or "" at the top level.
func GetParent(key string) string {
	return key[:strings.LastIndexByte(strings.TrimSuffix(key, "/"), '/')+1]
}

// GetDirectoryPrefix returns the prefix of the entries of the directory path, which may
// end in a slash. The root has the empty path and the empty prefix.
func GetDirectoryPrefix(path string) string {
	if path == "" || IsDirectory(path) {
		return path
	}
	return path + "/"
}
