package fstree

import (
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
