package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// attachLoopDevice returns a descriptor with O_DIRECT of a new loop device for image. Its close detaches the device.
func attachLoopDevice(t *testing.T, image *os.File) *os.File {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("loop devices are unavailable: %v", err)
	}
	defer control.Close()
	for {
		device, err := os.OpenFile(fmt.Sprint("/dev/loop", must(unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE))), os.O_RDWR|unix.O_DIRECT, 0)
		if err != nil {
			t.Skipf("loop devices are unavailable: %v", err)
		}
		t.Cleanup(func() { _ = device.Close() })
		err = unix.IoctlLoopConfigure(int(device.Fd()), &unix.LoopConfig{Fd: uint32(image.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}})
		// After EBUSY another process has taken the device.
		if !errors.Is(err, unix.EBUSY) {
			check(t, err)
			return device
		}
	}
}

func TestLoopDeviceReadsOnAfterWriteInPlace(t *testing.T) {
	const readSize, hugePageSize = 1 << 20, 2 << 20
	skipWithoutRoot(t)
	m := startSiteMounts(t, 1)[0]
	m.write("image", string(make([]byte, 8*readSize)))
	image := m.open("image", unix.O_RDWR)
	device := attachLoopDevice(t, image)
	// The device splits a request after 128 segments of physical memory, so only a huge page gives a full one.
	memory := must(unix.Mmap(-1, 0, 2*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	defer func() { check(t, unix.Munmap(memory)) }()
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	buffer := memory[-uintptr(unsafe.Pointer(&memory[0]))%hugePageSize:][:readSize]
	for index := range int64(8) {
		expected := []byte(fmt.Sprint("part ", index))
		must(image.WriteAt(expected, index*readSize))
		check(t, image.Sync())
		check(t, getError(device.ReadAt(buffer, index*readSize)))
		require.Equal(t, expected, bytes.TrimRight(buffer, "\x00"))
	}
}
