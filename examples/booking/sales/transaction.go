package sales

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const retryDelay = 20 * time.Millisecond

var (
	// refusals are the answers that an update derives from its reads.
	refusals = []error{ErrSeatTaken, ErrExists, ErrNoFlight, ErrInvalid}
	// unappliedErrors are the errors of a commit that mean that nothing was applied.
	unappliedErrors = []error{syscall.ECANCELED, syscall.EBUSY, syscall.EHOSTUNREACH, syscall.ENOSPC}
	// retryableErrors come from a conflict, from overload, or from a view that the mount has lost.
	retryableErrors = []error{
		ErrUnknownOutcome, syscall.ECANCELED, syscall.EEXIST, syscall.EBUSY,
		syscall.ENOENT, syscall.ESTALE, syscall.ENOTCONN, syscall.ECONNABORTED,
	}
)

func isAnyError(err error, targets []error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// runTransaction calls update with a private view of the volume and commits it. update returns
// a refusal only before its first write, and succeeds without a write if it finds its own result.
func (v Volume) runTransaction(ctx context.Context, update func(view string) error) error {
	return retryTransaction(ctx, func() error { return v.attemptTransaction(update) })
}

// retryTransaction repeats attempt until it has an answer. That answer is final even after an
// unknown outcome: nothing is deleted while the earlier attempt may apply, so it has applied or will conflict.
func retryTransaction(ctx context.Context, attempt func() error) error {
	var unknownOutcome error
	for {
		err := attempt()
		if err == nil || isAnyError(err, refusals) {
			return err
		}
		if errors.Is(err, ErrUnknownOutcome) {
			unknownOutcome = err
		}
		if !isAnyError(err, retryableErrors) || ctx.Err() != nil {
			return cmp.Or(unknownOutcome, err)
		}
		time.Sleep(retryDelay)
	}
}

func (v Volume) attemptTransaction(update func(view string) error) error {
	view := filepath.Join(string(v), ".txn", rand.Text())
	if err := os.Mkdir(view, 0o700); err != nil {
		return cmp.Or(v.checkMounted(), err)
	}
	defer syscall.Rmdir(view) //nolint:errcheck // The mount also removes abandoned views.
	err := update(view)
	if err != nil && !isAnyError(err, refusals) {
		return err
	}
	// Reads are consistent only if the view commits, so a refusal needs the commit too.
	return cmp.Or(commitView(view), err)
}

func commitView(view string) error {
	control, err := os.OpenFile(filepath.Join(view, ".ctl"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer control.Close()
	_, err = control.WriteString("commit")
	if err != nil && !isAnyError(err, unappliedErrors) {
		return fmt.Errorf("%w: %w", err, ErrUnknownOutcome)
	}
	return err
}

func (v Volume) checkMounted() error {
	_, err := os.Stat(filepath.Join(string(v), ".txn"))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is not a tierstore volume: %w", v, errors.ErrUnsupported)
	}
	return err
}
