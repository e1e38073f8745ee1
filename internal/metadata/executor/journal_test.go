package executor

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
)

func listItems(l *versionLog, after object.Timestamp) (items []string) {
	for version, payload := range l.iterateAfter(after) {
		items = append(items, fmt.Sprint(version, ":", len(payload)))
	}
	return items
}

// Each version has three items, and a segment holds about two versions.
func TestVersionLogRangesSurviveRestore(t *testing.T) {
	var original, restored versionLog
	for index := range 60 {
		appendItem(&original, object.Timestamp(1+index/3), strings.Repeat("x", segmentSize/5+index))
	}
	for after := object.Timestamp(0); after < 20; after += 5 {
		for _, part := range original.getRange(after, after+5) {
			if err := restored.restoreSegment(part.data); err != nil || restored.segments[len(restored.segments)-1].last != part.last {
				t.Fatalf("restoreSegment of the segment that ends at %d returned %v", part.last, err)
			}
		}
	}
	restored.dropThrough(7)
	if actual, expected := listItems(&restored, 7), listItems(&original, 7); len(expected) != 39 || fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Errorf("items after version 7 are %v, expected the 39 items %v", actual, expected)
	}
}

func FuzzRestoreSegment(f *testing.F) {
	var seed versionLog
	appendItem(&seed, 5, "key")
	f.Add(seed.segments[0].data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var l versionLog
		if l.restoreSegment(data) != nil {
			return
		}
		for version, payload := range l.iterateAfter(0) {
			if version > l.segments[0].last || !bytes.Contains(data, payload) {
				t.Errorf("item at version %d is outside the segment", version)
			}
		}
		l.getRange(0, 1<<32)
	})
}

func FuzzDecision(f *testing.F) { codectest.FuzzMessage(f, decision{Deadline: 1, DecidingSlots: 2}) }

func FuzzStoreHeader(f *testing.F) {
	codectest.FuzzMessage(f, storeHeader{Format: formatVersion, Timestamp: 1, Slots: 3})
}

func FuzzGroupSummaries(f *testing.F) { codectest.FuzzMessage(f, groupSummaries{{Hash: 1}}) }

func FuzzLegacyChunk(f *testing.F) {
	codectest.FuzzMessage(f, legacyChunk{Changes: []legacyChange{{1, "key"}}, Decisions: []decision{{Deadline: 1}}, Verdicts: []Verdict{{Version: 1}}})
}
