package callers

import (
	"strings"

	"github.com/moby/sys/mountinfo"
)

// ReadMounts returns the mounts that a thread sees, with paths relative to its root directory.
func ReadMounts(threadID uint32) ([]*mountinfo.Info, error) {
	table, err := readFields(threadID, "mountinfo")
	if err != nil {
		return nil, err
	}
	return mountinfo.GetMountsFromReader(strings.NewReader(string(table)), nil)
}
