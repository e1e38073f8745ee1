package mountfs

import (
	"errors"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/directformat"
)

// maxDirectLength is the longest range that is cheaper to get by ioctl than by ordinary calls.
const maxDirectLength = 64 << 10

var ioctlBuffers = sync.Pool{New: func() any { return new([directformat.MaxIoctlSize]byte) }}

// needsOrdinaryCalls reports whether only the kernel's path lookup can answer a get that returned err.
func needsOrdinaryCalls(err error) bool {
	return errors.Is(err, unix.EXDEV) || errors.Is(err, unix.EISDIR) || errors.Is(err, ErrConflict)
}

// get appends a range of one version of a file to data. It returns ErrConflict if the range
// needs several calls and the file changes between them.
func (f *FS) get(data []byte, request directformat.Get) (directformat.File, []byte, error) {
	segment := f.segment.Load()
	if segment != nil && !strings.HasPrefix(request.Path, directformat.RestrictedPrefix) {
		file, data, isHit := segment.Read(data, &request)
		if isHit {
			return file, data, nil
		}
	}
	err := validateName(request.Path)
	if err != nil {
		return directformat.File{}, nil, err
	}
	if segment != nil {
		restricted := request
		restricted.Path = directformat.RestrictedPrefix + request.Path
		if file, data, isHit := segment.Read(data, &restricted); isHit && canReadAnyFile() {
			return file, data, nil
		}
	}
	first, data, err := f.getByIoctl(data, &request)
	request.Length = min(request.Length, first.Size-request.Offset)
	for part := first; err == nil; {
		request.Offset += int64(part.DataLength)
		request.Length -= int64(part.DataLength)
		switch {
		case part.Version != first.Version:
			err = ErrConflict
		case request.Length <= 0:
			return first, data, nil
		case request.Length > maxDirectLength && !request.IsCommitted:
			err = unix.EXDEV
		case request.Length > maxDirectLength && f.isWritable:
			part, data, err = f.getByTransfer(data, &request)
		default:
			part, data, err = f.getByIoctl(data, &request)
		}
	}
	return directformat.File{}, nil, err
}

func decodeReply(buffer []byte) (reply directformat.GetReply, data []byte) {
	copy(directformat.GetBytes(&reply), buffer)
	return reply, buffer[directformat.ReplyHeaderSize:][:reply.DataLength]
}

func (f *FS) getByIoctl(data []byte, request *directformat.Get) (directformat.File, []byte, error) {
	buffer := ioctlBuffers.Get().(*[directformat.MaxIoctlSize]byte)
	defer ioctlBuffers.Put(buffer)
	replySize := directformat.ReplyHeaderSize + int(min(request.Length, directformat.MaxIoctlSize))
	size := min(max(len(request.Append(buffer[:0])), replySize), len(buffer))
	sentAt := clock.Now()
	_, err := f.callIoctl(buffer[:size])
	if err != nil {
		return directformat.File{}, nil, err
	}
	reply, part := decodeReply(buffer[:])
	f.followSegment(reply.Status, sentAt)
	return reply.File, append(data, part...), nil
}

// getByTransfer opens a descriptor of its own, because one holds a single written request.
func (f *FS) getByTransfer(data []byte, request *directformat.Get) (directformat.File, []byte, error) {
	buffer := make([]byte, directformat.MaxTransferSize)
	_, err := f.useDescriptors(func() (int, error) {
		callFile, err := openAt(f.directory, directformat.FileName, unix.O_RDWR)
		if err != nil {
			return 0, err
		}
		defer unix.Close(callFile)
		_, err = unix.Pwrite(callFile, request.Append(nil), 0)
		if err != nil {
			return 0, err
		}
		return unix.Pread(callFile, buffer, directformat.ReplyOffset)
	})
	if err != nil {
		return directformat.File{}, nil, err
	}
	reply, part := decodeReply(buffer)
	return reply.File, append(data, part...), nil
}
