package mount

import (
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

func (s *stateCoder) codeView(c *codec.Coder, pointer **transactionTree) {
	codec.Reference(s.Graph, pointer, func(t *transactionTree) {
		if c.IsDecoding() {
			t.volume, t.mutex, t.tx = s.fs.volume, fstree.NewWaitMutex(), s.fs.volume.Store.Client.Begin()
			t.objects = make(map[string]*viewObject)
		}
		codec.String(c, &t.name)
		t.root.Code(c)
		codec.Atomic(c, codec.Int[int64], &t.lastUsedAt)
		t.tx.CodeState(c)
		codec.Map(c, &t.objects, func(key *string, observed **viewObject) {
			codec.String(c, key)
			s.codeViewObject(c, observed)
		})
		codec.Slice(c, &t.unlinked, s.codeViewObject)
		codec.Map(c, &t.directoryTimes, func(key *string, times *viewTimes) {
			codec.String(c, key)
			codec.Each(c, codec.Int, &times.modifyTime, &times.changeTime)
		})
		codec.Int(c, &t.conditionBytes)
		isStrict := t.getMode() == strictMode
		codec.Each(c, codec.Bool, &t.isFinished, &t.isLost, &isStrict)
		fstree.CodeError(c, &t.outcome)
		codec.Uint(c, &t.version)
		switch {
		case s.isExtended():
			codec.Atomic(c, codec.Uint[uint32], &t.mode)
		case isStrict:
			t.mode.Store(uint32(strictMode))
		case c.IsDecoding():
			// The view keeps the rules under which it began.
			t.mode.Store(uint32(relaxedMode))
		}
		if c.IsDecoding() {
			t.countNames()
		}
	})
}

func (t *transactionTree) countNames() {
	for key := range t.objects {
		if !fstree.IsDirectoryKey(key) || t.objects[fstree.GetOtherTypeKey(key)] == nil {
			t.nameCount++
		}
	}
}

func (s *stateCoder) codeViewObject(c *codec.Coder, pointer **viewObject) {
	codec.Reference(s.Graph, pointer, func(o *viewObject) {
		hasContent, observed := o.content != nil, o.observations
		if !s.isExtended() {
			observed.isVersionObserved = o.isVersionObserved || o.statCount > 0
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
		s.codeWriteBuffer(c, &o.writeBuffer)
		s.codeViewFile(c, &o.file)
		if s.isExtended() {
			codec.Each(c, codec.Int, &observed.statCount, &observed.probeStatCount)
			codec.Each(c, codec.Bool, &observed.isJustOpened, &observed.hasDirectoryTimes)
			codec.Uint(c, &observed.directoryTimesVersion)
		} else if observed.statVersion != 0 {
			observed.statCount = 1
		}
		if c.IsDecoding() {
			o.observations = observed
		}
	})
}

func (s *stateCoder) codeViewFile(c *codec.Coder, pointer **viewFile) {
	codec.Reference(s.Graph, pointer, func(f *viewFile) {
		s.codeView(c, &f.view)
		s.codeViewObject(c, &f.object)
	})
}
