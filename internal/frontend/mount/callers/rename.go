package callers

import (
	"path"

	"golang.org/x/sys/unix"
)

// Newer architectures lack rename.
const legacyRename = 82

// Rename has the last components of the two paths of a rename.
type Rename struct{ SourceName, TargetName string }

// GetRename returns the zero value for any other kind of call, and an empty name for an unreadable path.
func (c *Call) GetRename() Rename {
	switch {
	case hasLegacyCalls && c.number == legacyRename:
		return Rename{c.readBaseName(c.arguments[0]), c.readBaseName(c.arguments[1])}
	case c.number == unix.SYS_RENAMEAT || c.number == unix.SYS_RENAMEAT2:
		return Rename{c.readBaseName(c.arguments[1]), c.readBaseName(c.arguments[3])}
	}
	return Rename{}
}

func (t thread) readBaseName(address uint64) string {
	text := t.readPath(address)
	if text == "" {
		return ""
	}
	return path.Base(text)
}
