package executor

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestRetiredLargeTaskIsCollected(t *testing.T) {
	x := new(newExecution())
	x.freeTask(x.allocateTask())
	large := x.allocateTask()
	large.Ordered, large.heldKeys = new(Ordered), make([]string, 1000)
	transaction := weak.Make(large.Ordered)
	x.freeTask(large)

	runtime.GC()
	require.True(t, transaction.Value() == nil, "the transaction of a retired task is still reachable")
	runtime.KeepAlive(x)
}
