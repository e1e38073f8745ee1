package kernelcache

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/handoverformat"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

type fakeTree struct{ fstree.Tree }

type fakeContent struct {
	Content
	isDirty bool
}

func (c *fakeContent) IsDirty() bool { return c.isDirty }

type fakeHandle struct {
	fstree.Descriptor
	threadID  uint32
	content   *fakeContent
	pass      readpass.Pass
	pageState PageState
}

func (h *fakeHandle) GetOpenerThreadID() uint32 { return h.threadID }
func (h *fakeHandle) GetPass() *readpass.Pass   { return &h.pass }
func (h *fakeHandle) GetPageState() *PageState  { return &h.pageState }
func (h *fakeHandle) GetContent() Content       { return h.content }

// fakeKernel makes the requests of calls on one file in the root. Each call has its own thread.
type fakeKernel struct {
	*Table
	file      fstree.Entry
	committed *fakeContent
	threadID  uint32
	isCovered bool
	// named is the node of the kernel's entry, or nil.
	named *Node
	// requestCount counts the requests, and factCount the inspections of callers and mount tables.
	requestCount, factCount int
	// listingCount counts only those of mount tables.
	listingCount int
}

func newFakeKernel() *fakeKernel {
	trees := Trees{
		Volume: new(fakeTree), Views: new(fakeTree), ViewsName: ".txn",
		AdaptHandle:   func(opened fstree.Descriptor) Handle { return opened.(*fakeHandle) },
		IsControlFile: func(fstree.Descriptor) bool { return false },
	}
	file := fstree.Entry{Tree: trees.Volume, Key: "f", Info: clientcore.Info{FileID: 1, Version: 1, Generation: 1}}
	return &fakeKernel{Table: NewTable(trees), file: file, committed: new(fakeContent)}
}

// lookUp repeats a lookup whose reply invalidates the entry, as fuse_dentry_revalidate does.
func (k *fakeKernel) lookUp() *Node {
	for hasEntry := k.named != nil; ; hasEntry = false {
		k.requestCount++
		at := Location{Parent: k.nodes[RootNodeID], Name: "f"}
		n, _ := k.addLookup(k.threadID, &at, &k.file, false)
		for facts := &at.facts; n == nil; n, _ = k.addLookup(k.threadID, &at, &k.file, false) {
			k.factCount++
			facts.isTrue[facts.missing] = facts.missing == factOpensReader || k.isCovered
			if facts.missing == factCovered {
				k.listingCount++
			}
			facts.isKnown[facts.missing], facts.missing = true, noFact
		}
		if isValid := n == k.named; isValid || !hasEntry {
			k.named = n
			return n
		}
	}
}

func (k *fakeKernel) tryOpen(n *Node, flags uint32) (*OpenFile, error) {
	k.requestCount++
	k.Selector.NoteOpen(n, k.threadID)
	h := &fakeHandle{threadID: k.threadID, content: k.committed}
	if flags&unix.O_TRUNC != 0 {
		if isAdmitted, _ := k.Selector.tryBeginTruncation(n, flags, 0); !isAdmitted {
			if err := k.Selector.forceTruncation(n, k.threadID, flags); err != nil {
				return nil, err
			}
		}
		defer k.Selector.EndTruncation(n, flags)
		h.content = &fakeContent{isDirty: true}
	}
	return k.AddFile(k.threadID, n, h, &k.file, flags)
}

// openThrough repeats an open once after ESTALE.
func (k *fakeKernel) openThrough(t testing.TB, walk func() *Node, flags uint32) *OpenFile {
	k.threadID++
	open, err := k.tryOpen(walk(), flags)
	if err != nil {
		require.ErrorIs(t, err, unix.ESTALE)
		open, err = k.tryOpen(walk(), flags)
	}
	require.NoError(t, err)
	return open
}

func (k *fakeKernel) open(t testing.TB, flags uint32) *OpenFile {
	return k.openThrough(t, k.lookUp, flags)
}

const rewriteFlags, appendFlags = unix.O_WRONLY | unix.O_TRUNC, unix.O_WRONLY | unix.O_APPEND

func TestOverlappingGetsShareANodeWithoutInspection(t *testing.T) {
	k := newFakeKernel()
	require.Same(t, k.open(t, unix.O_RDONLY).Node, k.open(t, unix.O_RDONLY).Node)
	require.Equal(t, []int{4, 0}, []int{k.requestCount, k.factCount})
}

func TestContentsGetSeparateNodes(t *testing.T) {
	k := newFakeKernel()
	nodes := make(map[*Node]bool)
	for _, flags := range []uint32{unix.O_RDONLY, rewriteFlags, rewriteFlags, unix.O_RDONLY} {
		nodes[k.open(t, flags).Node] = true
	}
	k.file.Generation++
	nodes[k.open(t, unix.O_RDONLY).Node] = true
	require.Len(t, nodes, 5)
	require.Zero(t, k.factCount)
}

func TestReadersGetSeparateNodesOnlyWhileTheyOverlapAfterATransfer(t *testing.T) {
	k := newFakeKernel()
	first := k.open(t, unix.O_RDONLY)
	k.Selector.requirePrivateNodes(first.Node)
	second := k.open(t, unix.O_RDONLY)
	require.NotSame(t, first.Node, second.Node)
	k.RemoveFile(second.ID)
	k.factCount = 0
	require.Same(t, second.Node, k.open(t, unix.O_RDONLY).Node)
	require.Zero(t, k.factCount)
}

