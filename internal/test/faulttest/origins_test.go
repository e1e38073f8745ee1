package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/dev/history"
)

var readKindNames = map[requestKind]string{
	kindRead: "a read by key", kindSnapshot: "a snapshot", kindTransaction: "a transaction",
	kindConditionalDelete: "a conditional delete", kindDescriptorRead: "pread on an open descriptor",
	kindLockedUpdate: "pread under flock", kindSlowLockedUpdate: "pread under flock",
	kindSendfile: "open and sendfile", kindDescriptorSendfile: "sendfile on an open descriptor",
}

type writeOrigin struct {
	key         history.Key
	sessionName string
	callTime    time.Duration
}

// describeOrigins names the write of key that each range of data comes from.
func (r *recorder) describeOrigins(key history.Key, data []byte) string {
	const minMatchLength = 8
	var parts []string
	for start, end := 0, 0; start < len(data); start = end {
		var description string
		for value, stored := range r.origins.Range {
			origin := stored.(writeOrigin)
			if origin.key != key {
				continue
			}
			written, matchEnd := encodeValue(key, value.(history.Value)), start
			for matchEnd < min(len(data), len(written)) && data[matchEnd] == written[matchEnd] {
				matchEnd++
			}
			if matchEnd > end {
				end = matchEnd
				description = fmt.Sprintf("value %d (%d bytes, sent by %s at %v)", value, len(written), origin.sessionName, origin.callTime)
			}
		}
		if end-start < minMatchLength {
			end, description = len(data), "no write"
		}
		parts = append(parts, fmt.Sprintf("[%d, %d) from %s", start, end, description))
	}
	return strings.Join(parts, ", ")
}

func TestTornValueReportNamesItsWrites(t *testing.T) {
	var r recorder
	r.origins.Store(history.Value(1), writeOrigin{4, "first", time.Second})
	r.origins.Store(history.Value(16), writeOrigin{4, "second", 2 * time.Second})
	actual := r.describeOrigins(4, slices.Concat(encodeValue(4, 1), encodeValue(4, 16)[512:], make([]byte, 100)))
	const expected = "[0, 512) from value 1 (512 bytes, sent by first at 1s), " +
		"[512, 102400) from value 16 (102400 bytes, sent by second at 2s), [102400, 102500) from no write"
	if actual != expected {
		t.Errorf("describeOrigins = %q, expected %q", actual, expected)
	}
}
