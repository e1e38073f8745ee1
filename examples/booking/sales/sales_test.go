package sales

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

func TestRepeatedRequestsGetTheSameAnswer(t *testing.T) {
	const seatCount = 20
	cluster, ctx := localclustertest.Start(t, localcluster.Options{Mount: true}), t.Context()
	first, second := Volume(cluster.GetMountPath(0)), Volume(cluster.GetMountPath(1))
	require.NoError(t, first.CreateFlight(ctx, "F", seatCount))
	require.NoError(t, second.CreateFlight(ctx, "F", seatCount))
	require.ErrorIs(t, second.CreateFlight(ctx, "F", 1), ErrExists)
	for seat := range seatCount {
		booking := Booking{ID: fmt.Sprint("B", seat), Flight: "F", Seat: seat, Customer: "Ada"}
		var group errgroup.Group
		group.Go(func() error { return first.Book(ctx, booking) })
		time.Sleep(time.Duration(seat) * time.Millisecond)
		require.NoError(t, errors.Join(second.Book(ctx, booking), group.Wait()))
	}
	require.ErrorIs(t, first.Book(ctx, Booking{ID: "B0", Flight: "F", Customer: "Bob"}), ErrExists)
	require.ErrorIs(t, first.Book(ctx, Booking{ID: "C", Flight: "F"}), ErrSeatTaken)
	require.ErrorIs(t, first.Book(ctx, Booking{ID: "C", Flight: "G"}), ErrNoFlight)

	checkHolds(t, first, second)

	// The flight is created between the read that finds it absent and the answer.
	require.NoError(t, first.runTransaction(ctx, func(view string) error {
		_, err := os.Stat(filepath.Join(view, "flights", "G"))
		if errors.Is(err, os.ErrNotExist) {
			require.NoError(t, second.CreateFlight(ctx, "G", 1))
			return ErrNoFlight
		}
		return err
	}))

	// The mount loses the view, as when its worker crashes.
	attemptCount := 0
	require.NoError(t, first.runTransaction(ctx, func(view string) error {
		if attemptCount++; attemptCount > 1 {
			return nil
		}
		require.NoError(t, syscall.Rmdir(view))
		return ErrNoFlight
	}))
}

func checkHolds(t *testing.T, first, second Volume) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	booked, abandoned := Booking{ID: "H0", Flight: "H"}, Booking{ID: "H1", Flight: "H", Seat: 1}
	require.NoError(t, first.CreateFlight(ctx, "H", 2))
	// Each step follows the arrival of its seat map in the other site.
	steps := []struct {
		expected []string
		run      func() error
	}{
		{[]string{"", ""}, func() error {
			return errors.Join(first.Hold(ctx, booked, time.Hour), first.Hold(ctx, abandoned, time.Hour))
		}},
		{[]string{HeldSeat, HeldSeat}, func() error {
			require.ErrorIs(t, second.Hold(ctx, Booking{ID: "X", Flight: "H"}, time.Hour), ErrSeatTaken)
			require.ErrorIs(t, second.Book(ctx, Booking{ID: "X", Flight: "H"}), ErrSeatTaken)
			return errors.Join(first.Book(ctx, booked), first.Hold(ctx, booked, time.Millisecond), first.Hold(ctx, abandoned, time.Millisecond))
		}},
		{[]string{"H0", ""}, func() error { return first.Book(ctx, Booking{ID: "X", Flight: "H", Seat: 1}) }},
		{[]string{"H0", "X"}, func() error { return io.EOF }},
	}
	require.ErrorIs(t, second.WatchSeats(ctx, "H", func(seats []string) (err error) {
		if slices.Equal(seats, steps[0].expected) {
			err, steps = steps[0].run(), steps[1:]
		}
		return err
	}), io.EOF)
	_, err := syscall.Getxattr(getHoldPath(string(second), booked), ttlAttribute, nil)
	require.ErrorIs(t, err, syscall.ENODATA)
}

func TestUnknownOutcomeLastsUntilAnAnswer(t *testing.T) {
	for next, expected := range map[error]error{syscall.EHOSTUNREACH: ErrUnknownOutcome, ErrSeatTaken: ErrSeatTaken, nil: nil} {
		results := []error{ErrUnknownOutcome, next}
		require.ErrorIs(t, retryTransaction(t.Context(), func() (err error) {
			err, results = results[0], results[1:]
			return err
		}), expected)
	}
}

func TestMissingMountIsNoMissingFlight(t *testing.T) {
	_, err := Volume(t.TempDir()).GetSeats(t.Context(), "F")
	require.ErrorIs(t, err, errors.ErrUnsupported)
}
