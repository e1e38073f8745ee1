package directformat

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// MaxWatchWait bounds Watch.Wait.
	MaxWatchWait = time.Minute
	// MinWatchReplySize has room for an event with the longest key.
	MinWatchReplySize = 8 << 10
	// WatchReplyHeaderSize is the offset of the first event in the reply to a Watch.
	WatchReplyHeaderSize = 16
	// EventHeaderSize is the offset of the path in an event.
	EventHeaderSize = 20

	isDeleteFlag = 1
	hasMoreFlag  = 1
)

// Watch asks for the changes below the directory of the call file that follow the position After.
type Watch struct {
	// After zero asks only for the current position.
	After uint64
	// ResumePath, if set, also asks for the events at After whose paths follow it.
	ResumePath string
	Wait       time.Duration
}

// Append appends the encoding of w.
func (w *Watch) Append(buffer []byte) []byte {
	buffer = byteOrder.AppendUint16(AppendKind(buffer, KindWatch), 0)
	buffer = byteOrder.AppendUint16(buffer, uint16(len(w.ResumePath)))
	buffer = byteOrder.AppendUint64(byteOrder.AppendUint64(buffer, w.After), uint64(w.Wait))
	return append(buffer, w.ResumePath...)
}

// DecodeWatch ignores the bytes after the request.
func DecodeWatch(request []byte) (Watch, error) {
	if len(request) < getHeaderSize || byteOrder.Uint16(request[4:]) != 0 {
		return Watch{}, unix.EINVAL
	}
	end, after := getHeaderSize+int(byteOrder.Uint16(request[6:])), byteOrder.Uint64(request[8:])
	if end > len(request) || end > getHeaderSize && after <= 1 {
		return Watch{}, unix.EINVAL
	}
	wait := time.Duration(min(byteOrder.Uint64(request[16:]), uint64(MaxWatchWait)))
	return Watch{After: after, ResumePath: string(request[getHeaderSize:end]), Wait: wait}, nil
}

// Event is the change of one path by one transaction. The path of a directory ends in a slash.
type Event struct {
	Path     string
	Version  uint64
	Size     int64
	IsDelete bool
}

// WatchReply holds the events through the position Cursor.
type WatchReply struct {
	Events []Event
	Cursor uint64
	// HasMore says that the transaction at Cursor has events after the last one.
	HasMore bool
}

// Append appends the encoding of r.
func (r *WatchReply) Append(buffer []byte) []byte {
	var flags uint32
	if r.HasMore {
		flags = hasMoreFlag
	}
	buffer = byteOrder.AppendUint32(byteOrder.AppendUint32(byteOrder.AppendUint64(buffer, r.Cursor), flags), uint32(len(r.Events)))
	for _, event := range r.Events {
		var flags uint16
		if event.IsDelete {
			flags = isDeleteFlag
		}
		buffer = byteOrder.AppendUint64(byteOrder.AppendUint64(buffer, event.Version), uint64(event.Size))
		buffer = append(byteOrder.AppendUint16(byteOrder.AppendUint16(buffer, flags), uint16(len(event.Path))), event.Path...)
	}
	return buffer
}

// DecodeWatchReply trusts the mount.
func DecodeWatchReply(data []byte) WatchReply {
	reply := WatchReply{Cursor: byteOrder.Uint64(data), HasMore: byteOrder.Uint32(data[8:])&hasMoreFlag != 0}
	for data = data[WatchReplyHeaderSize:]; len(data) > 0; {
		end := EventHeaderSize + int(byteOrder.Uint16(data[18:]))
		reply.Events = append(reply.Events, Event{
			Path: string(data[EventHeaderSize:end]), Version: byteOrder.Uint64(data), Size: int64(byteOrder.Uint64(data[8:])),
			IsDelete: byteOrder.Uint16(data[16:])&isDeleteFlag != 0,
		})
		data = data[end:]
	}
	return reply
}
