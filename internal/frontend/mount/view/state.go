package view

import (
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// StateCoder encodes the views of a frozen mount for a handover, or decodes them.
type StateCoder struct {
	*codec.Graph
	directory *Directory
	// isExtended is false for format 1.
	isExtended bool
}

// NewStateCoder returns a coder that shares the references of g.
func NewStateCoder(g *codec.Graph, directory *Directory, isExtended bool) *StateCoder {
	return &StateCoder{Graph: g, directory: directory, isExtended: isExtended}
}

// CodeDirectory covers every view that has a name.
func (s *StateCoder) CodeDirectory(c *codec.Coder) {
	s.directory.info.Code(c)
	codec.Map(c, &s.directory.views, func(name *string, t **Transaction) {
		codec.String(c, name)
		s.CodeTransaction(c, t)
	})
	if c.IsDecoding() && s.directory.recordViews() != nil {
		c.Fail("cannot record the views")
	}
}

// CodeTransaction covers one view, which may be nil.
func (s *StateCoder) CodeTransaction(c *codec.Coder, pointer **Transaction) {
	codec.Reference(s.Graph, pointer, func(t *Transaction) {
		if c.IsDecoding() {
			t.volume, t.mutex, t.tx = s.directory.volume, fstree.NewWaitMutex(), s.directory.volume.Store.Client.Begin()
			t.objects = make(map[string]*viewObject)
		}
		codec.String(c, &t.name)
		t.root.Code(c)
		codec.Atomic(c, codec.Int[int64], &t.lastUsedAt)
		t.tx.CodeState(c)
		codec.Map(c, &t.objects, func(key *string, observed **viewObject) {
			codec.String(c, key)
			s.codeObject(c, observed)
		})
		codec.Slice(c, &t.unlinked, s.codeObject)
		codec.Map(c, &t.directoryTimes, func(key *string, times *viewTimes) {
			codec.String(c, key)
			codec.Each(c, codec.Int, &times.modifyTime, &times.changeTime)
		})
		codec.Int(c, &t.conditionBytes)
		isStrict := t.getMode() == strictMode
		codec.Each(c, codec.Bool, &t.isFinished, &t.isLost, &isStrict)
		fstree.CodeError(c, &t.outcome)
		codec.Uint(c, &t.version)
		if c.IsDecoding() {
			// A view of format 1 that is not strict keeps the rules under which it began.
			if !isStrict {
				t.mode.Store(uint32(relaxedMode))
			}
			t.nameCount = countNames(t.objects)
		}
	})
}

func countNames(objects map[string]*viewObject) (count int) {
	for key := range objects {
		if !fstree.IsDirectoryKey(key) || objects[fstree.GetOtherTypeKey(key)] == nil {
			count++
		}
	}
	return count
}

func (s *StateCoder) codeObject(c *codec.Coder, pointer **viewObject) {
	codec.Reference(s.Graph, pointer, func(o *viewObject) {
		hasContent, observed := o.content != nil, o.observations
		if !s.isExtended {
			observed.isVersionObserved = o.isVersionObserved || o.statVersion != 0
		}
		codec.Each(c, codec.Bool, &hasContent, &observed.isSizeObserved, &observed.isVersionObserved, &o.isDeleted, &o.hasOtherSize)
		codec.String(c, &o.key)
		o.base.Code(c)
		codec.Int(c, &o.observedAt)
		codec.Uint(c, &observed.statVersion)
		codec.Bytes(c, &o.content)
		if hasContent && o.content == nil {
			o.content = []byte{}
		}
		codec.Optional(c, &o.created)
		// The buffer of a view has no writers.
		s.directory.volume.Store.CodeWriteBuffer(s.Graph, s.isExtended, &o.writeBuffer, func(c *codec.Coder) {
			codec.Slice(c, new([]uint8), codec.Uint)
		})
		s.CodeFile(c, &o.file)
		if s.isExtended {
			codec.Bool(c, &observed.hasDirectoryTimes)
			codec.Uint(c, &observed.directoryTimesVersion)
		}
		if c.IsDecoding() {
			o.observations = observed
		}
	})
}

// CodeControlFile covers a descriptor of ControlName.
func (s *StateCoder) CodeControlFile(c *codec.Coder, pointer **ControlFile) {
	codec.Reference(s.Graph, pointer, func(f *ControlFile) { s.CodeTransaction(c, &f.view) })
}

// CodeFile covers the descriptors of one file.
func (s *StateCoder) CodeFile(c *codec.Coder, pointer **File) {
	codec.Reference(s.Graph, pointer, func(f *File) {
		s.CodeTransaction(c, &f.view)
		s.codeObject(c, &f.object)
	})
}
