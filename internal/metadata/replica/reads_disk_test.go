package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDiskLookupsBeyondTheLimitWaitInOrder(t *testing.T) {
	var workers []func()
	queue := diskLookupQueue{maxWorkerCount: 2, spawn: func(work func()) { workers = append(workers, work) }}
	for range 2 {
		var order []int
		for index := range 5 {
			queue.startLookup(func() { order = append(order, index) })
		}
		require.Len(t, workers, 2)
		workers[1]()
		workers[0]()
		require.Equal(t, []int{1, 2, 3, 4, 0}, order)
		workers = nil
	}
}
