package direct

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// checkSubmounts returns EXDEV if the caller has a mount below the directory at key. Direct
// calls would reach the files that it hides or makes read-only.
func (s *Server) checkSubmounts(r *request, key string) error {
	r.GetContext()
	paths, err := s.config.Cache.ListMountPoints(r.Pid)
	if slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(path, key) }) {
		return unix.EXDEV
	}
	return err
}
