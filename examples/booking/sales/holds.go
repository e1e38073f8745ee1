package sales

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// ttlAttribute makes the store delete a file after the time that is written to it.
const ttlAttribute = "user.tierstore.ttl"

func getHoldPath(root string, booking Booking) string {
	return filepath.Join(root, "holds", booking.Flight, strconv.Itoa(booking.Seat))
}

// Hold keeps a free seat for booking until it is booked or duration has passed, or fails with ErrSeatTaken. Repeating it starts
// duration anew. A duration under 20 s could end while an earlier request with an unknown outcome may still apply.
func (v Volume) Hold(ctx context.Context, booking Booking, duration time.Duration) error {
	return v.changeSeat(ctx, booking, func(view string, seats *os.File) error {
		owner, err := readSeat(seats, booking)
		if err != nil || owner == booking.ID {
			return err
		}
		isHeld, err := checkSeatIsFree(view, booking, owner)
		path := getHoldPath(view, booking)
		if err == nil && !isHeld {
			err = createFile(path, []byte(booking.ID))
		}
		if err != nil {
			return err
		}
		return unix.Setxattr(path, ttlAttribute, []byte(duration.String()), 0)
	})
}

// checkSeatIsFree returns ErrSeatTaken if the seat has an owner, or another booking holds it.
func checkSeatIsFree(view string, booking Booking, owner string) (isHeld bool, _ error) {
	holder, err := os.ReadFile(getHoldPath(view, booking))
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return false, err
	case owner != "" || err == nil && string(holder) != booking.ID:
		return false, fmt.Errorf("seat %d of flight %s: %w", booking.Seat, booking.Flight, ErrSeatTaken)
	}
	return err == nil, nil
}

// keepHold clears the TTL of a hold. If the hold expires before the view commits, the commit fails and the booking starts again.
func keepHold(view string, booking Booking) error {
	return unix.Removexattr(getHoldPath(view, booking), ttlAttribute)
}
