package view

import (
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
)

// A renamed file is a new object whose write buffer has the committed content as its lower layer. viewObject.created keeps the
// generation while only appends follow. They commit as such, so that an open rewrite on any mount keeps them.

// copyForMove returns the write buffer that from has under its new name, and sets the generation of info. It discards that of from.
func (t *Transaction) copyForMove(w waiter, from *viewObject, info *clientcore.Info) (*backend.WriteBuffer, error) {
	changes, moved := from.writeBuffer, backend.NewWriteBuffer(t.volume.Store)
	moved.KeptSize, moved.Lower = 0, clientcore.CopyOf(from.key, from.base)
	var appended []byte
	if changes != nil && changes.KeptSize == backend.NotTruncated && changes.Size == 0 && len(changes.Appended) > 0 {
		appended, info.Generation = changes.Appended, from.base.Generation
	} else if info.Generation = changes.GetKeptGeneration(&from.base); changes != nil {
		moved.Lower = changes.GetValue(moved.Lower)
	}
	moved.Size = info.Size - int64(len(appended))
	if expiry, hasTTL := info.GetExpiry(); hasTTL {
		moved.Attributes.SetExpiry(expiry)
	}
	if len(appended) > 0 {
		if err := moved.Append(w, appended); err != nil {
			moved.Discard()
			return nil, err
		}
		moved.Attributes.ModifyTime = info.ModifyTime
	}
	if changes != nil {
		changes.Discard()
	}
	return moved, nil
}

// getMutations returns the changes of o, which has a write buffer.
func (o *viewObject) getMutations(w waiter) ([]clientcore.Mutation, error) {
	d, created := o.writeBuffer, dropUnmodifiedMark(o.created, o.writeBuffer)
	movedSize := d.Lower.GetSize()
	if d.Uploader != nil {
		// Only the appends to an empty file start an upload.
		movedSize = 0
	}
	mutations, err := d.GetMutations(w, o.key, created)
	if err != nil || created == nil || created.Generation == 0 || d.Size <= movedSize {
		return mutations, err
	}
	const allTimes = clientcore.SetAccessTime | clientcore.SetModifyTime
	info, content := d.GetInfo(*created), d.GetValue(clientcore.Value{})
	return []clientcore.Mutation{
		clientcore.Put(o.key, content.Slice(0, movedSize)).WithAttributes(info.Attributes, allTimes).WithFileID(info.FileID).WithGeneration(created.Generation),
		clientcore.Append(o.key, content.Slice(movedSize, d.Size-movedSize)).
			WithAttributes(clientcore.Attributes{ModifyTime: info.ModifyTime}, clientcore.SetModifyTime),
	}, nil
}
