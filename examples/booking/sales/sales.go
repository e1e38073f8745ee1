// Package sales sells seats on a tierstore volume with file calls alone.
//
// flights/FLIGHT is a seat map with one fixed-size line per seat, which names
// its booking. bookings/ID describes a booking. One transaction writes both.
// holds/FLIGHT/SEAT names the booking that holds a seat, and has a TTL until that transaction clears it.
package sales

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

const (
	// SeatSize is the length of one seat's line.
	SeatSize = 16
	// MaxSeatCount bounds the seats of a flight.
	MaxSeatCount = 100_000
)

var (
	// ErrSeatTaken means that another booking has bought the seat, or holds it.
	ErrSeatTaken = errors.New("seat is taken")
	// ErrExists means that the name belongs to a different flight or booking.
	ErrExists = errors.New("name is in use")
	// ErrNoFlight means that the flight does not exist.
	ErrNoFlight = errors.New("no such flight")
	// ErrUnknownOutcome means that the request applies once or not at all. Repeating it gives the answer.
	ErrUnknownOutcome = errors.New("unknown outcome; repeat the request")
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

// CreateFlight adds a flight with free seats. It can be repeated, and fails with ErrExists
// if the flight has another number of seats.
func (v Volume) CreateFlight(ctx context.Context, flight string, seatCount int) error {
	if err := checkName("flight", flight); err != nil {
		return err
	}
	if seatCount < 1 || seatCount > MaxSeatCount {
		return fmt.Errorf("seat count %d is outside 1 to %d: %w", seatCount, MaxSeatCount, ErrInvalid)
	}
	return v.runTransaction(ctx, func(view string) error {
		path := filepath.Join(view, "flights", flight)
		switch info, err := os.Stat(path); {
		case err == nil && info.Size() != int64(seatCount)*SeatSize:
			return fmt.Errorf("flight %s has %d seats: %w", flight, info.Size()/SeatSize, ErrExists)
		case !errors.Is(err, fs.ErrNotExist):
			return err
		}
		for _, directory := range []string{"flights", "bookings", "holds", filepath.Join("holds", flight)} {
			if err := os.Mkdir(filepath.Join(view, directory), 0o777); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
		return createFile(path, []byte(strings.Repeat(EncodeSeat(""), seatCount)))
	})
}

// GetSeats returns the current booking ID of each seat.
func (v Volume) GetSeats(_ context.Context, flight string) ([]string, error) {
	if err := checkName("flight", flight); err != nil {
		return nil, err
	}
	lines, err := os.ReadFile(filepath.Join(string(v), "flights", flight))
	if errors.Is(err, fs.ErrNotExist) {
		// The flight is also missing from a mount point without a mount.
		err = cmp.Or(v.checkMounted(), fmt.Errorf("flight %s: %w", flight, ErrNoFlight))
	}
	return DecodeSeats(lines), err
}

// Book sells a seat, or fails with ErrSeatTaken. It can be repeated with the same booking,
// even concurrently and in another site, which is how a caller resolves ErrUnknownOutcome.
func (v Volume) Book(ctx context.Context, booking Booking) error {
	record, err := json.Marshal(booking)
	if err != nil {
		return err
	}
	return v.changeSeat(ctx, booking, func(view string, seats *os.File) error { return assignSeat(view, seats, booking, record) })
}

// changeSeat runs update in a transaction, with the seat map of a flight that has the seat of booking.
func (v Volume) changeSeat(ctx context.Context, booking Booking, update func(view string, seats *os.File) error) error {
	if err := errors.Join(checkName("flight", booking.Flight), checkName("booking ID", booking.ID)); err != nil {
		return err
	}
	return v.runTransaction(ctx, func(view string) error {
		seats, err := os.OpenFile(filepath.Join(view, "flights", booking.Flight), os.O_RDWR, 0)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("flight %s: %w", booking.Flight, ErrNoFlight)
		} else if err != nil {
			return err
		}
		// Stat would also reveal the times, which change with every seat.
		size, err := seats.Seek(0, io.SeekEnd)
		if err == nil && (booking.Seat < 0 || int64(booking.Seat) >= size/SeatSize) {
			err = fmt.Errorf("flight %s has no seat %d: %w", booking.Flight, booking.Seat, ErrInvalid)
		}
		if err == nil {
			err = update(view, seats)
		}
		return errors.Join(err, seats.Close())
	})
}

// readSeat returns the booking ID that has the seat of booking. The transaction depends on these bytes only, so other seats do not conflict.
func readSeat(seats *os.File, booking Booking) (string, error) {
	line := make([]byte, SeatSize)
	_, err := seats.ReadAt(line, int64(booking.Seat)*SeatSize)
	return DecodeSeats(line)[0], err
}

func assignSeat(view string, seats *os.File, booking Booking, record []byte) error {
	recordPath := filepath.Join(view, "bookings", booking.ID)
	switch existing, err := os.ReadFile(recordPath); {
	case err == nil && !bytes.Equal(existing, record):
		return fmt.Errorf("booking %s has another flight, seat or customer: %w", booking.ID, ErrExists)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	owner, err := readSeat(seats, booking)
	if err != nil {
		return err
	}
	isHeld, err := checkSeatIsFree(view, booking, owner)
	if isHeld {
		err = keepHold(view, booking)
	}
	if err != nil {
		return err
	}
	if _, err := seats.WriteAt([]byte(EncodeSeat(booking.ID)), int64(booking.Seat)*SeatSize); err != nil {
		return err
	}
	return createFile(recordPath, record)
}

func createFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}
