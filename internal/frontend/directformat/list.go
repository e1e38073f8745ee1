package directformat

import "golang.org/x/sys/unix"

const (
	// MinListReplySize has room for an entry and a cursor with the longest key.
	MinListReplySize = 8 << 10
	// ListReplyHeaderSize is the offset of the cursor in the reply to a List.
	ListReplyHeaderSize = 24
	// EntryHeaderSize is the offset of the name in an entry.
	EntryHeaderSize = 12
)

// List asks for one page of a directory.
type List struct {
	// Path is empty for the directory of the call file.
	Path string
	// Cursor is empty for the first page.
	Cursor string
	// IsCommitted omits the new files that the mount's descriptors have not committed.
	IsCommitted bool
}

// Append appends the encoding of l.
func (l *List) Append(buffer []byte) []byte {
	var flags uint16
	if l.IsCommitted {
		flags = isCommittedFlag
	}
	buffer = byteOrder.AppendUint16(AppendKind(buffer, KindList), flags)
	buffer = byteOrder.AppendUint16(buffer, uint16(len(l.Path)))
	buffer = byteOrder.AppendUint64(byteOrder.AppendUint64(buffer, uint64(len(l.Cursor))), 0)
	return append(append(buffer, l.Path...), l.Cursor...)
}

// DecodeList ignores the bytes after the request.
func DecodeList(request []byte) (List, error) {
	if len(request) < getHeaderSize || byteOrder.Uint16(request[4:])&^isCommittedFlag != 0 || byteOrder.Uint64(request[16:]) != 0 {
		return List{}, unix.EINVAL
	}
	pathEnd, cursorLength := getHeaderSize+int(byteOrder.Uint16(request[6:])), byteOrder.Uint64(request[8:])
	if pathEnd > len(request) || cursorLength > uint64(min(len(request)-pathEnd, unix.PathMax)) {
		return List{}, unix.EINVAL
	}
	list := List{
		Path: string(request[getHeaderSize:pathEnd]), Cursor: string(request[pathEnd:][:cursorLength]),
		IsCommitted: byteOrder.Uint16(request[4:]) != 0,
	}
	if list.Path == "" {
		return list, nil
	}
	return list, ValidatePath(list.Path)
}

// Entry is a name in a directory.
type Entry struct {
	Name   string
	FileID uint64
	// FileType has the bits of S_IFMT.
	FileType uint16
}

// ListReply is one page of a directory.
type ListReply struct {
	// Token is the operand of an IfListed. It is zero without List.IsCommitted.
	Token       uint64
	DirectoryID uint64
	// Cursor is empty on the last page.
	Cursor  string
	Entries []Entry
}

// Append appends the encoding of r.
func (r *ListReply) Append(buffer []byte) []byte {
	buffer = byteOrder.AppendUint64(byteOrder.AppendUint64(buffer, r.Token), r.DirectoryID)
	buffer = byteOrder.AppendUint32(byteOrder.AppendUint32(buffer, uint32(len(r.Cursor))), uint32(len(r.Entries)))
	buffer = append(buffer, r.Cursor...)
	for _, entry := range r.Entries {
		buffer = byteOrder.AppendUint16(byteOrder.AppendUint64(buffer, entry.FileID), entry.FileType)
		buffer = append(byteOrder.AppendUint16(buffer, uint16(len(entry.Name))), entry.Name...)
	}
	return buffer
}

// DecodeListReply trusts the mount.
func DecodeListReply(data []byte) ListReply {
	cursorEnd := ListReplyHeaderSize + int(byteOrder.Uint32(data[16:]))
	reply := ListReply{Token: byteOrder.Uint64(data), DirectoryID: byteOrder.Uint64(data[8:]), Cursor: string(data[ListReplyHeaderSize:cursorEnd])}
	for data = data[cursorEnd:]; len(data) > 0; {
		end := EntryHeaderSize + int(byteOrder.Uint16(data[10:]))
		reply.Entries = append(reply.Entries, Entry{
			Name: string(data[EntryHeaderSize:end]), FileID: byteOrder.Uint64(data), FileType: byteOrder.Uint16(data[8:]),
		})
		data = data[end:]
	}
	return reply
}
