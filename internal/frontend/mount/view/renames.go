package view

import (
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
)

// A renamed file is a new object whose write buffer has the committed content as its lower layer. Its commit gives the record the
// history that it would have without the rename, which an open rewrite on any mount depends on: viewObject.created keeps the
// generation until a truncation to zero, and a mutation after the move records an append or a change in place.

// copyForMove returns the write buffer that from has under its new name. info is the state of from. It discards that of from.
func (t *Transaction) copyForMove(w waiter, from *viewObject, info *clientcore.Info) (*backend.WriteBuffer, error) {
	changes, moved := from.writeBuffer, backend.NewWriteBuffer(t.volume.Store)
	moved.KeptSize, moved.Lower = 0, clientcore.CopyOf(from.key, from.base)
	var appended []byte
	if changes != nil && changes.KeptSize == backend.NotTruncated && changes.Size == 0 {
		appended = changes.Appended
	} else if changes != nil {
		moved.Lower, from.isOverwritten = changes.GetValue(moved.Lower), true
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

// dropGeneration accompanies a truncation of o to zero.
func (o *viewObject) dropGeneration() {
	if o.created != nil {
		o.created.Generation = 0
	}
}

// getMutations returns the changes of o, which has a write buffer.
func (o *viewObject) getMutations(w waiter) ([]clientcore.Mutation, error) {
	d, created := o.writeBuffer, dropUnmodifiedMark(o.created, o.writeBuffer)
	movedSize := d.Lower.GetSize()
	if o.isOverwritten {
		movedSize = d.Size
	} else if d.Uploader != nil {
		// Only the appends to an empty file start an upload.
		movedSize = 0
	}
	mutations, err := d.GetMutations(w, o.key, created)
	if err != nil || created == nil || created.Generation == 0 {
		return mutations, err
	}
	const allTimes = clientcore.SetAccessTime | clientcore.SetModifyTime
	info, content := d.GetInfo(*created), d.GetValue(clientcore.Value{})
	move := clientcore.Put(o.key, content.Slice(0, movedSize)).WithAttributes(info.Attributes, allTimes).WithFileID(info.FileID).WithGeneration(created.Generation)
	var change clientcore.Mutation
	switch {
	case o.isOverwritten:
		// It changes no byte.
		change = clientcore.Truncate(o.key, d.Size)
	case d.Size > movedSize:
		change = clientcore.Append(o.key, content.Slice(movedSize, d.Size-movedSize))
	default:
		return []clientcore.Mutation{move}, nil
	}
	return []clientcore.Mutation{move, change.WithAttributes(clientcore.Attributes{ModifyTime: info.ModifyTime}, clientcore.SetModifyTime)}, nil
}
