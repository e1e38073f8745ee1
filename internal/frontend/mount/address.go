package mount

import (
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// address is the identity of a file or directory, and where it was last seen. fileID
// decides which object is meant; key and ancestors only help to find it.
type address struct {
	key    string
	fileID uint64
	// ancestors is nil in the root of the volume, and for a file without a name.
	ancestors *ancestry
}

func (a address) export() clientcore.FileAddress {
	return clientcore.FileAddress{Key: a.key, FileID: a.fileID, AncestorIDs: a.ancestors.appendFileIDs(nil)}
}

// importAddress omits the ancestors at and above rootKey.
func importAddress(file clientcore.FileAddress, rootKey string) address {
	fileIDs := file.AncestorIDs
	if path, isInside := strings.CutPrefix(file.Key, rootKey); isInside {
		fileIDs = fileIDs[:min(len(fileIDs), strings.Count(object.GetParent(path), "/"))]
	}
	return address{file.Key, file.FileID, newAncestry(fileIDs, nil)}
}

// Code implements codec.Message.
func (a *address) Code(c *codec.Coder) {
	file := a.export()
	file.Code(c)
	if c.IsDecoding() {
		*a = address{file.Key, file.FileID, newAncestry(file.AncestorIDs, nil)}
	}
}

// ancestry is an immutable list of the FileIDs of directories, innermost first.
type ancestry struct {
	fileID uint64
	parent *ancestry
}

// newAncestry returns the list of fileIDs, innermost first, followed by outer.
func newAncestry(fileIDs []uint64, outer *ancestry) *ancestry {
	for _, fileID := range slices.Backward(fileIDs) {
		outer = &ancestry{fileID, outer}
	}
	return outer
}

// appendFileIDs appends the list a, which may be nil, to fileIDs.
func (a *ancestry) appendFileIDs(fileIDs []uint64) []uint64 {
	for ; a != nil; a = a.parent {
		fileIDs = append(fileIDs, a.fileID)
	}
	return fileIDs
}

// getParent requires a.ancestors.
func (a address) getParent() address {
	return address{object.GetParent(a.key), a.ancestors.fileID, a.ancestors.parent}
}

// getParentID returns zero in the root.
func (a address) getParentID() uint64 {
	if a.ancestors == nil {
		return 0
	}
	return a.ancestors.fileID
}

// requireParent returns the condition that the directory of a is still at its key (H31).
// volume.requireRoot has that of the root.
func (a address) requireParent() []clientcore.Condition {
	if a.ancestors == nil {
		return nil
	}
	return []clientcore.Condition{requireUnreserved(object.GetParent(a.key), a.ancestors.fileID)}
}

// applyMove returns a after the move of source to target, and whether a is source or lies under it.
func (a address) applyMove(source, target address) (address, bool) {
	if !isAtOrUnder(a.key, source.key) {
		return a, false
	}
	var fileIDs []uint64
	current := a
	for len(current.key) > len(source.key) && current.ancestors != nil {
		current = current.getParent()
		fileIDs = append(fileIDs, current.fileID)
	}
	if current.fileID != source.fileID {
		return a, false
	}
	return address{target.key + a.key[len(source.key):], a.fileID, newAncestry(fileIDs, target.ancestors)}, true
}
