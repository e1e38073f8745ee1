package main

import (
	"context"
	"encoding/json"
	"errors"
	"strings"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/examples/booking/sales"
)

// clientSeller does what sales.Volume does, through the Go client.
type clientSeller struct{ store *client.Client }

func (s clientSeller) CreateFlight(ctx context.Context, flight string, seatCount int) error {
	_, err := s.store.PutBytes(ctx, "flights/"+flight, []byte(strings.Repeat(sales.EncodeSeat(""), seatCount)))
	return err
}

func (s clientSeller) GetSeats(ctx context.Context, flight string) ([]string, error) {
	seats, err := s.store.Get(ctx, "flights/"+flight)
	return sales.DecodeSeats(seats.Data), err
}

func (s clientSeller) Book(ctx context.Context, booking sales.Booking) error {
	record, err := json.Marshal(booking)
	if err != nil {
		return err
	}
	key, offset := "flights/"+booking.Flight, int64(booking.Seat)*sales.SeatSize
	_, err = s.store.Commit(ctx, client.Transaction{
		Conditions: []client.Condition{client.IfBytes(key, offset, []byte(sales.EncodeSeat("")))},
		Mutations: []client.Mutation{
			client.Patch(key, offset, client.Bytes([]byte(sales.EncodeSeat(booking.ID)))),
			client.Put("bookings/"+booking.ID, client.Bytes(record)),
		},
	})
	if !errors.Is(err, client.ErrConflict) {
		return err
	}
	// An earlier attempt with an unknown outcome may have taken the seat.
	seats, err := s.GetSeats(ctx, booking.Flight)
	if err == nil && seats[booking.Seat] != booking.ID {
		return sales.ErrSeatTaken
	}
	return err
}
