package mount

import (
	"bytes"
	"crypto/aes"
	"maps"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/maypok86/otter/v2"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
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
	fs    *fileSystem
	files *volume.StateCoder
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
	s.files = volume.NewStateCoder(s.Graph, s.fs.volume, s.isExtended())
	s.fs.transactions.info.Code(c)
	codec.Map(c, &s.fs.transactions.views, func(name *string, t **transactionTree) {
		codec.String(c, name)
		s.codeView(c, t)
	})
	if c.IsDecoding() && s.fs.transactions.recordViews() != nil {
		c.Fail("cannot record the views")
	}
	s.fs.nodes.Code(kernelcache.StateCodec{
		Graph: s.Graph, IsExtended: s.isExtended(), CodeTree: s.codeTree, CodeDescriptor: s.codeDescriptor,
		CodeHandle: func(c *codec.Coder, opened *fstree.Descriptor) { codeDescriptorAs(c, opened, s.files.CodeHandle) },
	})
	codec.Map(c, &s.fs.directories, func(id *uint64, d **openDirectory) {
		codec.Fixed64(c, id)
		if c.IsDecoding() {
			*d = s.fs.newOpenDirectory(0)
		}
		(*d).code(c)
	})
	s.files.CodeVolume(c)
	s.codeDirectServer(c, s.fs.direct)
	codec.Each(c, codec.Int, &s.fs.cleanup.nextCheckAt, &s.fs.cleanup.nextRenewalAt)
	codeCache(c, s.fs.hiddenDirectories, func(key *string, fileID *uint64) {
		codec.String(c, key)
		codec.Fixed64(c, fileID)
	})
	startLocks := s.fs.volume.Store.Locks.Code(s.Graph, func(descriptor *filelock.Descriptor) {
		h, _ := (*descriptor).(*volume.Handle)
		s.files.CodeHandle(c, &h)
		*descriptor = h
	})
	s.starters = append(s.starters, s.files.StartDecodedFiles, startLocks)
}

func (s *stateCoder) codeTree(c *codec.Coder, owner *fstree.Tree) {
	t, _ := (*owner).(*transactionTree)
	_, isVolume := (*owner).(*volume.Volume)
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
		fstree.CodeAddress(s.Graph, at)
	})
	codeCache(c, d.grants, func(name *string, g *grant) {
		if g.segment != nil {
			// No directory has this ID.
			g.directoryID = 0
		}
		codec.String(c, name)
		codec.Uint(c, &g.userID)
		codec.Uint(c, &g.directoryID)
		fstree.CodeAddress(s.Graph, &g.at)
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

// The encoded types of descriptor.
const (
	descriptorHandle uint8 = iota
	descriptorViewFile
	descriptorControlFile
	descriptorLost
)

func getDescriptorType(opened fstree.Descriptor) uint8 {
	switch opened.(type) {
	case *viewFile:
		return descriptorViewFile
	case *controlFile:
		return descriptorControlFile
	case *volume.LostDescriptor:
		return descriptorLost
	}
	return descriptorHandle
}

func (s *stateCoder) codeDescriptor(c *codec.Coder, opened *fstree.Descriptor) {
	descriptorType := getDescriptorType(*opened)
	codec.Uint(c, &descriptorType)
	switch descriptorType {
	case descriptorHandle:
		codeDescriptorAs(c, opened, s.files.CodeHandle)
	case descriptorViewFile:
		codeDescriptorAs(c, opened, s.codeViewFile)
	case descriptorControlFile:
		codeDescriptorAs(c, opened, func(_ *codec.Coder, pointer **controlFile) {
			codec.Reference(s.Graph, pointer, func(f *controlFile) { s.codeView(c, &f.view) })
		})
	case descriptorLost:
		codeDescriptorAs(c, opened, s.files.CodeLostDescriptor)
	default:
		c.Fail("unknown type of descriptor")
	}
}

func codeDescriptorAs[T fstree.Descriptor](c *codec.Coder, opened *fstree.Descriptor, codeValue func(*codec.Coder, *T)) {
	value, _ := (*opened).(T)
	codeValue(c, &value)
	if c.IsDecoding() {
		*opened = value
	}
}

// codeWriteBuffer is for the buffer of a view, which has no writers.
func (s *stateCoder) codeWriteBuffer(_ *codec.Coder, pointer **backend.WriteBuffer) {
	s.fs.volume.Store.CodeWriteBuffer(s.Graph, s.isExtended(), pointer, func(c *codec.Coder) { codec.Slice(c, new([]uint8), codec.Uint) })
}
