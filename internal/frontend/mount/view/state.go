package view

import (
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/handoverformat"
)

// StateCoder encodes the views of a frozen mount for a handover, or decodes them.
type StateCoder struct {
	*codec.Graph
	directory *Directory
	format    handoverformat.Version
}

// NewStateCoder returns a coder that shares the references of g.
func NewStateCoder(g *codec.Graph, directory *Directory, format handoverformat.Version) *StateCoder {
	return &StateCoder{Graph: g, directory: directory, format: format}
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
		if s.format == handoverformat.V2 {
			codeFormat2Mode(c, &isStrict)
		}
		if c.IsDecoding() {
			// A view of format 1 that is not strict keeps the rules under which it began.
			if !isStrict {
				t.mode.Store(uint32(relaxedMode))
			}
			t.nameCount = countNames(t.objects)
		}
	})
}

// codeFormat2Mode codes the three modes of format 2. Its default mode has fewer conditions than strictMode, and continues as that.
func codeFormat2Mode(c *codec.Coder, isStrict *bool) {
	const strict, relaxed uint32 = 1, 2
	mode := relaxed
	if *isStrict {
		mode = strict
	}
	codec.Uint(c, &mode)
	*isStrict = mode != relaxed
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
		if s.format == handoverformat.V1 {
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
		s.directory.volume.Store.CodeWriteBuffer(s.Graph, s.format >= handoverformat.V2, &o.writeBuffer, func(c *codec.Coder) {
			codec.Slice(c, new([]uint8), codec.Uint)
		})
		s.CodeFile(c, &o.file)
		if s.format == handoverformat.V2 {
			// Format 2 counts the calls of stat, of which one makes statVersion a condition, and has two fields for those at an open.
			codec.Each(c, codec.Int, new(int(min(observed.statVersion, 1))), new(int))
			codec.Bool(c, new(bool))
		}
		if s.format >= handoverformat.V2 {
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
