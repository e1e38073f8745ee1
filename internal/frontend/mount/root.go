package mount

import (
	"slices"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// The prefix of a volume need not exist, and the first create makes it. Once it has existed,
// a create must not bring it back after a removal or rename.

// isLastingRoot reports whether info, that of prefix, describes a directory that only its user removes. S3 prunes one
// below a bucket with its last key, if it has no attributes (s3.isImplicitDirectory). The next create must restore that.
func isLastingRoot(prefix string, info *clientcore.Info) bool {
	isImplicit := info.Size == 0 && info.Mode == 0 && len(info.Extended) == 0
	return info.Version != 0 && (!isImplicit || object.GetParent(prefix) == "")
}

// lookUpRoot gives a new worker what its predecessor may have seen.
func (v *volume) lookUpRoot(w waiter) error {
	if v.prefix == "" || v.hasSeenRoot.Load() {
		return nil
	}
	results, err := v.client.ReadMany(w.GetContext(), clientcore.ReadRequest{Key: v.prefix})
	if err == nil && isLastingRoot(v.prefix, &results[0].Info) {
		v.hasSeenRoot.Store(true)
	}
	return err
}

// requireRoot returns the conditions that mutations need in addition to those on their other directories.
func (v *volume) requireRoot(mutations []clientcore.Mutation) []clientcore.Condition {
	if v.prefix == "" || !v.hasSeenRoot.Load() || !slices.ContainsFunc(mutations, func(mutation clientcore.Mutation) bool {
		key := mutation.GetKey()
		return key == v.prefix || object.GetParent(key) == v.prefix
	}) {
		return nil
	}
	return []clientcore.Condition{clientcore.IfExists(v.prefix)}
}

// explainRootConflict returns err, the result of a commit, or ENOENT if the absence of the root has caused it.
func (v *volume) explainRootConflict(w waiter, err error) error {
	if v.prefix == "" || getConflictKey(err) != v.prefix {
		return err
	}
	page, listErr := v.client.List(w.GetContext(), clientcore.ListRequest{Prefix: v.prefix, Limit: 1})
	switch {
	case listErr != nil:
		return listErr
	case len(page.Entries) == 0 && !page.HasMore:
		return unix.ENOENT
	case len(page.Entries) > 0 && page.Entries[0].Key != v.prefix:
		// Only the marker is missing, and the next attempt restores it.
		v.hasSeenRoot.Store(false)
	}
	return err
}
