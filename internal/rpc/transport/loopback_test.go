package transport_test

import (
	"net"
	"testing"
)

// BenchmarkLoopback is the roofline of a large transfer: one connection without TLS.
func BenchmarkLoopback(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer listener.Close()
	go func() {
		receiver, err := listener.Accept()
		if err != nil {
			return
		}
		defer receiver.Close()
		for buffer := make([]byte, 1<<20); err == nil; {
			_, err = receiver.Read(buffer)
		}
	}()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		b.Fatal(err)
	}
	defer sender.Close()
	data := make([]byte, 1<<20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		if _, err := sender.Write(data); err != nil {
			b.Fatal(err)
		}
	}
}
