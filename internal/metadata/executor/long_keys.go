package executor

import (
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// The change log and the prefix index keep each written key for MaxTransactionLifetime.
// The rate of execution bounds that memory for short keys, but one long key can bring
// 512 KiB of markers. So long keys have a budget, which admission enforces.
const maxShortKeyLength, maxShortKeyDepth = 256, 32

// Bulk transactions write keys several times as fast, so each of their keys counts beyond maxFreeKeyLength.
const maxFreeKeyLength = 64

// maxBulkKeyBurst is short because bulk writes at full speed delay other commits.
const maxBulkKeyBurst = 5 * time.Second

// GetKeyBudgetDelay returns how long transaction must wait at now, given Progress.KeyBudgetFullAt. Deletions
// never wait, because earlier writes bound them. Nor do relayouts, which the change log omits, and many
// writes of one key.
func GetKeyBudgetDelay(transaction *object.Transaction, now, budgetFullAt object.Timestamp) time.Duration {
	spent := budgetFullAt.GetLogTime() - now.GetLogTime()
	if spent <= maxBulkKeyBurst {
		return 0
	}
	keyCount, previous, delay := 0, "", time.Duration(0)
	for index := range transaction.Mutations {
		m := &transaction.Mutations[index]
		if len(m.Key) <= maxFreeKeyLength || m.Kind == object.Delete || m.Kind == object.Relayout || m.Key == previous {
			continue
		}
		keyCount, previous = keyCount+1, m.Key
		if keyCount > maxUnslicedCount {
			return spent - maxBulkKeyBurst
		}
		if isLongKey(m.Key) {
			delay = max(0, spent-object.MaxTransactionLifetime)
		}
	}
	return delay
}

func isLongKey(key string) bool {
	return len(key) > maxShortKeyLength || len(key) > 2*maxShortKeyDepth && strings.Count(key, "/") > maxShortKeyDepth
}

// longKeyBudget is a leaky bucket in log time, which drains in MaxTransactionLifetime.
type longKeyBudget struct {
	// addedSize is the bytes since the last call of update, and version the last of their writes.
	addedSize int64
	version   object.Timestamp
	emptyAt   time.Duration
}

func (b *longKeyBudget) addKey(key string, version object.Timestamp, isBulk bool) {
	b.version = version
	if isLongKey(key) {
		b.addedSize += int64(len(key))
	} else if isBulk {
		b.addedSize += int64(max(0, len(key)-maxFreeKeyLength))
	}
}

// update returns the timestamp at which a bucket of capacity bytes is empty.
func (b *longKeyBudget) update(capacity int64) object.Timestamp {
	if b.addedSize > 0 {
		share := float64(b.addedSize) / float64(capacity)
		b.emptyAt = max(b.emptyAt, b.version.GetLogTime()) + time.Duration(share*float64(object.MaxTransactionLifetime))
		b.addedSize = 0
	}
	return object.NewTimestamp(b.emptyAt)
}

// getLongKeyCapacity returns the bytes of long keys that may be written in MaxTransactionLifetime.
func (t *table) getLongKeyCapacity() int64 {
	const minCapacity = 8 << 20
	return max(t.getHistoryLimit()/2, minCapacity)
}
