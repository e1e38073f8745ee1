package client

import (
	"tierstore.example/tierstore/internal/clientcore"
)

// Condition is a predicate on the state immediately before a transaction.
type Condition clientcore.Condition

// IfVersion holds if key has version; zero means that key is absent.
func IfVersion(key string, version Version) Condition {
	return Condition(clientcore.IfVersion(key, version))
}

// IfAbsent holds if key does not exist.
func IfAbsent(key string) Condition { return Condition(clientcore.IfAbsent(key)) }

// IfExists holds if key exists.
func IfExists(key string) Condition { return Condition(clientcore.IfExists(key)) }

// IfBytes holds if the object has exactly data at offset.
func IfBytes(key string, offset int64, data []byte) Condition {
	return Condition(clientcore.IfBytes(key, offset, data))
}

// IfSize holds if key exists and has size bytes.
func IfSize(key string, size int64) Condition { return Condition(clientcore.IfSize(key, size)) }

// IfCounterAtLeast holds if the counter at key is at least minimum. A counter
// is a decimal integer in text; an absent or empty object counts as zero.
func IfCounterAtLeast(key string, minimum int64) Condition {
	return Condition(clientcore.IfCounterAtLeast(key, minimum))
}

// IfPrefixUnchanged holds if no key that starts with prefix changed after
// since, which is a ListPage.Timestamp at most 30 seconds old.
func IfPrefixUnchanged(prefix string, since Version) Condition {
	return Condition(clientcore.IfPrefixUnchanged(prefix, since))
}

// IfFileID holds if key exists and has fileID.
func IfFileID(key string, fileID uint64) Condition {
	return Condition(clientcore.IfFileID(key, fileID))
}

// IfAccess holds if key exists and has the FileID, mode and owner of info.
func IfAccess(key string, info Info) Condition {
	return Condition(clientcore.IfAccess(key, convert[clientcore.Info](info)))
}

// IfGeneration holds if key exists and has generation.
func IfGeneration(key string, generation Version) Condition {
	return Condition(clientcore.IfGeneration(key, generation))
}
