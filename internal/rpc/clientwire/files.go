package clientwire

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// A rename also writes the new FileAddress of its file or directory under that one's FileID.
// The records of an object and its ancestors give its key after any number of renames.
// See journal/mount-identity.md.
const (
	// DirectoryMovePrefix starts the records of directories. The kernel does not say which
	// directories are in use, so a record lasts as long as its directory.
	DirectoryMovePrefix = ReservedPrefix + "directory-moves/"
	// FileMovePrefix starts the records of files, which expire after FileMoveLifetime.
	FileMovePrefix   = ReservedPrefix + "moves/"
	FileMoveLifetime = 10 * time.Minute

	addressFormatVersion = 2
)

// The attributes of the files under object.RemovedPrefix.
const (
	// OriginAttribute is the key of the file's last directory, which decides who may find it.
	OriginAttribute = "tierstore.origin"
	// FrozenAttribute marks a file that a transaction has read and removed. A later write
	// could be ordered neither before nor after that transaction.
	FrozenAttribute = "tierstore.frozen"

	holdAttributePrefix = "tierstore.hold."
)

// HoldLifetime is the log time after which an unchanged removed file is deleted despite its holds.
const HoldLifetime = 24 * time.Hour

// GetHoldAttribute returns the attribute of a hold. It does not reveal holderID, which releases the hold.
func GetHoldAttribute(holderID uint64) string {
	digest := sha256.Sum256(binary.LittleEndian.AppendUint64(nil, holderID))
	return fmt.Sprintf("%s%x", holdAttributePrefix, digest[:12])
}

// IsHeld reports whether a removed file has a hold.
func IsHeld(info *object.Info) bool {
	return slices.ContainsFunc(info.Extended, func(attribute object.ExtendedAttribute) bool {
		return strings.HasPrefix(attribute.Name, holdAttributePrefix)
	})
}

// GetFileIDKey returns the key of fileID in an internal area, for a credential with accessPrefix.
func GetFileIDKey(areaPrefix, accessPrefix string, fileID uint64) string {
	return fmt.Sprintf("%s%s%016x", areaPrefix, accessPrefix, fileID)
}

// GetMovePrefix returns the area of the move record of the object at key.
func GetMovePrefix(key string) string {
	if object.IsDirectory(key) {
		return DirectoryMovePrefix
	}
	return FileMovePrefix
}

// FileAddress is the identity of a file or directory, and where it was last seen.
type FileAddress struct {
	Key    string
	FileID uint64
	// AncestorIDs holds the FileIDs of the directories above Key, innermost first. It may stop early.
	AncestorIDs []uint64
}

// Code implements codec.Message.
func (a *FileAddress) Code(c *codec.Coder) {
	codec.FormatVersion(c, "file address", addressFormatVersion)
	codec.String(c, &a.Key)
	codec.Fixed64(c, &a.FileID)
	codec.Slice(c, &a.AncestorIDs, codec.Fixed64)
	if c.IsDecoding() && len(a.AncestorIDs) > object.MaxKeyDepth {
		c.Fail("file address has too many ancestors")
	}
}

// FindFileRequest asks for the current address of File.
type FindFileRequest struct {
	File FileAddress
	// HolderID, unless it is zero, adds or renews a hold if the file has been removed.
	// With IsRelease it ends that hold.
	HolderID  uint64
	IsRelease bool
}

// Code implements codec.Message.
func (r *FindFileRequest) Code(c *codec.Coder) {
	r.File.Code(c)
	codec.Fixed64(c, &r.HolderID)
	codec.Bool(c, &r.IsRelease)
}

// FindFileReply has the Version zero if the file is gone or outside the credential's prefix.
type FindFileReply struct {
	File    FileAddress
	Version object.Timestamp
}

// Code implements codec.Message.
func (r *FindFileReply) Code(c *codec.Coder) {
	r.File.Code(c)
	codec.Uint(c, &r.Version)
}
