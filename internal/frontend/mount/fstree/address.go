package fstree

import (
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// MaxNameLength bounds one component of a path, in bytes.
const MaxNameLength = 255

// Address is the identity of a file or directory, and where it was last seen. fileID
// decides which object is meant; key and ancestors only help to find it.
type Address struct {
	Key    string
	FileID uint64
	// Ancestors is nil in the root of the volume, and for a file without a name.
	Ancestors *Ancestry
}

// Export returns the address in the form of the client.
func (a Address) Export() clientcore.FileAddress {
	return clientcore.FileAddress{Key: a.Key, FileID: a.FileID, AncestorIDs: a.Ancestors.AppendFileIDs(nil)}
}

// ImportAddress omits the ancestors at and above rootKey.
func ImportAddress(file clientcore.FileAddress, rootKey string) Address {
	fileIDs := file.AncestorIDs
	if path, isInside := strings.CutPrefix(file.Key, rootKey); isInside {
		fileIDs = fileIDs[:min(len(fileIDs), strings.Count(object.GetParent(path), "/"))]
	}
	return Address{file.Key, file.FileID, NewAncestry(fileIDs, nil)}
}

// Code implements codec.Message.
func (a *Address) Code(c *codec.Coder) {
	file := a.Export()
	file.Code(c)
	if c.IsDecoding() {
		*a = Address{file.Key, file.FileID, NewAncestry(file.AncestorIDs, nil)}
	}
}

// Ancestry is an immutable list of the FileIDs of directories, innermost first.
type Ancestry struct {
	FileID uint64
	Parent *Ancestry
}

// NewAncestry returns the list of fileIDs, innermost first, followed by outer.
func NewAncestry(fileIDs []uint64, outer *Ancestry) *Ancestry {
	for _, fileID := range slices.Backward(fileIDs) {
		outer = &Ancestry{fileID, outer}
	}
	return outer
}

// AppendFileIDs appends the list a, which may be nil, to fileIDs.
func (a *Ancestry) AppendFileIDs(fileIDs []uint64) []uint64 {
	for ; a != nil; a = a.Parent {
		fileIDs = append(fileIDs, a.FileID)
	}
	return fileIDs
}

// GetParent requires a.ancestors.
func (a Address) GetParent() Address {
	return Address{object.GetParent(a.Key), a.Ancestors.FileID, a.Ancestors.Parent}
}

// GetParentID returns zero in the root.
func (a Address) GetParentID() uint64 {
	if a.Ancestors == nil {
		return 0
	}
	return a.Ancestors.FileID
}

// RequireParent returns the condition that the directory of a is still at its key (H31).
// volume.requireRoot has that of the root.
func (a Address) RequireParent() []clientcore.Condition {
	if a.Ancestors == nil {
		return nil
	}
	return []clientcore.Condition{RequireUnreserved(object.GetParent(a.Key), a.Ancestors.FileID)}
}

// ApplyMove returns a after the move of source to target, and whether a is source or lies under it.
func (a Address) ApplyMove(source, target Address) (Address, bool) {
	if !IsAtOrUnder(a.Key, source.Key) {
		return a, false
	}
	var fileIDs []uint64
	current := a
	for len(current.Key) > len(source.Key) && current.Ancestors != nil {
		current = current.GetParent()
		fileIDs = append(fileIDs, current.FileID)
	}
	if current.FileID != source.FileID {
		return a, false
	}
	return Address{target.Key + a.Key[len(source.Key):], a.FileID, NewAncestry(fileIDs, target.Ancestors)}, true
}

// IsAtOrUnder reports whether key is root or lies in the directory root.
func IsAtOrUnder(key, root string) bool {
	return key == root || IsDirectoryKey(root) && strings.HasPrefix(key, root)
}

// RequireUnreserved is clientcore.IfFileID for a change that must wait for a reserved move.
func RequireUnreserved(key string, fileID uint64) clientcore.Condition {
	return clientcore.Condition{Kind: object.IfUnreserved, Key: key, Number: int64(fileID)}
}

// IsDirectoryKey reports whether key is that of a directory.
func IsDirectoryKey(key string) bool { return key == "" || key[len(key)-1] == '/' }
