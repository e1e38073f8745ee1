package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func isReady(waiter *BacklogWaiter) bool {
	select {
	case <-waiter.Ready:
		return true
	default:
		return false
	}
}

func TestBacklogAdmitsItsWaitersInOrder(t *testing.T) {
	backlog := NewBacklog(1, 1)
	sequence := backlog.Add()
	first, canceled, abandoned, last := backlog.Enqueue(), backlog.Enqueue(), backlog.Enqueue(), backlog.Enqueue()
	require.Zero(t, backlog.Dequeue(canceled, true), "a waiter without a reservation")
	require.False(t, isReady(first))

	backlog.Remove(sequence)
	require.True(t, isReady(first))
	require.False(t, isReady(abandoned), "while the first waiter holds the only reservation")
	require.True(t, backlog.IsFull())

	backlog.Remove(backlog.Dequeue(first, true))
	require.False(t, isReady(last))
	require.Zero(t, backlog.Dequeue(abandoned, false))
	require.True(t, isReady(last), "after the reservation has been returned")
	backlog.Remove(backlog.Dequeue(last, true))
	require.False(t, backlog.IsFull())
}

func TestReleasedWaiterHasNoReservation(t *testing.T) {
	backlog := NewBacklog(1, 1)
	sequence := backlog.Add()
	waiter := backlog.Enqueue()
	backlog.ReleaseWaiters()
	require.True(t, isReady(waiter))
	require.Zero(t, backlog.Dequeue(waiter, true))
	backlog.Remove(sequence)
	require.False(t, backlog.IsFull())
}
