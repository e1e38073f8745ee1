package kernelcache

import (
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/handoverformat"
)

// StateCodec is the handover's graph, and the coders of what the nodes refer to.
type StateCodec struct {
	*codec.Graph
	Format   handoverformat.Version
	CodeTree func(*codec.Coder, *fstree.Tree)
	// CodeHandle is CodeDescriptor for a descriptor that is known to be of the volume.
	CodeDescriptor, CodeHandle func(*codec.Coder, *fstree.Descriptor)
}

type tableCoder struct {
	StateCodec
	// mappers has the decoded pageCache.mappers, whose open files may follow them.
	mappers map[*pageCache]map[fstree.Descriptor]uint32
}

// Code encodes a frozen table, or decodes into a new one.
func (t *Table) Code(stateCodec StateCodec) {
	s, c := &tableCoder{StateCodec: stateCodec, mappers: make(map[*pageCache]map[fstree.Descriptor]uint32)}, stateCodec.Coder
	if c.IsDecoding() {
		clear(t.nodes)
	}
	codec.Uint(c, &t.lastID)
	codeEntry := func(id *uint64, n **Node) {
		codec.Fixed64(c, id)
		s.codeNode(c, n)
	}
	codec.Map(c, &t.nodes, codeEntry)
	codec.Map(c, &t.directoryNodes, codeEntry)
	codec.Int(c, &t.nextMoveAt)
	for index := range t.latestLookups {
		codec.Uint(c, &t.latestLookups[index].threadID)
		s.codeNode(c, &t.latestLookups[index].node)
	}
	codec.Map(c, &t.files, func(id *uint64, open **OpenFile) {
		codec.Fixed64(c, id)
		s.codeOpenFile(c, open)
	})
	if s.Format >= handoverformat.V2 {
		t.Selector.redirections.code(c)
	}
	if s.Format >= handoverformat.V3 {
		codec.Fixed64(c, &t.fileNodeSalt)
	}
	if c.IsDecoding() && !c.HasFailed() {
		s.finishTable(t)
	}
}

func (s *tableCoder) codeNode(c *codec.Coder, pointer **Node) {
	codec.Reference(s.Graph, pointer, func(n *Node) {
		codec.Each(c, codec.Uint, &n.ID, &n.lookupCount)
		codec.Uint(c, &n.FileType)
		codec.Each(c, codec.Uint, &n.generation, &n.reportedVersion)
		codec.Each(c, codec.Int, &n.size, &n.maxSize)
		codec.Bool(c, &n.isCached)
		codec.String(c, &n.name)
		fstree.CodeAddress(s.Graph, &n.Address)
		s.CodeTree(c, &n.Tree)
		s.codeNode(c, &n.parent)
		codec.Reference(s.Graph, &n.Directory, s.codeDirectoryState)
		codec.Slice(c, &n.openFiles, s.codeOpenFile)
		codec.Atomic(c, s.codePages, &n.pages)
		codec.Atomic(c, s.codeProtectedLink, &n.ProtectedLink)
		if s.Format >= handoverformat.V2 {
			codec.Uint(c, &n.unopenedLookupCount)
			codec.Uint(c, &n.reservedThreadID)
			codec.Bool(c, &n.isSizeClaimed)
		} else if c.IsDecoding() {
			n.unopenedLookupCount = 1
		}
		if c.IsDecoding() {
			n.finishDecoding()
		}
	})
}

func (n *Node) finishDecoding() {
	if n.Directory != nil {
		n.History = new(lookupHistory)
	}
	if strings.HasSuffix(n.Key, n.name) {
		n.name = n.Key[len(n.Key)-len(n.name):]
	}
	if n.parent == nil {
		return
	}
	if n.parent.children == nil {
		n.parent.children = make(map[string]*Node)
	}
	n.parent.children[n.name] = n
}

