package mount

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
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

func TestEarlierStateTakesNothingBack(t *testing.T) {
	file := clientcore.Info{FileID: 1, Version: 2, Generation: 2, Size: 3}
	opened := []*openFile{{}}
	for name, testCase := range map[string]struct {
		result           clientcore.Info
		child            *node
		directoryVersion clientcore.Version
		expected         bool
	}{
		"unknown name":      {file, nil, 0, true},
		"absent name":       {clientcore.Info{}, nil, 0, true},
		"changed directory": {file, nil, 1, false},
		"created since":     {clientcore.Info{}, &node{Address: fstree.Address{FileID: 1}}, 0, false},
		"replaced since":    {file, &node{Address: fstree.Address{FileID: 9}}, 0, false},
		"open, unchanged":   {file, &node{Address: fstree.Address{FileID: 1}, openFiles: opened, generation: 2, size: 3}, 0, true},
		"open, appended":    {file, &node{Address: fstree.Address{FileID: 1}, openFiles: opened, generation: 2, size: 4}, 0, false},
		"open, rewritten":   {file, &node{Address: fstree.Address{FileID: 1}, openFiles: opened, generation: 5, size: 3}, 0, false},
	} {
		parent := newNode(rootNodeID, nil, unix.S_IFDIR, fstree.Address{})
		parent.directory.info.Version = testCase.directoryVersion
		parent.children = map[string]*node{"f": testCase.child}
		actual := new(nodeTable).acceptsEarlierState(&location{parent: parent, name: "f"},
			&fstree.Record{Info: testCase.result})
		if actual != testCase.expected {
			t.Errorf("%s: acceptsEarlierState = %t, expected %t", name, actual, testCase.expected)
		}
	}
}
