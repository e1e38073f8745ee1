package fstree

import (
	"maps"

	"github.com/maypok86/otter/v2"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// CodeAddress is Address.Code, and keeps the ancestors shared.
func CodeAddress(g *codec.Graph, at *Address) {
	codec.String(g.Coder, &at.Key)
	codec.Fixed64(g.Coder, &at.FileID)
	codeAncestry(g, &at.Ancestors)
}

func codeAncestry(g *codec.Graph, pointer **Ancestry) {
	codec.Reference(g, pointer, func(a *Ancestry) {
		codec.Fixed64(g.Coder, &a.FileID)
		codeAncestry(g, &a.Parent)
	})
}

// CodeRecord codes a reference to a record, which may be nil.
func CodeRecord(g *codec.Graph, pointer **Record) {
	version := (*pointer).GetObject()
	readpass.CodeVersion(g, &version)
	*pointer = (*Record)(version)
}

// CodeCache codes the entries of cache, without their ages.
func CodeCache[K comparable, V any](c *codec.Coder, cache *otter.Cache[K, V], codeEntry func(*K, *V)) {
	entries := maps.Collect(cache.All())
	codec.Map(c, &entries, func(key *K, value *V) {
		codeEntry(key, value)
		if c.IsDecoding() {
			cache.Set(*key, *value)
		}
	})
}
