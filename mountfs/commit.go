package mountfs

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/directformat"
)

var (
	// ErrConflict says that something that a transaction read has changed. Nothing was applied. The
	// *fs.PathError that wraps it has the name of that file or directory.
	ErrConflict error = unix.ECANCELED
	// ErrCounterTooLow says that a counter was below the minimum of Tx.RequireAtLeast. Nothing was applied.
	ErrCounterTooLow error = unix.ERANGE
	// ErrUnknownOutcome says that a commit has applied once or not at all. After any other
	// error it has not applied.
	ErrUnknownOutcome = errors.New("the outcome of the commit is unknown")
)

// Update runs attempt and commits, and starts again after a conflict until ctx ends. It returns an
// error of attempt only if the reads that led to it were consistent. The mount's timeout, not
// ctx, bounds each call.
func (f *FS) Update(ctx context.Context, attempt func(*Tx) error) error {
	const firstBackoff, maxBackoff = 10 * time.Millisecond, 320 * time.Millisecond
	var err error
	for backoff := time.Duration(0); ctx.Err() == nil; backoff = min(max(2*backoff, firstBackoff), maxBackoff) {
		tx := f.Begin()
		attemptErr := attempt(tx)
		if attemptErr != nil {
			tx.changes, tx.counters, tx.err = nil, nil, nil
		}
		err = tx.Commit()
		if err == nil {
			err = attemptErr
		}
		if !errors.Is(err, ErrConflict) {
			return err
		}
		_ = clock.Sleep(ctx, rand.N(backoff+1))
	}
	return errors.Join(ctx.Err(), err)
}

// WriteFile is a transaction of one Tx.WriteFile.
func (f *FS) WriteFile(name string, data []byte, permissions fs.FileMode) error {
	tx := f.Begin()
	tx.WriteFile(name, data, permissions)
	return tx.Commit()
}

// Rename is a transaction of one Tx.Rename.
func (f *FS) Rename(oldName, newName string) error {
	tx := f.Begin()
	tx.Rename(oldName, newName)
	return tx.Commit()
}

// Mkdir is a transaction of one Tx.Mkdir.
func (f *FS) Mkdir(name string, permissions fs.FileMode) error {
	tx := f.Begin()
	tx.Mkdir(name, permissions)
	return tx.Commit()
}

// Add is a transaction of one Tx.Add, and returns the new value.
func (f *FS) Add(name string, delta int64, permissions fs.FileMode) (int64, error) {
	tx := f.Begin()
	counter := tx.Add(name, delta, permissions)
	if err := tx.Commit(); err != nil {
		return 0, err
	}
	return counter.GetValue()
}

// commit returns the report of the mount, or an empty one if there is none.
func (f *FS) commit(records []directformat.Record, counterCount int) (directformat.Report, error) {
	commit := directformat.Commit{Epoch: f.epoch.Load(), Records: records}
	_, _ = cryptorand.Read(commit.ID[:])
	err := f.sendInCurrentEpoch(&commit)
	if err != nil || counterCount > 0 {
		buffer := make([]byte, directformat.ReportHeaderSize+8*counterCount)
		length, _ := f.useDescriptors(func() (int, error) { return unix.Pread(f.callFile, buffer, directformat.GetReportOffset(commit.ID)) })
		if length >= directformat.ReportHeaderSize && [16]byte(buffer) == commit.ID {
			return directformat.DecodeReport(buffer[:length]), err
		}
	}
	return directformat.Report{FailedIndex: directformat.NoRecord}, err
}

// explainInvalid adds the cause to an EINVAL from a mount of the previous release, which also refuses the read of a report.
func (f *FS) explainInvalid(err error) error {
	if !errors.Is(err, unix.EINVAL) {
		return err
	}
	var report [directformat.ReportHeaderSize]byte
	_, reportErr := f.useDescriptors(func() (int, error) { return unix.Pread(f.callFile, report[:], directformat.FirstReportOffset) })
	if !errors.Is(reportErr, unix.EINVAL) {
		return err
	}
	return fmt.Errorf("the mount runs a release without this call, and needs tierstore upgrade-mount: %w", unix.EOPNOTSUPP)
}

func (f *FS) sendInCurrentEpoch(commit *directformat.Commit) error {
	for {
		err := f.sendCommit(commit)
		switch {
		case errors.Is(err, unix.EIO), errors.Is(err, unix.ECONNABORTED), errors.Is(err, unix.ENOTCONN):
			return fmt.Errorf("%w: %w", ErrUnknownOutcome, err)
		case errors.Is(err, unix.E2BIG):
			return fmt.Errorf("%d reads and writes exceed %d records or %d bytes: %w",
				len(commit.Records), directformat.MaxRecordCount, directformat.MaxTransferSize, err)
		case !errors.Is(err, unix.ESTALE):
			return err
		}
		// No call with this ID has applied, because only one that returned EINTR is repeated.
		epoch, epochErr := f.readEpoch()
		if epochErr != nil || epoch == commit.Epoch {
			return errors.Join(epochErr, err)
		}
		commit.Epoch = epoch
	}
}

func (f *FS) sendCommit(commit *directformat.Commit) error {
	request, err := commit.Encode()
	switch {
	case err != nil:
	case f.isWritable:
		_, err = f.useDescriptors(func() (int, error) { return unix.Pwrite(f.callFile, request, 0) })
	case len(request) > directformat.MaxIoctlSize:
		err = unix.EROFS
	default:
		_, err = f.callIoctl(request)
	}
	return err
}

func (f *FS) readEpoch() (uint64, error) {
	var buffer [8]byte
	_, err := f.useDescriptors(func() (int, error) { return unix.Pread(f.callFile, buffer[:], 0) })
	epoch := binary.LittleEndian.Uint64(buffer[:])
	f.epoch.Store(epoch)
	return epoch, err
}

// readUmask avoids umask(2), which changes the value for concurrent threads.
func readUmask() (umask fs.FileMode, _ error) {
	status, err := os.ReadFile("/proc/self/status")
	if err == nil {
		_, value, _ := strings.Cut(string(status), "\nUmask:\t")
		_, err = fmt.Sscanf(value, "%o", &umask)
	}
	if err != nil {
		return 0, fmt.Errorf("read the umask: %w", err)
	}
	return umask, nil
}
