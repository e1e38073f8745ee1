package sales

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tierstore.example/tierstore/mountfs"
)

// HeldSeat stands in a seat map of WatchSeats for a seat that is held and not sold.
const HeldSeat = "(held)"

// getSeatMap is GetSeats with the holds. It reads those first, because a sold seat stays sold.
func (v Volume) getSeatMap(ctx context.Context, flight string) ([]string, error) {
	holds, err := os.ReadDir(filepath.Join(string(v), "holds", flight))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	seats, err := v.GetSeats(ctx, flight)
	for _, hold := range holds {
		if seat, err := strconv.Atoi(hold.Name()); err == nil && seat >= 0 && seat < len(seats) && seats[seat] == "" {
			seats[seat] = HeldSeat
		}
	}
	return seats, err
}

// WatchSeats passes the seat map of flight to send, at once and then after each sale, hold or expiry in any site, until an error.
func (v Volume) WatchSeats(ctx context.Context, flight string, send func(seats []string) error) error {
	if err := checkName("flight", flight); err != nil {
		return err
	}
	volume, err := mountfs.Open(string(v))
	if err != nil {
		return err
	}
	defer volume.Close()
	// The watch starts before the first read, so no change falls between them.
	watcher, err := volume.Watch(0)
	for isChanged := true; err == nil; {
		if isChanged {
			seats, err := v.getSeatMap(ctx, flight)
			if err == nil {
				err = send(seats)
			}
			if err != nil {
				return err
			}
		}
		var batch mountfs.EventBatch
		batch, err = watcher.Next(ctx)
		isChanged = slices.ContainsFunc(batch.Events, func(event mountfs.Event) bool {
			return event.Path == "flights/"+flight || strings.HasPrefix(event.Path, "holds/"+flight+"/")
		})
	}
	return err
}
