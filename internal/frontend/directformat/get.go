// Package directformat encodes the direct calls of a mount, which docs/direct-format.md specifies.
package directformat

import (
	"encoding/binary"
	"math"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// Version is the format of the requests and of the segment.
	Version = 1
	// FileName is the call file of a directory.
	FileName = ".tierstore-direct"
	// MaxIoctlSize is the kernel's limit on the buffer of an ioctl.
	MaxIoctlSize = 1<<14 - 1
	// MaxTransferSize bounds a pwrite or pread, so that the kernel never splits it.
	MaxTransferSize = 512 << 10
	// ReplyOffset is the offset of the pread that runs a written get.
	ReplyOffset = 4096
	// ReplyHeaderSize is the offset of the data in the reply to a get.
	ReplyHeaderSize = int(unsafe.Sizeof(GetReply{}))

	getHeaderSize   = 24
	isCommittedFlag = 1
	willRepeatFlag  = 2
)

var byteOrder = binary.LittleEndian

// Kind identifies a request.
type Kind uint16

// The kinds of request.
const (
	KindGet Kind = 1 + iota
	KindCommit
	KindAttach
	KindReopen
	KindWatch
	KindList
)

// GetIoctlCommand returns the command for a buffer of size bytes.
func GetIoctlCommand(size int) uint32 { return 0xc000d401 | uint32(size)<<16 }

// AppendKind appends the start of every request, which is all of an attach request.
func AppendKind(buffer []byte, kind Kind) []byte {
	return byteOrder.AppendUint16(byteOrder.AppendUint16(buffer, Version), uint16(kind))
}

// DecodeKind returns the kind of a request. Every decoder fails with the errno for the caller.
func DecodeKind(request []byte) (Kind, error) {
	if len(request) < 4 {
		return 0, unix.EINVAL
	}
	if byteOrder.Uint16(request) != Version {
		return 0, unix.EPROTONOSUPPORT
	}
	return Kind(byteOrder.Uint16(request[2:])), nil
}

// ValidatePath accepts a relative path that cannot leave its directory.
func ValidatePath(path string) error {
	if len(path) >= unix.PathMax {
		return unix.ENAMETOOLONG
	}
	for name := range strings.SplitSeq(path, "/") {
		if name == "" || name == "." || name == ".." || strings.Contains(name, "\x00") {
			return unix.EINVAL
		}
		if len(name) > unix.NAME_MAX {
			return unix.ENAMETOOLONG
		}
	}
	return nil
}

// Handle proves that a get has returned a file.
type Handle [16]byte

// File describes one version of a regular file.
type File struct {
	Version, Generation, FileID        uint64
	Size                               int64
	AccessTime, ModifyTime, ChangeTime int64
	Mode, UID, GID, DataLength         uint32
	Handle                             Handle
}

// Status starts the reply to a get or an attach request.
type Status struct {
	SegmentID uint64
	Clock     time.Duration
}

// GetReply is followed by File.DataLength bytes.
type GetReply struct {
	Status
	File
}

// GetBytes returns the memory of value, which is its encoding on the little-endian platforms that are supported.
func GetBytes[T File | Status | GetReply](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// Get asks for the attributes of a file, and for up to Length bytes at Offset.
type Get struct {
	Path           string
	Offset, Length int64
	// IsCommitted ignores the uncommitted writes of the mount's descriptors.
	IsCommitted bool
	// WillRepeat puts the file into the segment at once. Otherwise a later get does, if the mount still has it.
	WillRepeat bool
}

// Append appends the encoding of g.
func (g *Get) Append(buffer []byte) []byte {
	var flags uint16
	if g.IsCommitted {
		flags = isCommittedFlag
	}
	if g.WillRepeat {
		flags |= willRepeatFlag
	}
	buffer = byteOrder.AppendUint16(AppendKind(buffer, KindGet), flags)
	buffer = byteOrder.AppendUint16(buffer, uint16(len(g.Path)))
	buffer = byteOrder.AppendUint64(buffer, uint64(g.Offset))
	buffer = byteOrder.AppendUint64(buffer, uint64(g.Length))
	return append(buffer, g.Path...)
}

// cutPath splits a get or reopen request after its path.
func cutPath(request []byte, allowedFlags uint16) (path string, rest []byte, _ error) {
	if len(request) < getHeaderSize || byteOrder.Uint16(request[4:])&^allowedFlags != 0 {
		return "", nil, unix.EINVAL
	}
	end := getHeaderSize + int(byteOrder.Uint16(request[6:]))
	if end > len(request) {
		return "", nil, unix.EINVAL
	}
	path = string(request[getHeaderSize:end])
	return path, request[end:], ValidatePath(path)
}

// DecodeGet ignores the bytes after the request.
func DecodeGet(request []byte) (Get, error) {
	path, _, err := cutPath(request, isCommittedFlag|willRepeatFlag)
	if err != nil {
		return Get{}, err
	}
	const limit = math.MaxInt64 / 2
	flags := byteOrder.Uint16(request[4:])
	return Get{
		Path:        path,
		Offset:      int64(min(byteOrder.Uint64(request[8:]), limit)),
		Length:      int64(min(byteOrder.Uint64(request[16:]), limit)),
		IsCommitted: flags&isCommittedFlag != 0,
		WillRepeat:  flags&willRepeatFlag != 0,
	}, nil
}

// Reopen asks for a name of the file that a get of Path has returned.
type Reopen struct {
	Path   string
	Handle Handle
	FileID uint64
}

// Append appends the encoding of r.
func (r *Reopen) Append(buffer []byte) []byte {
	buffer = byteOrder.AppendUint16(AppendKind(buffer, KindReopen), 0)
	buffer = byteOrder.AppendUint16(buffer, uint16(len(r.Path)))
	buffer = append(append(buffer, r.Handle[:]...), r.Path...)
	return byteOrder.AppendUint64(buffer, r.FileID)
}

// DecodeReopen ignores the bytes after the request.
func DecodeReopen(request []byte) (Reopen, error) {
	path, rest, err := cutPath(request, 0)
	if err != nil {
		return Reopen{}, err
	}
	if len(rest) < 8 {
		return Reopen{}, unix.EINVAL
	}
	return Reopen{Path: path, Handle: Handle(request[8:]), FileID: byteOrder.Uint64(rest)}, nil
}

// SeenSizeOffset plus a size is the offset of a read that tells the mount which size the
// program has seen of the descriptor's file. The read returns nothing.
const SeenSizeOffset = 3 << 61
