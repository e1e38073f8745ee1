package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/examples/booking/sales"
)

const (
	siteCount, lostSite = 3, 1
	customersPerSite    = 4
	flight              = "TS100"
	// Customers choose among the first free seats, so that they compete.
	seatChoiceCount = 40
	retryDelay      = 50 * time.Millisecond
)

type seller interface {
	CreateFlight(ctx context.Context, flight string, seatCount int) error
	GetSeats(ctx context.Context, flight string) ([]string, error)
	Book(ctx context.Context, booking sales.Booking) error
}

// flightSale sells one flight and keeps what the customers were told.
type flightSale struct {
	seatCount int
	output    io.Writer
	sellers   [siteCount]seller
	// siteLost is closed once lostSite has been destroyed.
	siteLost chan struct{}

	mutex        sync.Mutex
	confirmed    map[int]sales.Booking
	soldCounts   [siteCount]int
	refusedCount int
	lastSaleAt   time.Time
	longestPause time.Duration
}

// run calls destroySite once a third of the seats are sold.
func (s *flightSale) run(ctx context.Context, destroySite func() error) error {
	if err := s.sellers[0].CreateFlight(ctx, flight, s.seatCount); err != nil {
		return err
	}
	s.lastSaleAt, s.siteLost = time.Now(), make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	for customer := range siteCount * customersPerSite {
		group.Go(func() error { return s.runCustomer(ctx, customer) })
	}
	group.Go(func() error {
		for nextReport, soldCount := time.Now().Add(time.Second), 0; soldCount < s.seatCount && ctx.Err() == nil; time.Sleep(retryDelay) {
			s.mutex.Lock()
			soldCount = len(s.confirmed)
			if time.Now().After(nextReport) {
				nextReport = nextReport.Add(time.Second)
				fmt.Fprintf(s.output, "  %4d sold; by site: %v\n", soldCount, s.soldCounts)
			}
			s.mutex.Unlock()
			if soldCount >= s.seatCount/3 && !s.isSiteLost() {
				fmt.Fprintf(s.output, "Killing every node of site %d and erasing its disks.\n", lostSite)
				if err := destroySite(); err != nil {
					return err
				}
				close(s.siteLost)
			}
		}
		return ctx.Err()
	})
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(s.output, "Sold out; by site: %v. %d attempts found their seat taken. The longest pause in sales was %v.\n",
		s.soldCounts, s.refusedCount, s.longestPause.Round(time.Millisecond))
	return nil
}

func (s *flightSale) isSiteLost() bool {
	select {
	case <-s.siteLost:
		return true
	default:
		return false
	}
}

// retryCall repeats call until it has a definite result, and returns the site that
// gave it. Customers of the lost site move to a surviving one.
//
// They abandon a call that is in progress there, as a broken connection would make
// them. Its booking may have committed, and the site's mount, which outlives the
// nodes, would report the unknown outcome only after its timeout of 10 s.
func retryCall[T any](ctx context.Context, s *flightSale, customer int, call func(seller) (T, error)) (value T, site int, err error) {
	type result struct {
		value T
		err   error
	}
	for ; ; time.Sleep(retryDelay) {
		var abandoned chan struct{}
		site = customer % siteCount
		if site == lostSite && s.isSiteLost() {
			site = (site + 1 + customer%2) % siteCount
		} else if site == lostSite {
			abandoned = s.siteLost
		}
		results := make(chan result, 1)
		go func(chosen seller) {
			value, err := call(chosen)
			results <- result{value, err}
		}(s.sellers[site])
		select {
		case <-abandoned:
		case ended := <-results:
			if ended.err == nil || errors.Is(ended.err, sales.ErrSeatTaken) || ctx.Err() != nil {
				return ended.value, site, ended.err
			}
		}
	}
}

func (s *flightSale) runCustomer(ctx context.Context, customer int) error {
	for attempt := 0; ctx.Err() == nil; attempt++ {
		seats, _, err := retryCall(ctx, s, customer, func(chosen seller) ([]string, error) { return chosen.GetSeats(ctx, flight) })
		var freeSeats []int
		for seat, holder := range seats {
			if holder == "" && len(freeSeats) < seatChoiceCount {
				freeSeats = append(freeSeats, seat)
			}
		}
		if err != nil || len(freeSeats) == 0 {
			return err
		}
		booking := sales.Booking{
			ID: fmt.Sprintf("B%d-%d", customer, attempt), Flight: flight, Seat: freeSeats[rand.N(len(freeSeats))], Customer: fmt.Sprint("customer ", customer),
		}
		_, sellingSite, err := retryCall(ctx, s, customer, func(chosen seller) (struct{}, error) { return struct{}{}, chosen.Book(ctx, booking) })
		if err := s.recordResult(booking, sellingSite, err); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *flightSale) recordResult(booking sales.Booking, site int, err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, sales.ErrSeatTaken) {
		s.refusedCount++
		return nil
	} else if err != nil {
		return err
	}
	if earlier, isSold := s.confirmed[booking.Seat]; isSold {
		return fmt.Errorf("seat %d was sold to both %s and %s", booking.Seat, earlier.ID, booking.ID)
	}
	s.confirmed[booking.Seat] = booking
	s.soldCounts[site]++
	s.longestPause, s.lastSaleAt = max(s.longestPause, time.Since(s.lastSaleAt)), time.Now()
	return nil
}

// verify compares the seat map and the booking records with the confirmations.
func (s *flightSale) verify(ctx context.Context, site int, store *client.Client) error {
	seats, err := s.sellers[site].GetSeats(ctx, flight)
	if err != nil {
		return err
	}
	recordCount := 0
	for listed, err := range store.ListAll(ctx, client.ListRequest{Prefix: "bookings/", After: "bookings/"}) {
		if err != nil {
			return err
		}
		record, err := store.Get(ctx, listed.Key)
		if err != nil {
			return err
		}
		var booking sales.Booking
		if json.Unmarshal(record.Data, &booking) != nil || booking != s.confirmed[booking.Seat] || seats[booking.Seat] != booking.ID {
			return fmt.Errorf("%s holds %q, which the confirmations or the seat map contradict", listed.Key, record.Data)
		}
		recordCount++
	}
	if recordCount != s.seatCount {
		return fmt.Errorf("found %d bookings, expected %d", recordCount, s.seatCount)
	}
	return nil
}
