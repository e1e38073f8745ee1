package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// maxDelayedChunkCount bounds the data in flight in one direction of a tunnel.
const maxDelayedChunkCount = 4096

// route is where a proxy sends the connections for one host.
type route struct {
	address string
	// delay is added in each direction.
	delay time.Duration
}

// serveProxy tunnels HTTP CONNECT requests along routes until listener closes.
// Each member has a proxy of its own, as the delay depends on both ends and
// etcd advertises one peer address to everybody.
func serveProxy(listener net.Listener, routes map[string]route) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			reader := bufio.NewReader(near)
			request, err := http.ReadRequest(reader)
			if err != nil {
				return
			}
			destination, isKnown := routes[request.Host]
			if !isKnown {
				return
			}
			far, err := net.Dial("tcp", destination.address)
			if err != nil {
				return
			}
			fmt.Fprint(near, "HTTP/1.1 200 OK\r\n\r\n")
			go copyWithDelay(near, far, destination.delay)
			copyWithDelay(far, reader, destination.delay)
		}()
	}
}

// copyWithDelay writes each chunk delay after it was read, without slowing the
// stream, and closes destination at the end.
func copyWithDelay(destination io.WriteCloser, source io.Reader, delay time.Duration) {
	type chunk struct {
		data    []byte
		release time.Time
	}
	chunks := make(chan chunk, maxDelayedChunkCount)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 256<<10)
		for {
			count, err := source.Read(buffer)
			if chunks <- (chunk{append([]byte(nil), buffer[:count]...), time.Now().Add(delay)}); err != nil {
				return
			}
		}
	}()
	defer destination.Close()
	for next := range chunks {
		// The runtime's timers would add up to a millisecond in each direction.
		for remainder := time.Until(next.release); remainder > 0; remainder = time.Until(next.release) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remainder))), nil)
		}
		if _, err := destination.Write(next.data); err != nil {
			_ = destination.Close()
		}
	}
}

// measureRoundTrip returns the median of a few echoes of host through the proxy.
func measureRoundTrip(proxyAddress, host string) (time.Duration, error) {
	connection, err := net.Dial("tcp", proxyAddress)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	fmt.Fprintf(connection, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", host)
	reader := bufio.NewReader(connection)
	for line := ""; line != "\r\n"; {
		if line, err = reader.ReadString('\n'); err != nil {
			return 0, err
		}
	}
	var roundTrips []time.Duration
	for range 5 {
		start := time.Now()
		fmt.Fprint(connection, "x")
		if _, err := reader.ReadByte(); err != nil {
			return 0, err
		}
		roundTrips = append(roundTrips, time.Since(start))
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)/2], nil
}

func serveEcho(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			_, _ = io.Copy(connection, connection)
		}()
	}
}
