package transport

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/expectedfailure"
	"tierstore.example/tierstore/internal/test/virtualtime"
)

// One of nine nodes on two processors gets a ninth of 3,000 clients, and a key exchange takes it nine halves of a millisecond.
func TestClientsThatStartTogetherAreAllAdmitted(t *testing.T) {
	const processorCount, clientCount, keyExchangeTime = 2, 3000 / 9, 4500 * time.Microsecond
	var shedCount atomic.Int64
	virtualtime.Run(t, func(*testing.T) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(processorCount, runtime.GOMAXPROCS(0))))
		var queue handshakeQueue
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				handshake, err := queue.waitForAdmission(true)
				if err != nil {
					shedCount.Add(1)
					return
				}
				time.Sleep(keyExchangeTime)
				close(handshake.finished)
			})
		}
		clients.Wait()
		time.Sleep(time.Second)
	})
	expectedfailure.Run(t, "Calls time out while handshakes take the CPU", func(t require.TestingT) { require.Zero(t, shedCount.Load()) })
}