func TestAppenderReturnsToTheNodeOfTheOthers(t *testing.T) {
	k := newFakeKernel()
	first := k.open(t, appendFlags)
	k.open(t, unix.O_RDONLY)
	k.file.Generation++
	reader := k.open(t, unix.O_RDONLY)
	require.NotSame(t, first.Node, reader.Node)
	require.Same(t, first.Node, k.open(t, appendFlags).Node)
	require.NotSame(t, first.Node, k.open(t, unix.O_RDONLY).Node)
}

func TestCoveredFileKeepsItsNode(t *testing.T) {
	k := newFakeKernel()
	covered := k.lookUp()
	k.isCovered = true
	for _, flags := range []uint32{unix.O_RDONLY, rewriteFlags, unix.O_RDONLY} {
		k.file.Generation++
		require.Same(t, covered, k.open(t, flags).Node)
	}
}

func TestOftenReplacedNodeNeedsListingOnlyAfterMountCall(t *testing.T) {
	k := newFakeKernel()
	replaceNode := func() *Node {
		k.threadID++
		k.lookUp()
		k.file.Generation++
		return k.open(t, unix.O_RDONLY).Node
	}
	for range 100 {
		replaceNode()
	}
	require.Equal(t, 2, k.listingCount)
	k.isCovered = true
	covered := k.lookUp()
	require.Same(t, covered, replaceNode())
}

func TestLookupDuringListingDoesNotReturnTheNodeThatIsBeingReplaced(t *testing.T) {
	k := newFakeKernel()
	named := k.open(t, unix.O_RDONLY).Node
	k.lookUp()
	rewritten := k.file
	rewritten.Generation++
	for _, found := range []*fstree.Entry{&rewritten, &k.file} {
		at := Location{Parent: k.nodes[RootNodeID], Name: "f"}
		n, _ := k.addLookup(k.threadID, &at, found, false)
		require.NotSame(t, named, n)
		require.Equal(t, factCovered, at.facts.missing)
	}
}

func TestTargetOfMountStaysSilentAfterLookupOfItsSource(t *testing.T) {
	k := newFakeKernel()
	k.threadID = 7
	k.lookUp()
	target, source := Location{Parent: k.nodes[RootNodeID], Name: "f"}, Location{Parent: k.nodes[RootNodeID], Name: "source"}
	k.addLookup(k.threadID, &source, &fstree.Entry{Tree: k.trees.Volume, Key: "source", Info: clientcore.Info{FileID: 2}}, false)
	require.Equal(t, []uint32{k.threadID}, k.getSilentThreads(&target))
	k.NoteOtherRequest(k.threadID)
	require.Empty(t, k.getSilentThreads(&target))
}

func TestEachThreadIsRedirectedOnlyOnce(t *testing.T) {
	k := newFakeKernel()
	n := k.open(t, unix.O_RDONLY).Node
	for _, expected := range []error{unix.ESTALE, nil} {
		for k.threadID = 1; k.threadID <= 1000; k.threadID++ {
			_, err := k.tryOpen(n, rewriteFlags)
			require.Equal(t, expected, err)
		}
	}
}

func TestOpenAfterAnyStaleErrorIsServed(t *testing.T) {
	k := newFakeKernel()
	reader := k.open(t, unix.O_RDONLY)
	k.threadID++
	require.ErrorIs(t, k.Selector.FailOpen(k.lookUp(), k.threadID, rewriteFlags, unix.ESTALE), unix.ESTALE)
	rewrite, err := k.tryOpen(k.lookUp(), rewriteFlags)
	require.NoError(t, err)
	require.NotSame(t, reader.Node, rewrite.Node)
}

func (k *fakeKernel) getState(format handoverformat.Version) codec.Func {
	return func(c *codec.Coder) {
		g := codec.NewGraph(c)
		codeHandle := func(_ *codec.Coder, opened *fstree.Descriptor) {
			h, _ := (*opened).(*fakeHandle)
			codec.Reference(g, &h, func(h *fakeHandle) {
				codec.Uint(c, &h.threadID)
				h.content = k.committed
			})
			if *opened = h; h == nil {
				c.Fail("a descriptor has no handle")
			}
		}
		codeTree := func(_ *codec.Coder, tree *fstree.Tree) { *tree = k.trees.Volume }
		k.Code(StateCodec{Graph: g, Format: format, CodeTree: codeTree, CodeDescriptor: codeHandle, CodeHandle: codeHandle})
	}
}

// newBusyKernel has an appender and a mapper, on a node that has lost its name.
func newBusyKernel(t testing.TB) (_ *fakeKernel, displacedID uint64) {
	k := newFakeKernel()
	k.open(t, appendFlags)
	mapper := k.open(t, unix.O_RDONLY)
	mapper.Node.getPages().addMapper(mapper, 7)
	k.file.Generation++
	k.lookUp()
	return k, mapper.Node.ID
}

func TestHandoverKeepsAppendersAndMappers(t *testing.T) {
	for format := handoverformat.V1; format <= handoverformat.Newest; format++ {
		k, displacedID := newBusyKernel(t)
		next := newFakeKernel()
		next.file.Generation, next.threadID = k.file.Generation, k.threadID
		require.NoError(t, codec.Decode(codec.Append(nil, k.getState(format)), next.getState(format)))
		require.True(t, next.nodes[displacedID].pages.Load().hasMappers())
		require.Equal(t, displacedID, next.open(t, appendFlags).Node.ID)
	}
}

func FuzzDecodeTable(f *testing.F) {
	for format := handoverformat.V1; format <= handoverformat.Newest; format++ {
		k, _ := newBusyKernel(f)
		f.Add(codec.Append(nil, k.getState(format)), uint8(format))
	}
	f.Fuzz(func(_ *testing.T, encoded []byte, format uint8) {
		// Only a panic is a failure.
		_ = codec.Decode(encoded, newFakeKernel().getState(handoverformat.Version(format)))
	})
}
