package s3

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"sync"

	"tierstore.example/tierstore/internal/base/admission"
)

// net/http reads a header before any handler runs, so the connection reserves its memory.
const (
	headerByteCost = 2
	// headerLineCost covers an entry of http.Header.
	headerLineCost = 160
	// freeHeaderCost needs no reservation, so that large headers cannot keep the usual ones out.
	freeHeaderCost = 8 << 10
)

// meteredListener accepts meteredConnections.
type meteredListener struct {
	net.Listener
	memory *admission.Semaphore
}

// meteredConnection reserves memory for what it reads before a request's admission, until that request has ended.
type meteredConnection struct {
	net.Conn
	memory *admission.Semaphore

	mutex sync.Mutex
	cost  int64
	// isInBody ends the metering. hasSeenBlankLine is set by the read that has probably ended the header.
	isInBody, hasSeenBlankLine bool
}

type meteredConnectionKey struct{}

func (l meteredListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &meteredConnection{Conn: connection, memory: l.memory}, nil
}

// Read fails if the memory is not free within maxQueueWait. net/http then closes the connection.
func (c *meteredConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if reservationErr := c.reserveMemory(buffer[:count]); reservationErr != nil {
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: reservationErr}
	}
	return count, err
}

func (c *meteredConnection) reserveMemory(data []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isInBody {
		return nil
	}
	if !c.hasSeenBlankLine {
		data, _, c.hasSeenBlankLine = bytes.Cut(data, []byte("\r\n\r\n"))
	}
	cost := c.cost + int64(len(data)*headerByteCost+bytes.Count(data, []byte("\n"))*headerLineCost)
	if increase := cost - max(c.cost, freeHeaderCost); increase > 0 {
		if err := c.memory.Acquire(context.Background(), increase, maxQueueWait); err != nil {
			return err
		}
	}
	c.cost = cost
	return nil
}

func addMeteredConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, meteredConnectionKey{}, connection)
}

// endHeaderMetering follows the header, and the fields of a form.
func (r *request) endHeaderMetering() {
	if c, isMetered := r.Context().Value(meteredConnectionKey{}).(*meteredConnection); isMetered {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isInBody = true
	}
}

// releaseHeaderMemory is an http.Server.ConnState.
func releaseHeaderMemory(connection net.Conn, state http.ConnState) {
	c, isMetered := connection.(*meteredConnection)
	if !isMetered || state != http.StateIdle && state != http.StateClosed {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cost > freeHeaderCost {
		c.memory.Release(c.cost - freeHeaderCost)
	}
	c.cost, c.isInBody, c.hasSeenBlankLine = 0, false, false
}
