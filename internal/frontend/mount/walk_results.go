package mount

import (
	"slices"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
)

// The results of a walk answer the later requests of its system call. They may have any age, because they
// were read inside that call: a wait for the lock outlasts a lease, and so does a round trip in a slow
// site. They are not used where the kernel may already have a later state. See journal/mount-slow-site.md.

// isSameCall reports whether the call of r, which continues w, has the arguments and the path of that which has started w.
func (fs *nameServer) isSameCall(r *request, w *walk) bool {
	call, err := callers.Inspect(r)
	if err != nil || !call.HasSameArguments(&w.call) || clock.Now()-w.startedAt > fs.volume.Store.Timeout {
		return false
	}
	// A later call may reuse the path's buffer for the last name alone, or for a link in /proc/self/fd.
	// It then has no lookup of a directory that would have ended w.
	paths, _ := call.GetPaths()
	return slices.Contains(paths, w.argument)
}

// isRefusedName reports whether the nodes have rejected a read of known in the call of r, its lookup. Another read, with
// its retries, could hold the directory's lock for a second. The lookup of a known directory must not fail. w may be nil.
func (fs *nameServer) isRefusedName(r *request, w *walk, known *kernelcache.KnownName) bool {
	return w != nil && w.isRefused && w.path == known.Path && (known.Child == nil || known.Child.Directory == nil) && fs.isSameCall(r, w)
}

// getWalkResults returns the states that answer r, the lookup of known, or nil. w may be nil.
func (fs *nameServer) getWalkResults(r *request, w *walk, known *kernelcache.KnownName) (results *backend.CallResults) {
	if w == nil || len(w.results.Name) == 0 {
		return nil
	}
	if w.at.Parent.ID == r.NodeId && w.at.Name == known.Name {
		results = fs.getNameResults(w)
	} else {
		results = fs.getDirectoryResults(w, known)
	}
	if results == nil || !fs.isSameCall(r, w) {
		return nil
	}
	return results
}

// getNameResults returns the states of the last name of w and of its directories, or nil.
func (fs *nameServer) getNameResults(w *walk) *backend.CallResults {
	results := w.results
	file := results.Name[len(results.Name)-1]
	latest, _ := fs.volume.Store.GetCached(w.path)
	if file.Exists() && latest != nil && latest.FileID == file.FileID && latest.Version > file.Version {
		file, results.Name = latest, []*fstree.Record{latest}
	}
	if !fs.nodes.AcceptsEarlierState(&w.at, file) {
		return nil
	}
	return &results
}

// getDirectoryResults returns the states that answer the lookup of known, a directory on the path of w, or nil.
func (fs *nameServer) getDirectoryResults(w *walk, known *kernelcache.KnownName) *backend.CallResults {
	directories := w.results.Directories
	if len(directories) == 0 || !hasKnownVersion(directories, &known.Location) {
		return nil
	}
	inside := fs.nodes.FindLocation(known.Parent, []string{known.Name, ""})
	if inside.Directory.Key != known.Path+"/" || !hasKnownVersion(directories, &inside) {
		return nil
	}
	return &backend.CallResults{Directories: directories}
}

// getOpenResults returns the states that answer r, an OPEN of n at an address, or nil.
func (fs *nameServer) getOpenResults(r *request, n *kernelcache.Node, at fstree.Address, flags uint32) *backend.CallResults {
	w := fs.walks.getWalk(r.Pid)
	if w == nil || len(w.results.Directories) == 0 || w.walkedLength != len(w.path) || w.path != at.Key || n.Tree != fstree.Tree(fs.volume) {
		return nil
	}
	results := fs.getNameResults(w)
	if results == nil {
		return nil
	}
	// An open that may write first commits or cancels this mount's earlier changes, and must read after that.
	if _, isFresh := fs.volume.Store.GetCached(w.path); isFresh || fstree.CanChangeFile(flags) || w.mayHavePendingFile {
		results.Name = nil
	}
	isExpired := func(directory *fstree.Record) bool {
		_, isFresh := fs.volume.Store.GetCached(directory.Key)
		return !isFresh
	}
	if len(results.Name) == 0 && !slices.ContainsFunc(results.Directories, isExpired) {
		return nil
	}
	if !fs.isSameCall(r, w) {
		return nil
	}
	return results
}
