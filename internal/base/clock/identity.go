package clock

import (
	"hash/fnv"
	"os"
	"sync"
	"time"
)

// BootIDPath names the kernel's boot ID. A test may change it before the first call of GetID.
var BootIDPath = "/proc/sys/kernel/random/boot_id"

// getBootHash returns zero if the boot ID is unreadable.
var getBootHash = sync.OnceValue(func() uint64 {
	bootID, err := os.ReadFile(BootIDPath)
	if err != nil || len(bootID) == 0 {
		return 0
	}
	hash := fnv.New64a()
	_, _ = hash.Write(bootID)
	return hash.Sum64()
})

// GetID returns a value that two processes share only if their results of Now are comparable, or zero if that is unknown.
//
// Time namespaces and clones of a virtual machine share a boot ID, so the value also covers the wall time
// of the boot in milliseconds. Only a step of the wall clock changes that.
func GetID() uint64 {
	bootHash := getBootHash()
	if bootHash == 0 {
		return 0
	}
	c := current.Load()
	return bootHash ^ uint64((c.origin.UnixNano()-int64(c.bootTime))/int64(time.Millisecond))
}