func (s *tableCoder) codeDirectoryState(d *directoryState) {
	c := s.Coder
	d.info.Code(c)
	d.times.Code(c)
	codec.Int(c, &d.times.pendingRemovalTime)
	codec.Each(c, codec.Bool, &d.times.isFinal, &d.isMoving, &d.isReplacingEntry)
	codec.Each(c, s.codeNode, &d.lastParent, &d.original)
	codec.Slice(c, &d.movingThreadIDs, codec.Uint)
	codec.Map(c, &d.renamingThreads, func(threadID *uint32, isRepeated *bool) {
		codec.Uint(c, threadID)
		codec.Bool(c, isRepeated)
	})
	codec.Atomic(c, codec.Int[int64], &d.transferredAt)
	codec.Atomic(c, codec.Bool, &d.hasMappings)
}

func (s *tableCoder) codeProtectedLink(c *codec.Coder, pointer **ProtectedLink) {
	codec.Reference(s.Graph, pointer, func(link *ProtectedLink) {
		codec.String(c, &link.Name)
		codec.Uint(c, &link.OwnerID)
	})
}

// codePages requires that no page has yet to be dropped.
func (s *tableCoder) codePages(c *codec.Coder, pointer **pageCache) {
	codec.Reference(s.Graph, pointer, func(p *pageCache) {
		codec.Atomic(c, func(_ *codec.Coder, mapped **fstree.Record) { fstree.CodeRecord(s.Graph, mapped) }, &p.mapped)
		if s.Format == handoverformat.V1 {
			// Format 1 has the node's latest opener.
			codec.Int(c, new(int64))
			codec.Uint(c, new(uint32))
			codec.Bool(c, new(bool))
		}
		codec.Bool(c, &p.isNotified)
		codec.Atomic(c, codec.Uint[uint64], &p.dropCount)
		codec.Uint(c, &p.mappedDropCount)
		s.codeMappers(p)
		codec.Slice(c, &p.mappedOffsets, codec.Int)
		codec.Int(c, &p.servedEnd)
		for index := range p.formerSizes {
			codec.Int(c, &p.formerSizes[index])
		}
		codec.Reference(s.Graph, &p.served, func(read *pageRead) {
			fstree.CodeRecord(s.Graph, &read.version)
			codec.Int(c, &read.repliedAt)
			codec.Uint(c, &read.lastHandleID)
		})
		codec.Map(c, &p.holders, func(threadID *uint32, progress **callers.Progress) {
			codec.Uint(c, threadID)
			*progress = new(callers.Progress)
		})
	})
}

func (s *tableCoder) codeOpenFile(c *codec.Coder, pointer **OpenFile) {
	codec.Reference(s.Graph, pointer, func(open *OpenFile) {
		codec.Uint(c, &open.ID)
		codec.Uint(c, &open.Flags)
		codec.Atomic(c, codec.Int[int64], &open.refreshedSize)
		s.codeNode(c, &open.Node)
		s.CodeDescriptor(c, &open.Descriptor)
	})
}

func (s *tableCoder) codeMappers(p *pageCache) {
	mappers := make(map[fstree.Descriptor]uint32)
	for open, threadID := range p.mappers {
		mappers[open.Descriptor] = threadID
	}
	codec.Map(s.Coder, &mappers, func(opened *fstree.Descriptor, threadID *uint32) {
		s.CodeHandle(s.Coder, opened)
		codec.Uint(s.Coder, threadID)
	})
	s.mappers[p] = mappers
}

// finishTable restores what the encoding omits.
func (s *tableCoder) finishTable(t *Table) {
	for _, n := range t.nodes {
		if n == nil || slices.Contains(n.openFiles, nil) {
			s.Fail("the node table has an empty entry")
			return
		}
		n.isInVolume = n.Tree == t.trees.Volume
		pages := n.pages.Load()
		for _, open := range n.openFiles {
			open.bind(t.trees.AdaptHandle)
			if threadID, isMapper := s.mappers[pages][open.Descriptor]; isMapper {
				pages.addMapper(open, threadID)
			}
		}
		t.Selector.indexNode(n)
		if n.IsVolumeDirectory() {
			t.starts.addInherited(n)
			if parent := n.Directory.lastParent; parent != nil && parent.Directory != nil {
				parent.Directory.hasSubdirectories = true
			}
		}
	}
}
