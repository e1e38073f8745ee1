// Package sales sells seats on a tierstore volume with file calls alone.
//
// flights/FLIGHT is a seat map with one fixed-size line per seat, which names
// its booking. bookings/ID describes a booking. One transaction writes both.
package sales

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"
)

const (
	// SeatSize is the length of one seat's line.
	SeatSize = 16
	// MaxSeatCount bounds the seats of a flight.
	MaxSeatCount = 100_000
	retryDelay   = 20 * time.Millisecond
)

var (
	// ErrSeatTaken means that the seat belongs to another booking.
	ErrSeatTaken = errors.New("seat is taken")
	// ErrInvalid means that the request can never succeed.
	ErrInvalid = errors.New("invalid request")

	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9-]{0,14}$`)
)

// Booking assigns a seat. The caller chooses ID, which makes a retry harmless.
type Booking struct {
	ID       string `json:"id"`
	Flight   string `json:"flight"`
	Seat     int    `json:"seat"`
	Customer string `json:"customer"`
}

// EncodeSeat returns the line of a seat that bookingID holds; "" is a free seat.
func EncodeSeat(bookingID string) string { return fmt.Sprintf("%-*s\n", SeatSize-1, bookingID) }

// DecodeSeats returns the booking ID of each seat in lines.
func DecodeSeats(lines []byte) (bookingIDs []string) {
	for line := range strings.Lines(string(lines)) {
		bookingIDs = append(bookingIDs, strings.TrimSpace(line))
	}
	return bookingIDs
}

func checkName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s %q does not match %s: %w", kind, name, namePattern, ErrInvalid)
	}
	return nil
}

// Volume is the path of a mounted volume.
type Volume string

// CreateFlight adds a flight with free seats, or fails with fs.ErrExist.
func (v Volume) CreateFlight(ctx context.Context, flight string, seatCount int) error {
	if err := checkName("flight", flight); err != nil {
		return err
	}
	if seatCount < 1 || seatCount > MaxSeatCount {
		return fmt.Errorf("seat count %d is outside 1 to %d: %w", seatCount, MaxSeatCount, ErrInvalid)
	}
	return v.runTransaction(ctx, func(view string) error {
		if err := errors.Join(os.MkdirAll(filepath.Join(view, "flights"), 0o777), os.MkdirAll(filepath.Join(view, "bookings"), 0o777)); err != nil {
			return err
		}
		return createFile(filepath.Join(view, "flights", flight), []byte(strings.Repeat(EncodeSeat(""), seatCount)))
	})
}

// GetSeats returns the current booking ID of each seat.
func (v Volume) GetSeats(_ context.Context, flight string) ([]string, error) {
	if err := checkName("flight", flight); err != nil {
		return nil, err
	}
	lines, err := os.ReadFile(filepath.Join(string(v), "flights", flight))
	return DecodeSeats(lines), err
}

// Book sells a seat, or fails with ErrSeatTaken. After another error the outcome
// may be unknown; calling Book again with the same booking settles it.
func (v Volume) Book(ctx context.Context, booking Booking) error {
	if err := errors.Join(checkName("flight", booking.Flight), checkName("booking ID", booking.ID)); err != nil {
		return err
	}
	record, err := json.Marshal(booking)
	if err != nil {
		return err
	}
	return v.runTransaction(ctx, func(view string) error {
		seats, err := os.OpenFile(filepath.Join(view, "flights", booking.Flight), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer seats.Close()
		info, err := seats.Stat()
		if err != nil {
			return err
		}
		if booking.Seat < 0 || int64(booking.Seat) >= info.Size()/SeatSize {
			return fmt.Errorf("flight %s has no seat %d: %w", booking.Flight, booking.Seat, ErrInvalid)
		}
		// The transaction depends on these bytes only, so other seats do not conflict.
		line, offset := make([]byte, SeatSize), int64(booking.Seat)*SeatSize
		if _, err := seats.ReadAt(line, offset); err != nil {
			return err
		}
		switch holder := DecodeSeats(line)[0]; holder {
		case booking.ID:
			return nil
		case "":
			_, err = seats.WriteAt([]byte(EncodeSeat(booking.ID)), offset)
			return errors.Join(err, createFile(filepath.Join(view, "bookings", booking.ID), record))
		default:
			return fmt.Errorf("seat %d of flight %s: %w", booking.Seat, booking.Flight, ErrSeatTaken)
		}
	})
}

func createFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// runTransaction calls update with a private view of the volume and commits it.
// It starts again after an error that means that nothing was applied.
func (v Volume) runTransaction(ctx context.Context, update func(view string) error) error {
	for {
		err := v.attemptTransaction(update)
		if !errors.Is(err, syscall.ECANCELED) && !errors.Is(err, syscall.EBUSY) || ctx.Err() != nil {
			return err
		}
		time.Sleep(retryDelay)
	}
}

func (v Volume) attemptTransaction(update func(view string) error) error {
	view := filepath.Join(string(v), ".txn", rand.Text())
	if err := os.Mkdir(view, 0o700); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is not a tierstore volume: %w", v, errors.ErrUnsupported)
	} else if err != nil {
		return err
	}
	defer syscall.Rmdir(view) //nolint:errcheck // The mount also removes abandoned views.
	if err := update(view); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(view, ".ctl"), []byte("commit"), 0)
}
