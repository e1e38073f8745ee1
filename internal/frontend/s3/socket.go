package s3

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
)

// socketListener accepts connections whose LocalAddr is a socketAddress. That address is all
// that reaches a handler through TLS, the connection limit and net/http.
type socketListener struct{ *net.TCPListener }

type socketConnection struct {
	*net.TCPConn
	stallTimeout time.Duration
}

type socketAddress struct {
	net.Addr
	connection *net.TCPConn
}

func listenTCP(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	tcpListener, _ := listener.(*net.TCPListener)
	return socketListener{tcpListener}, err
}

func (l socketListener) Accept() (net.Conn, error) {
	connection, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return socketConnection{connection, stallTimeout}, nil
}

func (c socketConnection) LocalAddr() net.Addr {
	return socketAddress{c.TCPConn.LocalAddr(), c.TCPConn}
}

// Write continues past its deadline while the client accepts data. A slow client can take
// longer than stallTimeout to free enough of the socket's buffer for the kernel to wake a writer.
func (c socketConnection) Write(data []byte) (total int, _ error) {
	for {
		count, err := c.TCPConn.Write(data[total:])
		total += count
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return total, err
		}
		info, infoErr := socketAddress{connection: c.TCPConn}.getTCPInfo()
		if infoErr != nil {
			return total, err
		}
		remaining := c.stallTimeout - time.Duration(info.Last_data_sent)*time.Millisecond
		if remaining <= 0 || c.SetWriteDeadline(time.Now().Add(remaining)) != nil {
			return total, err
		}
	}
}

// getTCPInfo returns the kernel's state of the connection, which is current even after a
// pause of this process.
func (a socketAddress) getTCPInfo() (info *unix.TCPInfo, err error) {
	socket, err := a.connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := socket.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	return info, cmp.Or(controlErr, err)
}

// getAge returns the time since the request's last byte arrived, or an error if the S3 client
// has disconnected. The request's context reports a disconnect too late to stop a commit.
func (r *request) getAge() (time.Duration, error) {
	address, hasSocket := r.Context().Value(http.LocalAddrContextKey).(socketAddress)
	if !hasSocket {
		return 0, nil
	}
	info, err := address.getTCPInfo()
	switch {
	case err != nil:
		return 0, fmt.Errorf("read the state of the S3 client's connection: %w: %w", err, clientcore.ErrUnavailable)
	case info.State != unix.BPF_TCP_ESTABLISHED:
		return 0, fmt.Errorf("the S3 client has disconnected: %w", clientcore.ErrUnavailable)
	}
	return max(0, time.Duration(info.Last_data_recv)*time.Millisecond-r.excludedAge), nil
}

// excludeFromAge exempts work since startTime whose duration grows with the stored data.
func (r *request) excludeFromAge(startTime time.Time) { r.excludedAge += time.Since(startTime) }
