package mountfs

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/directformat"
)

// watchWait is the wait of one call, and so bounds the delay of a canceled Next and of FS.Close.
const watchWait = time.Second

// ErrExpired means that the changes after a cursor are no longer known. List the directory again.
var ErrExpired error = unix.ESTALE

// Event is the change of one path by one transaction.
type Event struct {
	// Path is relative to the directory of the FS. That of a directory ends in a slash.
	Path    string
	Version uint64
	// Size is that of the file after the change.
	Size     int64
	IsDelete bool
}

// EventBatch holds the events of whole transactions, ordered by version and then by path.
type EventBatch struct {
	Events []Event
	// Cursor is the position through which the watcher has returned every event. It is valid in every mount.
	Cursor uint64
}

// Watcher returns the changes below a directory. It needs no Close, and is not safe for concurrent use.
type Watcher struct {
	fileSystem *FS
	cursor     uint64
}

// Watch follows the committed changes below the directory, in any site, whose names the caller may
// list. It starts after the cursor after, or now if that is zero.
func (f *FS) Watch(after uint64) (*Watcher, error) {
	reply, err := f.readEvents(directformat.Watch{After: after})
	if err != nil {
		return nil, err
	}
	if after == 0 {
		after = reply.Cursor
	}
	return &Watcher{fileSystem: f, cursor: after}, nil
}

// GetCursor returns the position through which the watcher has returned every event.
func (w *Watcher) GetCursor() uint64 { return w.cursor }

// Next returns the next changes, or an empty batch after a second or two without any. It notices the
// end of ctx only then. After an error other than ErrExpired it can be called again without a gap or a repeat.
func (w *Watcher) Next(ctx context.Context) (batch EventBatch, _ error) {
	if err := ctx.Err(); err != nil {
		return EventBatch{}, err
	}
	for request := (directformat.Watch{After: w.cursor, Wait: watchWait}); ; {
		reply, err := w.fileSystem.readEvents(request)
		if err != nil {
			return EventBatch{}, err
		}
		for _, event := range reply.Events {
			batch.Events = append(batch.Events, Event(event))
		}
		if !reply.HasMore {
			w.cursor, batch.Cursor = reply.Cursor, reply.Cursor
			return batch, nil
		}
		request = directformat.Watch{After: reply.Cursor, ResumePath: reply.Events[len(reply.Events)-1].Path}
	}
}

func (f *FS) readEvents(request directformat.Watch) (directformat.WatchReply, error) {
	buffer := make([]byte, directformat.MaxIoctlSize)
	request.Append(buffer[:0])
	length, err := f.callIoctl(buffer)
	if errors.Is(err, unix.ECONNABORTED) {
		// The serving process has crashed during the wait.
		length, err = f.callIoctl(buffer)
	}
	if err != nil {
		return directformat.WatchReply{}, newPathError("watch", f.path, f.explainInvalid(err))
	}
	return directformat.DecodeWatchReply(buffer[:length]), nil
}
