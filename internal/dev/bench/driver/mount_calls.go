package driver

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/workload"
)

const temporaryPrefix = ".tmp-"

// fileCalls is a set of workload.FileCall.
type fileCalls struct {
	hasFstat, hasFsync, hasRename bool
}

// systemCalls has none of the optional calls.
var systemCalls fileCalls

// WithCalls implements FileStore.
func (s *mountStore) WithCalls(calls []workload.FileCall) Store {
	store := *s
	store.calls = fileCalls{
		hasFstat:  slices.Contains(calls, workload.Fstat),
		hasFsync:  slices.Contains(calls, workload.Fsync),
		hasRename: slices.Contains(calls, workload.Rename),
	}
	return &store
}

func (c fileCalls) statDescriptor(descriptor int, name string) (status unix.Stat_t, _ error) {
	_, err := retryInterrupted(func() (int, error) { return 0, unix.Fstat(descriptor, &status) })
	return status, convertErrno("fstat", name, err, object.ErrUnavailable)
}

type countingSink struct {
	Sink
	size int64
}

func (s *countingSink) Write(data []byte) (int, error) {
	s.size += int64(len(data))
	return s.Sink.Write(data)
}

// readWithFstat reads a whole file. Its size may differ from that of the fstat before only if
// another fstat shows a change.
func (c fileCalls) readWithFstat(descriptor int, name string, read *Read) error {
	before, err := c.statDescriptor(descriptor, name)
	if err != nil {
		return err
	}
	sink := &countingSink{Sink: read.Sink}
	err = c.readDescriptor(descriptor, name, &Read{Length: read.Length, Sink: sink})
	if err != nil || sink.size == before.Size {
		return err
	}
	after, err := c.statDescriptor(descriptor, name)
	if err == nil && after.Size == before.Size && after.Ctim == before.Ctim && after.Mtim == before.Mtim {
		read.Inconsistency = fmt.Errorf("read %d bytes between two fstat calls with size %d", sink.size, before.Size)
	}
	return err
}

func (c fileCalls) replaceFile(name string, value workload.Value) error {
	writtenName, fallback := name, object.ErrUnknownOutcome
	if c.hasRename {
		writtenName = path.Join(path.Dir(name), temporaryPrefix+strconv.FormatUint(rand.Uint64(), 36))
		fallback = object.ErrUnavailable
	}
	err := c.writeFile(writtenName, unix.O_CREAT|unix.O_TRUNC, fallback, func(descriptor int) error {
		err := c.writeValue(descriptor, value)
		if err == nil && c.hasFsync {
			err = unix.Fsync(descriptor)
		}
		return err
	})
	if err != nil || !c.hasRename {
		return err
	}
	_, err = retryInterrupted(func() (int, error) { return 0, unix.Rename(writtenName, name) })
	return convertErrno("rename to", name, err, object.ErrUnknownOutcome)
}
