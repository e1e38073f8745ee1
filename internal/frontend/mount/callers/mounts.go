package callers

import (
	"fmt"
	"os"
	"strings"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
)

// ReadMounts returns the mounts that a thread sees, with paths relative to its root directory.
func ReadMounts(threadID uint32) ([]*mountinfo.Info, error) {
	table, err := readFields(threadID, "mountinfo")
	if err != nil {
		return nil, err
	}
	return mountinfo.GetMountsFromReader(strings.NewReader(string(table)), nil)
}

// ListMountNamespaces returns the ID of one process in each visible mount namespace, by the name of the namespace.
func ListMountNamespaces() map[string]uint32 {
	processIDs := make(map[string]uint32)
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		name, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", process.PID))
		if err == nil && processIDs[name] == 0 {
			processIDs[name] = uint32(process.PID)
		}
	}
	return processIDs
}
