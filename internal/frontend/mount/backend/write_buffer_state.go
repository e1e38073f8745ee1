package backend

import (
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// CodeWriteBuffer is for the handover of a mount. The format has the buffer's writers where it calls codeWriters.
func (s *Store) CodeWriteBuffer(g *codec.Graph, isExtended bool, pointer **WriteBuffer, codeWriters func(*codec.Coder)) {
	codec.Reference(g, pointer, func(d *WriteBuffer) {
		c, hasUploader := g.Coder, d.Uploader != nil
		codec.Each(c, codec.Bool, &hasUploader, &d.isUploading, &d.HasUploadBuffer)
		codec.Each(c, codec.Int, &d.KeptSize, &d.Size, &d.LowerOffset, &d.UploadedSize, &d.MemorySize)
		d.Rewrite.Code(c, isExtended, &d.FirstChangeAt)
		var truncated *clientcore.Object
		if d.Rewrite.Base.Version != 0 {
			truncated = &clientcore.Object{Info: d.Rewrite.Base}
		}
		readpass.CodeVersion(g, &truncated)
		if truncated != nil {
			d.Rewrite.Base = truncated.Info
		}
		d.Lower.CodeState(c)
		d.Ranges.Code(c)
		codec.Bytes(c, &d.Appended)
		d.Attributes.Code(c)
		codec.Uint(c, &d.Mask)
		s.Locks.CodeFence(g, &d.Fence)
		codeWriters(c)
		if c.IsDecoding() {
			d.store = s
			s.DirtyMemory.Add(d.MemorySize)
		}
		if c.IsDecoding() && hasUploader {
			d.startUploader()
		}
		if hasUploader {
			d.Uploader.CodeState(c)
		}
	})
}
