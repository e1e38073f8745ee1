// Command booking is a seat-booking service whose only storage is a mounted
// tierstore volume. Run one instance in each site.
//
//	booking -volume /mnt/store -listen 127.0.0.1:8080
//	curl -X PUT 'localhost:8080/flights/LH400?seats=180'
//	curl -N localhost:8080/flights/LH400/events &
//	curl -X PUT 'localhost:8080/holds/B1?flight=LH400&seat=14'
//	curl -X PUT 'localhost:8080/bookings/B1?flight=LH400&seat=14&customer=Ada'
//	curl localhost:8080/flights/LH400
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"strconv"
	"time"

	"tierstore.example/tierstore/examples/booking/sales"
)

const requestTimeout = 10 * time.Second

// getStatusCode returns 500 if the request may have applied. The caller then repeats it.
func getStatusCode(err error) int {
	switch {
	case errors.Is(err, sales.ErrUnknownOutcome):
		return http.StatusInternalServerError
	case errors.Is(err, sales.ErrInvalid), errors.Is(err, strconv.ErrSyntax), errors.Is(err, strconv.ErrRange):
		return http.StatusBadRequest
	case errors.Is(err, sales.ErrSeatTaken), errors.Is(err, sales.ErrExists):
		return http.StatusConflict
	case errors.Is(err, sales.ErrNoFlight):
		return http.StatusNotFound
	}
	return http.StatusServiceUnavailable
}

func replyWithJSON(handle func(context.Context, *http.Request) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		result, err := handle(ctx, request)
		if err != nil {
			http.Error(writer, err.Error(), getStatusCode(err))
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(result)
	}
}

// pushSeatMaps sends server-sent events. A browser connects again after an error, and then gets the current map.
func pushSeatMaps(volume sales.Volume) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		hasSent := false
		err := volume.WatchSeats(request.Context(), request.PathValue("flight"), func(seats []string) error {
			hasSent = true
			writer.Header().Set("Content-Type", "text/event-stream")
			encoded, err := json.Marshal(seats)
			if err == nil {
				_, err = fmt.Fprintf(writer, "data: %s\n\n", encoded)
			}
			return errors.Join(err, http.NewResponseController(writer).Flush())
		})
		if !hasSent {
			http.Error(writer, err.Error(), getStatusCode(err))
		}
	}
}

func replyWithBooking(handle func(context.Context, sales.Booking) error) http.HandlerFunc {
	return replyWithJSON(func(ctx context.Context, request *http.Request) (any, error) {
		seat, err := strconv.Atoi(request.FormValue("seat"))
		if err != nil {
			return nil, fmt.Errorf("parameter seat: %w", err)
		}
		booking := sales.Booking{ID: request.PathValue("id"), Flight: request.FormValue("flight"), Seat: seat, Customer: request.FormValue("customer")}
		return booking, handle(ctx, booking)
	})
}

func newHandler(volume sales.Volume, holdTime time.Duration) http.Handler {
	routes := http.NewServeMux()
	routes.Handle("GET /flights/{flight}", replyWithJSON(func(ctx context.Context, request *http.Request) (any, error) {
		return volume.GetSeats(ctx, request.PathValue("flight"))
	}))
	routes.Handle("PUT /flights/{flight}", replyWithJSON(func(ctx context.Context, request *http.Request) (any, error) {
		seatCount, err := strconv.Atoi(request.FormValue("seats"))
		if err != nil {
			return nil, fmt.Errorf("parameter seats: %w", err)
		}
		return seatCount, volume.CreateFlight(ctx, request.PathValue("flight"), seatCount)
	}))
	routes.Handle("GET /flights/{flight}/events", pushSeatMaps(volume))
	routes.Handle("PUT /holds/{id}", replyWithBooking(func(ctx context.Context, booking sales.Booking) error {
		return volume.Hold(ctx, booking, holdTime)
	}))
	routes.Handle("PUT /bookings/{id}", replyWithBooking(volume.Book))
	return routes
}

func main() {
	volume := flag.String("volume", "/data", "mount point of the volume")
	address := flag.String("listen", "127.0.0.1:8080", "address to serve on")
	holdTime := flag.Duration("hold-time", 15*time.Minute, "time after which a hold without a booking ends")
	flag.Parse()
	if *holdTime <= 0 {
		log.Fatalf("-hold-time is %v, expected a positive duration", *holdTime)
	}
	listener, err := net.Listen("tcp", *address)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("listening on", listener.Addr())
	server := http.Server{Handler: newHandler(sales.Volume(*volume), *holdTime), ReadHeaderTimeout: requestTimeout}
	log.Fatal(server.Serve(listener))
}
