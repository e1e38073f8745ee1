package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/test/virtualtime"
)

// startKeyExchange returns when q admits or sheds a ClientHello with serverName.
func startKeyExchange(q *handshakeQueue, serverName string) (finish func(), _ error) {
	config, finish := q.applyTo(new(tls.Config), func() {})
	_, err := config.GetConfigForClient(&tls.ClientHelloInfo{ServerName: serverName, Conn: new(net.TCPConn)})
	return finish, err
}

func TestHandshakeQueueServesTheOwnSiteAndTheNewestFirst(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		var q handshakeQueue
		finishFirst, err := startKeyExchange(&q, "")
		require.NoError(t, err)
		var order []int
		for index, serverName := range []string{"", serverNameOfOtherSiteClient, "", serverNameOfOtherSiteClient, serverNameOfNode} {
			go func() {
				finish, _ := startKeyExchange(&q, serverName)
				order = append(order, index)
				finish()
			}()
			synctest.Wait()
		}
		finishFirst()
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, []int{4, 2, 0, 3, 1}, order)
	})
}

func TestHandshakeQueueShedsTheOldestAndTheExpired(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		var q handshakeQueue
		finishFirst, err := startKeyExchange(&q, "")
		require.NoError(t, err)
		defer finishFirst()
		shed := make(chan int, maxQueuedHandshakes+1)
		for index := range cap(shed) {
			go func() {
				if _, err := startKeyExchange(&q, ""); errors.Is(err, object.ErrOverloaded) {
					shed <- index
				}
			}()
			synctest.Wait()
		}
		require.Len(t, shed, 1)
		require.Zero(t, <-shed)
		time.Sleep(maxHandshakeQueueTime)
		synctest.Wait()
		require.Len(t, shed, maxQueuedHandshakes)
	})
}
