package mount

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/slowlog"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// This file has what every file system of the store shares, so that an object has one path and one status in all of them.

// ApplyDefaults fills the fields that are zero, and returns an error if another is out of range.
func (c *Config) ApplyDefaults() error {
	c.Timeout, c.Logger = cmp.Or(c.Timeout, clientcore.DefaultTimeout), cmp.Or(c.Logger, slog.Default())
	if c.Timeout < 0 {
		return fmt.Errorf("timeout %v is negative: %w", c.Timeout, clientcore.ErrInvalid)
	}
	c.MemoryLimit = cmp.Or(c.MemoryLimit, DefaultMemoryLimit)
	if c.MemoryLimit < MinMemoryLimit {
		return fmt.Errorf("memory limit is %v, expected at least %v: %w",
			yamlfile.Size(c.MemoryLimit), yamlfile.Size(MinMemoryLimit), clientcore.ErrInvalid)
	}
	return slowlog.CheckThreshold("the slow request threshold", c.SlowThreshold)
}

// ResolvePrefix returns the key of the directory path, which a credential with access mounts as the root.
func ResolvePrefix(path string, access clientcore.Access) (string, error) {
	prefix := strings.Trim(path, "/")
	if prefix != "" {
		hasInvalidName := slices.ContainsFunc(strings.Split(prefix, "/"), func(name string) bool { return !isValidName(name) })
		prefix += "/"
		if hasInvalidName || strings.HasPrefix(prefix, clientcore.ReservedPrefix) || object.ValidateKey(prefix) != nil {
			return "", fmt.Errorf("prefix %q is not the path of a directory: %w", path, clientcore.ErrInvalid)
		}
	}
	if !strings.HasPrefix(prefix, access.Prefix) {
		return "", fmt.Errorf("prefix %q is outside the credential's prefix %q: %w", prefix, access.Prefix, clientcore.ErrPermission)
	}
	return prefix, nil
}

// IsValidName reports whether a directory entry can have name.
func IsValidName(name string) bool { return isValidName(name) }

// FormatAlias returns the name of an entry that cannot have its own. relativeKey is relative to its directory.
func FormatAlias(relativeKey string) string { return formatAlias(relativeKey) }

// MayBeAlias reports whether FormatAlias can return name.
func MayBeAlias(name string) bool { return strings.HasPrefix(name, aliasPrefix) }

// IsSupportedAttribute reports whether the extended attribute name is visible through the kernel.
func IsSupportedAttribute(name string) bool { return isSupportedAttribute(name) }

// GetStatus returns the result of stat for the object at key. info has the access that it inherits.
func GetStatus(key string, info *clientcore.Info) (status fuse.Attr) {
	fillAttributes(&status, &fstree.Entry{Key: key, Info: *info})
	return status
}
