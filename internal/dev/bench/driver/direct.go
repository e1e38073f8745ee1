package driver

import (
	"context"
	"errors"
	"math"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/mountfs"
)

// directStore uses package mountfs, and file calls for listings and for what exceeds a direct call.
type directStore struct {
	*mountStore
	files *mountfs.FS
}

// NewDirectStore returns a store on the volume that is mounted at directory, and a function that closes it.
func NewDirectStore(directory string) (Store, func(), error) {
	files, err := mountfs.Open(directory)
	if err != nil {
		return nil, nil, err
	}
	return &directStore{newMountStore(directory, maxDirectCallCount), files}, func() { _ = files.Close() }, nil
}

func finishRead(read *Read, data []byte, err error) error {
	read.IsFound = err == nil
	if errors.Is(err, unix.ENOENT) {
		return nil
	} else if err != nil {
		return convertErrno("get", read.Key, err, object.ErrUnavailable)
	}
	_, err = read.Sink.Write(data)
	return err
}

func (s *directStore) Read(ctx context.Context, read *Read) error {
	if read.Length > smallBufferSize {
		return s.mountStore.Read(ctx, read)
	}
	return s.useSlot(ctx, func() error {
		return useBuffer(read.Length, func(buffer []byte) error {
			data, err := s.files.AppendRange(buffer[:0], read.Key, read.Offset, read.Length)
			return finishRead(read, data, err)
		})
	})
}

func (s *directStore) Write(ctx context.Context, write Write) error {
	if write.Value.Size > directformat.MaxTransferSize/2 {
		return s.mountStore.Write(ctx, write)
	}
	return s.Transact(ctx, ReadWrite, func(transaction Transaction) error { return transaction.Write(ctx, write) })
}

func (s *directStore) Delete(ctx context.Context, key string) error {
	return s.Transact(ctx, ReadWrite, func(transaction Transaction) error {
		transaction.(directTransaction).Remove(key)
		return nil
	})
}

func (s *directStore) Transact(ctx context.Context, kind TransactionKind, attempt func(Transaction) error) error {
	err := RetryConflicts(ctx, func() error {
		return s.useSlot(ctx, func() error {
			transaction := directTransaction{s.files.Begin()}
			err := attempt(transaction)
			if err != nil {
				return err
			}
			return convertErrno("commit", s.root, transaction.Commit(), object.ErrUnknownOutcome)
		})
	})
	if errors.Is(err, unix.E2BIG) {
		return s.mountStore.Transact(ctx, kind, attempt)
	}
	return err
}

type directTransaction struct{ *mountfs.Tx }

func (t directTransaction) Read(_ context.Context, reads []*Read) error {
	for _, read := range reads {
		length := read.Length
		if read.IsWhole {
			length = math.MaxInt64
		}
		data, err := t.ReadRange(read.Key, read.Offset, length)
		err = finishRead(read, data, err)
		if err != nil {
			return err
		}
	}
	return nil
}

func (t directTransaction) Write(_ context.Context, write Write) error {
	t.WriteFile(write.Key, write.Value.GetBytes(), 0o644)
	return nil
}

func (t directTransaction) Patch(_ context.Context, key string, offset int64, data []byte) error {
	t.WriteAt(key, data, offset)
	return nil
}
