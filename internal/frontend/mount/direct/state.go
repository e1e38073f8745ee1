package direct

import (
	"bytes"
	"crypto/aes"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// Code is for the handover of a mount. It omits the segments, which are caches. Their readers attach new ones.
func (s *Server) Code(graph *codec.Graph) {
	c := graph.Coder
	codec.Bytes(c, &s.handleKey)
	codeEpoch(graph, &s.outcomes.current)
	codeEpoch(graph, &s.outcomes.previous)
	fstree.CodeCache(c, s.parents, func(fileID *uint64, at *fstree.Address) {
		codec.Fixed64(c, fileID)
		fstree.CodeAddress(graph, at)
	})
	fstree.CodeCache(c, s.grants, func(name *string, g *grant) {
		if g.segment != nil {
			// No directory has this ID.
			g.directoryID = 0
		}
		codec.String(c, name)
		codec.Uint(c, &g.userID)
		codec.Uint(c, &g.directoryID)
		fstree.CodeAddress(graph, &g.at)
	})
	gets := make(map[uint64]*directformat.Get)
	for handleID, descriptor := range s.descriptors.Range {
		if get := descriptor.(*callFile).writtenGet.Load(); get != nil {
			gets[handleID.(uint64)] = get
		}
	}
	codec.Map(c, &gets, func(handleID *uint64, get **directformat.Get) {
		codec.Uint(c, handleID)
		codeGet(c, get)
		s.getDescriptor(*handleID).writtenGet.Store(*get)
	})
	if c.IsDecoding() {
		s.handleKey = bytes.Clone(s.handleKey)
		s.handleCipher, _ = aes.NewCipher(s.handleKey)
		s.outcomes.running = make(map[commitID]chan struct{})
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

func codeEpoch(graph *codec.Graph, pointer **commitEpoch) {
	c := graph.Coder
	codec.Reference(graph, pointer, func(epoch *commitEpoch) {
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
