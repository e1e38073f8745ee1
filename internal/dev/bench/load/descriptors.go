package load

import "golang.org/x/sys/unix"

// growDescriptorTable makes room for count descriptors, as far as the limit allows. Each blocked open holds one. Linux
// doubles a full table after an RCU grace period of 20 to 40 ms, during which the opens of all sites would wait.
func growDescriptorTable(count int) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	highest := min(uint64(count), limit.Cur) - 1
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(highest)); err == nil {
		unix.Close(descriptor)
	}
}
