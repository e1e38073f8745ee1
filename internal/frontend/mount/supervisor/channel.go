package supervisor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// Channel carries messages and open files between the processes of a mount's owner.
type Channel struct{ *net.UnixConn }

func newSocketPair() (first, second *os.File, _ error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("socketpair: %w", err)
	}
	return os.NewFile(uintptr(sockets[0]), "socket"), os.NewFile(uintptr(sockets[1]), "socket"), nil
}

// NewChannel takes ownership of socket.
func NewChannel(socket *os.File) (Channel, error) {
	defer socket.Close()
	connection, err := net.FileConn(socket)
	unixConnection, _ := connection.(*net.UnixConn)
	return Channel{unixConnection}, err
}

// SendMessage omits tagged fields, which the receiver's release may not know.
func (c Channel) SendMessage(message codec.Message) error {
	return c.SendLargeMessage(message, protocol.First, 0)
}

// SendLargeMessage allocates expectedSize bytes at once.
func (c Channel) SendLargeMessage(message codec.Message, version protocol.Version, expectedSize int64) error {
	frame := codec.AppendVersion(make([]byte, 8, 8+expectedSize), message, version)
	binary.LittleEndian.PutUint64(frame, uint64(len(frame)-8))
	_, err := c.Write(frame)
	return err
}

// ReceiveMessage decodes the next message into message.
func (c Channel) ReceiveMessage(message codec.Message) error {
	var length uint64
	err := binary.Read(c, binary.LittleEndian, &length)
	if err != nil {
		return err
	}
	data := make([]byte, length)
	_, err = io.ReadFull(c, data)
	if err != nil {
		return err
	}
	return codec.Decode(data, message)
}

// SendResult sends the text of result, which may be nil.
func (c Channel) SendResult(result error) error {
	text := ""
	if result != nil {
		text = result.Error()
	}
	return c.SendMessage(codec.Func(func(coder *codec.Coder) { codec.String(coder, &text) }))
}

// ReceiveResult returns the error that the peer passed to SendResult, or that of the channel.
func (c Channel) ReceiveResult() error {
	var text string
	err := c.ReceiveMessage(codec.Func(func(coder *codec.Coder) { codec.String(coder, &text) }))
	if err == nil && text != "" {
		return errors.New(text)
	}
	return err
}

func (c Channel) sendFile(file *os.File) error {
	_, _, err := c.WriteMsgUnix([]byte{0}, unix.UnixRights(int(file.Fd())), nil)
	return err
}

// ReceiveFile returns the next open file that the peer has sent.
func (c Channel) ReceiveFile() (*os.File, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, length, _, _, err := c.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, err
	}
	descriptor, err := fusedevice.ParseDescriptor(control[:length])
	return os.NewFile(uintptr(descriptor), "received file"), err
}

// checkPeer requires that the other process has the effective user of this one.
func (c Channel) checkPeer() error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	var peer *unix.Ucred
	controlErr := raw.Control(func(descriptor uintptr) {
		peer, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	err = errors.Join(err, controlErr)
	if err == nil && int(peer.Uid) != os.Geteuid() {
		return fmt.Errorf("the caller is user %d, expected the mount's owner %d: %w", peer.Uid, os.Geteuid(), unix.EPERM)
	}
	return err
}
