package watermark

import (
	"errors"
	"slices"
	"testing"

	"tierstore.example/tierstore/internal/base/object"
)

func TestAdvanceRunsReachedCallbacksInOrder(t *testing.T) {
	var w Watermark
	var reached []object.Timestamp
	for _, timestamp := range []object.Timestamp{5, 2, 9, 0, 7, 3} {
		// A callback may wait again.
		w.Wait(timestamp, func(error) { w.Wait(timestamp, func(error) { reached = append(reached, timestamp) }) })
	}
	w.Advance(7)
	w.Advance(1)
	if expected := []object.Timestamp{0, 2, 3, 5, 7}; !slices.Equal(reached, expected) || w.Get() != 7 {
		t.Fatalf("callbacks = %v at value %d, expected %v at value 7", reached, w.Get(), expected)
	}
}

func TestWaitersFailOnOverloadCancelAndClose(t *testing.T) {
	var w Watermark
	var failures []error
	recordFailure := func(err error) { failures = append(failures, err) }
	for range maxWaiterCount {
		w.Wait(1, func(error) {})
	}
	w.Wait(1, recordFailure)
	w.Cancel(object.ErrExpired)
	w.Wait(1, recordFailure)
	w.Close(object.ErrUnavailable)
	w.Wait(1, recordFailure)
	w.Advance(1)
	if expected := []error{object.ErrOverloaded, object.ErrUnavailable, object.ErrUnavailable}; !slices.EqualFunc(failures, expected, errors.Is) {
		t.Fatalf("failures = %v, expected %v", failures, expected)
	}
}
