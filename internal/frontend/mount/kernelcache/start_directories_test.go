package kernelcache

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

func TestOnlyUnverifiedStartDirectoryCausesInspection(t *testing.T) {
	k := newFakeKernel()
	at := Location{Parent: k.nodes[RootNodeID], Name: "d"}
	directory, _ := k.addLookup(1, &at, &fstree.Entry{Tree: k.trees.Volume, Key: "d/", Info: clientcore.Info{FileID: 7}}, false)
	needsInspection := func(id uint64, isCurrent bool) bool {
		return k.MayBeFormerAncestor(id, func(fstree.Address) bool { return isCurrent })
	}
	require.False(t, needsInspection(RootNodeID, false))
	k.CountDirectoryDescriptors(directory.ID, 1)
	require.True(t, needsInspection(RootNodeID, false))
	require.False(t, needsInspection(RootNodeID, true))
	require.False(t, needsInspection(directory.ID, false))
	k.CountDirectoryDescriptors(directory.ID, -1)
	require.False(t, needsInspection(RootNodeID, false))

	k.NoteWorkingDirectory(directory.ID)
	for _, isFound := range []bool{false, true, false, false} {
		require.True(t, needsInspection(RootNodeID, false))
		k.applyStartScan(map[uint64]bool{directory.FileID: isFound})
	}
	require.False(t, needsInspection(RootNodeID, false))
}

func TestWalkThatMayPrecedeMoveOfKernelEntryIsRefusedOnce(t *testing.T) {
	k := newFakeKernel()
	addNode := func(parent *Node, relativeKey string, fileID uint64) *Node {
		at := Location{Parent: parent, Name: strings.TrimSuffix(relativeKey, "/")}
		n, _ := k.addLookup(1, &at, &fstree.Entry{Tree: k.trees.Volume, Key: parent.Key + relativeKey, Info: clientcore.Info{FileID: fileID}}, false)
		return n
	}
	former, current := addNode(k.nodes[RootNodeID], "x/", 2), addNode(k.nodes[RootNodeID], "y/", 3)
	moved := addNode(former, "d/", 4)
	addNode(former, "cached", 5)
	k.NoteWorkingDirectory(moved.ID)
	k.OfferMovedDirectory(moved, &Location{Parent: current, Name: "d"})
	fileIDs := []uint64{moved.FileID, current.FileID}
	require.False(t, k.HasMovedAway(RootNodeID, fileIDs))
	require.False(t, k.RefuseAfterMove(1, former.ID, []uint64{current.FileID}, ""))
	// The kernel looks a cached name up twice in one walk.
	for threadID, name := range map[uint32]string{1: "cached", 2: "uncached", 3: ""} {
		for _, expected := range []bool{true, name == "cached", false} {
			require.Equal(t, expected, k.RefuseAfterMove(threadID, former.ID, fileIDs, name), name)
		}
	}
}
