package mount

import (
	"path"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

// checkSubmounts returns EXDEV if the caller has a mount below the directory at key. Direct
// calls would reach the files that it hides or makes read-only.
func (s *directServer) checkSubmounts(r *request, key string) error {
	r.GetContext()
	mounts, err := callers.ReadMounts(r.Pid)
	if err != nil {
		return err
	}
	ownMounts := make(map[int]*mountinfo.Info)
	for _, mount := range mounts {
		if s.isOwnMount(mount) {
			ownMounts[mount.ID] = mount
		}
	}
	for _, mount := range mounts {
		parent := ownMounts[mount.Parent]
		if parent == nil || mount.Mountpoint == parent.Mountpoint {
			continue
		}
		coveredPath := path.Join("/", parent.Root, strings.TrimPrefix(mount.Mountpoint, parent.Mountpoint))
		if strings.HasPrefix(s.volume.prefix+coveredPath[1:], key) {
			return unix.EXDEV
		}
	}
	return nil
}

func (s *directServer) isOwnMount(mount *mountinfo.Info) bool {
	return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == s.deviceNumber
}
