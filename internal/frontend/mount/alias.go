package mount

import (
	"fmt"
	"net/url"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/frontend/mount/view"

	"github.com/maypok86/otter/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// Other interfaces can write keys that are no path, such as "d//f", or "a/b" beside the
// file "a". The mount lists such an entry under an alias, by which it can be read, renamed
// and removed. An alias reserves no name: a file that has the name takes precedence.
const (
	// aliasPrefix is followed by the percent-encoded entry, with its slash if it is a directory.
	aliasPrefix = "%key="
	// An alias that would exceed fstree.MaxNameLength has only the first aliasHeadLength bytes of
	// the entry, then aliasHashSeparator, which the encoding escapes, and a hash.
	aliasHeadLength    = 64
	aliasHashSeparator = ","
	// aliasLifetime is how long an unused alias of a directory outlasts the file that hid it.
	aliasLifetime           = 10 * time.Minute
	maxHiddenDirectoryCount = 1 << 14
)

// formatAlias takes a key relative to its directory.
func formatAlias(relativeKey string) string {
	alias := aliasPrefix + url.PathEscape(relativeKey)
	if len(alias) <= fstree.MaxNameLength {
		return alias
	}
	head := url.PathEscape(relativeKey[:aliasHeadLength])
	return fmt.Sprintf("%s%s%s%x", aliasPrefix, head, aliasHashSeparator, xxh3.HashString128(relativeKey).Bytes())
}

// resolveAlias is the inverse of formatAlias. It returns ENOENT if name is no alias.
func resolveAlias(r *request, v *volume.Volume, directory, name string) (string, error) {
	encoded, _, isHashed := strings.Cut(strings.TrimPrefix(name, aliasPrefix), aliasHashSeparator)
	head, err := url.PathUnescape(encoded)
	switch {
	case err != nil || head == "" || strings.Contains(head[:len(head)-1], "/"):
		return "", unix.ENOENT
	case formatAlias(head) == name:
		return head, nil
	case !isHashed || fstree.IsDirectoryKey(head):
		return "", unix.ENOENT
	case r.State != nil:
		return "", new(backend.MissError)
	}
	for child, err := range v.Store.Client.ListAll(r.GetContext(), clientcore.ListRequest{Prefix: directory + head, Delimiter: "/"}) {
		if err != nil {
			return "", err
		}
		if formatAlias(child.Key[len(directory):]) == name {
			return child.Key[len(directory):], nil
		}
	}
	return "", unix.ENOENT
}

// isUsableName reports whether name in directory can stand for an object.
func (fs *nameServer) isUsableName(owner fstree.Tree, directory, name string) bool {
	if t, isView := owner.(*view.Transaction); isView && t.IsControlKey(directory+name) {
		return false
	}
	return isValidName(name) && !fs.isReserved(owner, directory+name)
}

// findAliased returns the entry that a listing shows under the alias at.name, or ENOENT.
func (fs *nameServer) findAliased(r *request, at *kernelcache.Location) (fstree.Entry, error) {
	owner, directory := at.Parent.Tree, strings.TrimSuffix(at.Path, at.Name)
	if !strings.HasPrefix(at.Name, aliasPrefix) || owner == fstree.Tree(fs.transactions) {
		return fstree.Entry{}, unix.ENOENT
	}
	relativeKey, err := resolveAlias(r, fs.volume, directory, at.Name)
	if err != nil {
		return fstree.Entry{}, err
	}
	key, aliased := directory+relativeKey, at.GetAddress()
	aliased.Key = key
	if key == clientcore.ReservedPrefix {
		return fstree.Entry{}, unix.ENOENT
	}
	if !fstree.IsDirectoryKey(key) {
		if fs.isUsableName(owner, directory, relativeKey) {
			return fstree.Entry{}, unix.ENOENT
		}
		var found fstree.Entry
		if t, isView := owner.(*view.Transaction); isView {
			found, err = t.LookupObject(r, key, true)
		} else {
			found, err = owner.Lookup(r, aliased, true)
		}
		if err == nil && found.Key != key {
			return fstree.Entry{}, unix.ENOENT
		}
		return found, err
	}
	marker, err := fstree.RequireExisting(fs.volume.Store.FetchOrMiss(r, key))
	if err == nil && fs.isUsableName(owner, directory, strings.TrimSuffix(relativeKey, "/")) {
		err = fs.checkHidden(r, key, marker.FileID)
	}
	if err != nil {
		return fstree.Entry{}, err
	}
	aliased.FileID = marker.FileID
	return owner.GetDirectory(r, aliased)
}

func newHiddenDirectoryCache() *otter.Cache[string, uint64] {
	return otter.Must(&otter.Options[string, uint64]{
		MaximumSize: maxHiddenDirectoryCount, ExpiryCalculator: otter.ExpiryAccessing[string, uint64](aliasLifetime),
	})
}

// checkHidden returns ENOENT unless a file hides the directory at key, or did when this mount recently
// showed it. The alias must outlast that file, because rm -r has listed both.
func (fs *nameServer) checkHidden(r *request, key string, fileID uint64) error {
	if hiddenID, isFound := fs.hiddenDirectories.GetIfPresent(key); isFound && hiddenID == fileID {
		return nil
	}
	_, err := fstree.RequireExisting(fs.volume.Store.FetchOrMiss(r, strings.TrimSuffix(key, "/")))
	if err == nil {
		fs.hiddenDirectories.Set(key, fileID)
	}
	return err
}
