package mount

import (
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// checkSubmounts returns EXDEV if the caller has a mount below the directory at key. Direct
// calls would reach the files that it hides or makes read-only.
func (s *directServer) checkSubmounts(r *request, key string) error {
	r.GetContext()
	paths, err := s.cache.ListMountPoints(r.Pid)
	if slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(path, key) }) {
		return unix.EXDEV
	}
	return err
}

func (s *directServer) isOwnMount(mount *mountinfo.Info) bool {
	return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == s.deviceNumber
}
