package mount

import (
	"tierstore.example/tierstore/internal/frontend/mount/handoverformat"
	"tierstore.example/tierstore/internal/frontend/mount/view"

	"github.com/hanwen/go-fuse/v2/fuse"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// stateCoder encodes a frozen file system, or decodes into a new one. It omits caches,
// predictions and counters.
type stateCoder struct {
	*codec.Graph
	fs    *fileSystem
	views *view.StateCoder
	files *volume.StateCoder
	// starters begin the background work of the decoded state.
	starters []func()
	// formatVersion is the newest that both workers support.
	formatVersion handoverformat.Version
}

func (s *stateCoder) getProtocolVersion() protocol.Version {
	if s.formatVersion >= handoverformat.V2 {
		return protocol.V5
	}
	return protocol.First
}

// Code implements codec.Message.
func (s *stateCoder) Code(c *codec.Coder) {
	s.Graph = codec.NewGraph(c)
	s.files = volume.NewStateCoder(s.Graph, s.fs.volume, s.formatVersion)
	s.views = view.NewStateCoder(s.Graph, s.fs.transactions, s.formatVersion)
	s.views.CodeDirectory(c)
	s.fs.nodes.Code(kernelcache.StateCodec{
		Graph: s.Graph, Format: s.formatVersion, CodeTree: s.codeTree, CodeDescriptor: s.codeDescriptor,
		CodeHandle: func(c *codec.Coder, opened *fstree.Descriptor) { codeDescriptorAs(c, opened, s.files.CodeHandle) },
	})
	codec.Map(c, &s.fs.listings.directories, func(id *uint64, d **openDirectory) {
		codec.Fixed64(c, id)
		if c.IsDecoding() {
			*d = s.fs.listings.newOpenDirectory(0)
		}
		(*d).code(c)
	})
	s.files.CodeVolume(c)
	s.fs.direct.Code(s.Graph)
	codec.Each(c, codec.Int, &s.fs.cleanup.nextCheckAt, &s.fs.cleanup.nextRenewalAt)
	fstree.CodeCache(c, s.fs.names.hiddenDirectories, func(key *string, fileID *uint64) {
		codec.String(c, key)
		codec.Fixed64(c, fileID)
	})
	startLocks := s.fs.volume.Store.Locks.Code(s.Graph, func(descriptor *filelock.Descriptor) {
		h, _ := (*descriptor).(*volume.Handle)
		s.files.CodeHandle(c, &h)
		*descriptor = h
	})
	s.starters = append(s.starters, s.files.StartDecodedFiles, startLocks, s.files.RestoreDrops)
}

func (s *stateCoder) codeTree(c *codec.Coder, owner *fstree.Tree) {
	t, _ := (*owner).(*view.Transaction)
	_, isVolume := (*owner).(*volume.Volume)
	codec.Bool(c, &isVolume)
	if !isVolume {
		s.views.CodeTransaction(c, &t)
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

// The encoded types of descriptor.
const (
	descriptorHandle uint8 = iota
	descriptorViewFile
	descriptorControlFile
	descriptorLost
)

func getDescriptorType(opened fstree.Descriptor) uint8 {
	switch opened.(type) {
	case *view.File:
		return descriptorViewFile
	case *view.ControlFile:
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
		codeDescriptorAs(c, opened, s.views.CodeFile)
	case descriptorControlFile:
		codeDescriptorAs(c, opened, s.views.CodeControlFile)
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
