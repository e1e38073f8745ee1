// Blocked makes the system call that its first argument names. The call blocks on the FIFO in the second.
package main

import (
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

func init() { runtime.LockOSThread() }

func main() {
	name, path := os.Args[1], os.Args[2]
	if name == "open" {
		_, _ = unix.Open(path, unix.O_WRONLY|unix.O_TRUNC, 0)
	}
	input, _ := unix.Open(os.Args[0], unix.O_RDONLY, 0)
	output, _ := unix.Open(path, unix.O_RDWR, 0)
	capacity, _ := unix.FcntlInt(uintptr(output), unix.F_GETPIPE_SZ, 0)
	_, _ = unix.Write(output, make([]byte, capacity))
	switch name {
	case "pwritev2":
		data := make([]byte, 5)
		vectors := []unix.Iovec{{Base: &data[0], Len: 3}, {Base: &data[0], Len: 5}}
		_, _, _ = unix.Syscall6(unix.SYS_PWRITEV2, uintptr(output), uintptr(unsafe.Pointer(&vectors[0])), 2,
			^uintptr(0), ^uintptr(0), unix.RWF_APPEND)
	case "sendfile":
		// The second element shows a read of too many bytes.
		offset := []int{7, -1}
		_, _, _ = unix.Syscall6(unix.SYS_SENDFILE, uintptr(output), uintptr(input), uintptr(unsafe.Pointer(&offset[0])),
			9, 0, 0)
	case "sendfile64":
		offset := int64(7)
		_, _ = unix.Sendfile(output, input, &offset, 9)
	}
}
