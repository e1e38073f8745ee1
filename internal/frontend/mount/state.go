package mount

import (
	"bytes"
	"crypto/aes"
	"maps"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/maypok86/otter/v2"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// handoverFormatVersion covers all that passes between two executables: the encodings of the files
// state*.go and of what they call, the messages of handover.go, supervisorState, scope and
// the inherited descriptors. A release that changes it must also read and write the previous one.
const handoverFormatVersion = 2

// previousHandoverFormatVersion lacks tagged fields, and all that stateCoder.isExtended guards.
const previousHandoverFormatVersion = 1

// stateCoder encodes a frozen file system, or decodes into a new one. It omits caches,
// predictions and counters.
type stateCoder struct {
	*codec.Graph
	fs *fileSystem
	// starters begin the background work of the decoded state.
	starters []func()
	// formatVersion is the newest that both workers support.
	formatVersion uint8
}

// isExtended reports whether the encoding has the fields that handoverFormatVersion has added.
func (s *stateCoder) isExtended() bool { return s.formatVersion >= handoverFormatVersion }

func (s *stateCoder) getProtocolVersion() protocol.Version {
	if s.isExtended() {
		return protocol.V5
	}
	return protocol.First
}

// Code implements codec.Message.
func (s *stateCoder) Code(c *codec.Coder) {
	s.Graph = codec.NewGraph(c)
	s.fs.transactions.info.Code(c)
	codec.Map(c, &s.fs.transactions.views, func(name *string, t **transactionTree) {
		codec.String(c, name)
		s.codeView(c, t)
	})
	if c.IsDecoding() && s.fs.transactions.recordViews() != nil {
		c.Fail("cannot record the views")
	}
	s.codeNodeTable(c, s.fs.nodes)
	s.codeVolume(c, s.fs.volume)
	s.codeDirectServer(c, s.fs.direct)
	codec.Each(c, codec.Int, &s.fs.cleanup.nextCheckAt, &s.fs.cleanup.nextRenewalAt)
	codeCache(c, s.fs.hiddenDirectories, func(key *string, fileID *uint64) {
		codec.String(c, key)
		codec.Fixed64(c, fileID)
	})
	startLocks := s.fs.volume.store.Locks.Code(s.Graph, func(descriptor *filelock.Descriptor) {
		h, _ := (*descriptor).(*handle)
		s.codeHandle(c, &h)
		*descriptor = h
	})
	s.starters = append(s.starters, startLocks)
}

func (s *stateCoder) codeNodeTable(c *codec.Coder, t *nodeTable) {
	if c.IsDecoding() {
		clear(t.nodes)
	}
	codec.Uint(c, &t.lastID)
	codeEntry := func(id *uint64, n **node) {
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
	codec.Map(c, &t.files, func(id *uint64, open **openFile) {
		codec.Fixed64(c, id)
		s.codeOpenFile(c, open)
	})
	codec.Map(c, &t.directories, func(id *uint64, d **openDirectory) {
		codec.Fixed64(c, id)
		if c.IsDecoding() {
			*d = s.fs.newOpenDirectory(0)
		}
		(*d).code(c)
	})
	if s.isExtended() {
		t.redirections.code(c)
	}
	if c.IsDecoding() {
		t.indexNodes()
	}
}

// codeAddress is address.Code, and keeps the ancestors shared.
func (s *stateCoder) codeAddress(c *codec.Coder, at *fstree.Address) {
	codec.String(c, &at.Key)
	codec.Fixed64(c, &at.FileID)
	s.codeAncestry(c, &at.Ancestors)
}

func (s *stateCoder) codeAncestry(c *codec.Coder, pointer **fstree.Ancestry) {
	codec.Reference(s.Graph, pointer, func(a *fstree.Ancestry) {
		codec.Fixed64(c, &a.FileID)
		s.codeAncestry(c, &a.Parent)
	})
}

func (s *stateCoder) codeTree(c *codec.Coder, owner *fstree.Tree) {
	t, _ := (*owner).(*transactionTree)
	_, isVolume := (*owner).(*volume)
	codec.Bool(c, &isVolume)
	if !isVolume {
		s.codeView(c, &t)
	}
	switch {
	case !c.IsDecoding():
	case isVolume:
		*owner = s.fs.volume
	case t != nil:
		*owner = t
	default:
		*owner = s.fs.transactions
	}
}

func (s *stateCoder) codeNode(c *codec.Coder, pointer **node) {
	codec.Reference(s.Graph, pointer, func(n *node) {
		codec.Each(c, codec.Uint, &n.id, &n.lookupCount)
		codec.Uint(c, &n.fileType)
		codec.Each(c, codec.Uint, &n.generation, &n.reportedVersion)
		codec.Each(c, codec.Int, &n.size, &n.maxSize)
		codec.Bool(c, &n.isCached)
		codec.String(c, &n.name)
		s.codeAddress(c, &n.Address)
		s.codeTree(c, &n.tree)
		s.codeNode(c, &n.parent)
		codec.Reference(s.Graph, &n.directory, s.codeDirectoryState)
		codec.Slice(c, &n.openFiles, s.codeOpenFile)
		codec.Atomic(c, s.codePages, &n.pages)
		codec.Atomic(c, s.codeProtectedLink, &n.protectedLink)
		if s.isExtended() {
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

func (n *node) finishDecoding() {
	if n.directory != nil {
		n.history = new(lookupHistory)
	}
	if strings.HasSuffix(n.Key, n.name) {
		n.name = n.Key[len(n.Key)-len(n.name):]
	}
	if n.parent == nil {
		return
	}
	if n.parent.children == nil {
		n.parent.children = make(map[string]*node)
	}
	n.parent.children[n.name] = n
}

func (s *stateCoder) codeDirectoryState(d *directoryState) {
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

func (s *stateCoder) codeProtectedLink(c *codec.Coder, pointer **protectedLink) {
	codec.Reference(s.Graph, pointer, func(link *protectedLink) {
		codec.String(c, &link.name)
		codec.Uint(c, &link.ownerID)
	})
}

// codePages requires that no page has yet to be dropped.
func (s *stateCoder) codePages(c *codec.Coder, pointer **pageCache) {
	codec.Reference(s.Graph, pointer, func(p *pageCache) {
		codec.Atomic(c, s.codeSnapshot, &p.mapped)
		if !s.isExtended() {
			// Format 1 has the node's latest opener.
			codec.Int(c, new(int64))
			codec.Uint(c, new(uint32))
			codec.Bool(c, new(bool))
		}
		codec.Bool(c, &p.isNotified)
		codec.Atomic(c, codec.Uint[uint64], &p.dropCount)
		codec.Uint(c, &p.mappedDropCount)
		codec.Map(c, &p.mappers, func(h **handle, threadID *uint32) {
			s.codeHandle(c, h)
			codec.Uint(c, threadID)
		})
		codec.Slice(c, &p.mappedOffsets, codec.Int)
		codec.Int(c, &p.servedEnd)
		for index := range p.formerSizes {
			codec.Int(c, &p.formerSizes[index])
		}
		codec.Reference(s.Graph, &p.served, func(read *pageRead) {
			s.codeSnapshot(c, &read.version)
			codec.Int(c, &read.repliedAt)
			codec.Uint(c, &read.lastHandleID)
		})
		codec.Map(c, &p.holders, func(threadID *uint32, progress **callers.Progress) {
			codec.Uint(c, threadID)
			*progress = new(callers.Progress)
		})
	})
}

func (d *openDirectory) code(c *codec.Coder) {
	codec.Each(c, codec.Uint, &d.fileID, &d.offsets.lastOffset)
	codec.Each(c, codec.Int, &d.replyCount, &d.limit)
	codec.Bool(c, &d.hasMore)
	d.end.code(c)
	codec.Slice(c, &d.page, func(_ *codec.Coder, child *fuse.DirEntry) {
		codec.String(c, &child.Name)
		codec.Uint(c, &child.Mode)
		codec.Each(c, codec.Uint, &child.Ino, &child.Off)
	})
	codec.Slice(c, &d.offsets.pages, func(_ *codec.Coder, page *offsetPage) {
		codec.Uint(c, &page.firstOffset)
		page.start.code(c)
		codec.String(c, &page.relativeKeys)
		if c.IsDecoding() {
			d.offsets.addSize(len(page.relativeKeys))
		}
	})
}

func (p *listingPosition) code(c *codec.Coder) {
	codec.Int(c, &p.dotCount)
	codec.String(c, &p.after)
	codec.Slice(c, &p.hidingFiles, codec.String)
}

// codeDirectServer omits the segments, which are caches. Their readers attach new ones.
func (s *stateCoder) codeDirectServer(c *codec.Coder, d *directServer) {
	codec.Bytes(c, &d.handleKey)
	codec.Each(c, s.codeEpoch, &d.outcomes.current, &d.outcomes.previous)
	codeCache(c, d.parents, func(fileID *uint64, at *fstree.Address) {
		codec.Fixed64(c, fileID)
		s.codeAddress(c, at)
	})
	codeCache(c, d.grants, func(name *string, g *grant) {
		if g.segment != nil {
			// No directory has this ID.
			g.directoryID = 0
		}
		codec.String(c, name)
		codec.Uint(c, &g.userID)
		codec.Uint(c, &g.directoryID)
		s.codeAddress(c, &g.at)
	})
	gets := make(map[uint64]*directformat.Get)
	for handleID, descriptor := range d.descriptors.Range {
		if get := descriptor.(*directDescriptor).writtenGet.Load(); get != nil {
			gets[handleID.(uint64)] = get
		}
	}
	codec.Map(c, &gets, func(handleID *uint64, get **directformat.Get) {
		codec.Uint(c, handleID)
		codeGet(c, get)
		d.getDescriptor(*handleID).writtenGet.Store(*get)
	})
	if c.IsDecoding() {
		d.handleKey = bytes.Clone(d.handleKey)
		d.handleCipher, _ = aes.NewCipher(d.handleKey)
		d.outcomes.running = make(map[commitID]chan struct{})
	}
}

func codeGet(c *codec.Coder, get **directformat.Get) {
	var encoded []byte
	if !c.IsDecoding() {
		encoded = (*get).Append(nil)
	}
	codec.Bytes(c, &encoded)
	decoded, err := directformat.DecodeGet(encoded)
	if err != nil {
		c.Fail("invalid direct get")
	}
	*get = &decoded
}

func (s *stateCoder) codeEpoch(c *codec.Coder, pointer **commitEpoch) {
	codec.Reference(s.Graph, pointer, func(epoch *commitEpoch) {
		codec.Fixed64(c, &epoch.id)
		codec.Int(c, &epoch.startedAt)
		if c.IsDecoding() {
			epoch.isApplied = make(map[commitID]bool)
		}
		codec.Map(c, &epoch.isApplied, func(id *commitID, isApplied *bool) {
			random := id.random[:]
			codec.Bytes(c, &random)
			copy(id.random[:], random)
			codec.Uint(c, &id.userID)
			codec.Bool(c, isApplied)
		})
	})
}

func codeCache[K comparable, V any](c *codec.Coder, cache *otter.Cache[K, V], codeEntry func(*K, *V)) {
	entries := maps.Collect(cache.All())
	codec.Map(c, &entries, func(key *K, value *V) {
		codeEntry(key, value)
		if c.IsDecoding() {
			cache.Set(*key, *value)
		}
	})
}
