package kernelcache

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
	"tierstore.example/tierstore/internal/test/virtualtime"
)

func TestExcludeReads(t *testing.T) {
	var pages pageCache
	for _, requested := range []readpass.Range{{End: 20}, {Start: 40, End: 50}, {Start: 45, End: 60}, {Start: 200, End: 300}} {
		pages.addRead(&pageRead{Range: requested})
	}
	actual := fmt.Sprint(pages.excludeReads(readpass.Range{Start: 10, End: 100}))
	if actual != "[{20 40} {60 100}]" {
		t.Errorf("excludeReads({10 100}) = %s, expected [{20 40} {60 100}]", actual)
	}
}

func TestNotificationsAndShortReadsExcludeEachOther(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		var pages pageCache
		var isSent atomic.Bool
		require.NoError(t, pages.beginShrink())
		go pages.runNotification(func() {
			isSent.Store(true)
			require.ErrorIs(t, pages.beginShrink(), unix.ESTALE, "a short read during a notification")
		})
		time.Sleep(time.Second)
		if isSent.Load() {
			t.Error("a notification was sent before the kernel had applied a short read")
		}
		pages.endShrink()
		time.Sleep(time.Second)
		require.ErrorIs(t, pages.beginShrink(), unix.ESTALE, "the first short read after a notification")
		require.NoError(t, pages.beginShrink())
	})
}

func TestSeekCancelsOnlyAnEarlierPoll(t *testing.T) {
	var poll pollState
	appliedCount := 0
	poll.beginRead()
	require.NoError(t, poll.cancelPoll(fstree.BackgroundTask{Ctx: t.Context()}))
	poll.applyResult(func() { t.Error("a size from before the seek was applied") })
	poll.beginRead()
	poll.applyResult(func() { appliedCount++ })
	if appliedCount != 1 {
		t.Errorf("a later poll was applied %d times, expected once", appliedCount)
	}
}

func TestEachMountPointListingIsNew(t *testing.T) {
	var cache mountPointCache
	require.Empty(t, cache.getPaths(func() []string { return nil }))
	require.False(t, cache.containsRecently("f"))
	require.Equal(t, []string{"f"}, cache.getPaths(func() []string { return []string{"f"} }))
	require.True(t, cache.containsRecently("f"))
}

func TestContentIsAwaitedOnlyWhereLookupsLeadToReads(t *testing.T) {
	for name, testCase := range map[string]struct {
		openFlags []uint32
		expected  bool
	}{
		"reads":            {[]uint32{unix.O_RDONLY}, true},
		"stat":             {nil, false},
		"reads and writes": {[]uint32{unix.O_RDONLY, unix.O_WRONLY}, false},
	} {
		var history lookupHistory
		for round := range 100 {
			history.recordLookup(&Node{FileType: unix.S_IFREG})
			if testCase.openFlags != nil {
				history.recordOpen(testCase.openFlags[round%len(testCase.openFlags)])
			}
		}
		if actual := history.PredictRead(); actual != testCase.expected {
			t.Errorf("%s: predictRead = %t, expected %t", name, actual, testCase.expected)
		}
	}
}

func FuzzJournalRecord(f *testing.F) {
	codectest.FuzzMessage(f, journalRecord{2, 1, "a", fstree.Address{Key: "a/", FileID: 3}})
}

func TestEarlierStateTakesNothingBack(t *testing.T) {
	file := clientcore.Info{FileID: 1, Version: 2, Generation: 2, Size: 3}
	opened := []*OpenFile{{}}
	for name, testCase := range map[string]struct {
		result           clientcore.Info
		child            *Node
		directoryVersion clientcore.Version
		expected         bool
	}{
		"unknown name":      {file, nil, 0, true},
		"absent name":       {clientcore.Info{}, nil, 0, true},
		"changed directory": {file, nil, 1, false},
		"created since":     {clientcore.Info{}, &Node{Address: fstree.Address{FileID: 1}}, 0, false},
		"replaced since":    {file, &Node{Address: fstree.Address{FileID: 9}}, 0, false},
		"open, unchanged":   {file, &Node{Address: fstree.Address{FileID: 1}, openFiles: opened, generation: 2, size: 3}, 0, true},
		"open, appended":    {file, &Node{Address: fstree.Address{FileID: 1}, openFiles: opened, generation: 2, size: 4}, 0, false},
		"open, rewritten":   {file, &Node{Address: fstree.Address{FileID: 1}, openFiles: opened, generation: 5, size: 3}, 0, false},
	} {
		parent := new(Table).newNode(RootNodeID, nil, unix.S_IFDIR, fstree.Address{})
		parent.Directory.info.Version = testCase.directoryVersion
		parent.children = map[string]*Node{"f": testCase.child}
		actual := new(Table).AcceptsEarlierState(&Location{Parent: parent, Name: "f"},
			&fstree.Record{Info: testCase.result})
		if actual != testCase.expected {
			t.Errorf("%s: acceptsEarlierState = %t, expected %t", name, actual, testCase.expected)
		}
	}
}
