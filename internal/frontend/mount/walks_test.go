package mount

import (
	"strings"
	"testing"
)

func TestH14OnlyTheSameCallUsesTheResultsOfAWalk(t *testing.T) {
	const threadID, otherReply = 7, "-"
	for steps, expected := range map[string]bool{
		"a/b a/b/f": true, "a/b/f": true, "a/b a/b/f a/b/f": true,
		"a a/b a/b/f": false, "a/c a/b/f": false, "a/b/f a/b/f a/b/f": false, "a/b - a/b/f": false,
		"a/b a/b/f a/b a/b/f": false, "a/b/f - a/b/f": false,
	} {
		table := new(walkTable)
		table.addWalk(&walk{threadID: threadID, path: "a/b/f", walkedLength: len("a")})
		if table.continueWalk(threadID+walkSlotCount, "", "a/b/f") != nil {
			t.Error("another thread of the same slot gets the results")
		}
		actual := false
		for step := range strings.FieldsSeq(steps) {
			if step == otherReply {
				table.endWalk(threadID)
			} else {
				actual = table.continueWalk(threadID, "", step) != nil
			}
		}
		if actual != expected {
			t.Errorf("the last lookup of %q gets the results = %t, expected %t", steps, actual, expected)
		}
	}
}

func TestWalkNeedsAnUnambiguousPosition(t *testing.T) {
	for path, expected := range map[string]string{
		"/m/d/f": "d f", "../d//./e/f": "d e f", "d": "d", "/d/d/f": "", "/m/d/../f": "", "/m/e": "", "": "",
	} {
		actual := strings.Join(findNames(path, "d"), " ")
		if actual != expected {
			t.Errorf("findNames(%q, \"d\") = %q, expected %q", path, actual, expected)
		}
	}
}
