package mount

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
)

const overloadRetryDelay = 100 * time.Millisecond

// lookupResult is the state of a name, before its directory has been validated.
type lookupResult struct {
	at    kernelcache.Location
	found fstree.Entry
	// err is nil or ENOENT.
	err error
}

func (fs *nameServer) lookup(r *request) error {
	name, _ := fusedevice.CutName(fusedevice.GetPayload[fuse.InHeader](r))
	known, err := fs.nodes.GetKnownName(r.Pid, r.NodeId, name)
	if err != nil {
		return err
	}
	// The results of a walk were accepted for the state of the directory that an earlier run knew.
	r.CallState = nil
	parent, directory := known.Parent, known.Directory.GetAddress()
	if r.State == nil && r.CanSuspend() && parent.Tree != fstree.Tree(fs.transactions) {
		err = fs.startLookup(r, &known)
	} else {
		err = fs.lookupWithRetries(r, &known)
	}
	miss, isMiss := errors.AsType[*backend.MissError](err)
	if !isMiss {
		return err
	}
	if len(miss.Keys) > 0 && !strings.HasPrefix(directory.Key, miss.Keys[len(miss.Keys)-1]) {
		// The directory shares the round trip of the name, and its validity usually outlasts that.
		_, err = fstree.GetEffectiveDirectory(r, parent.Tree, directory)
		if directoryMiss, isMiss := errors.AsType[*backend.MissError](err); isMiss {
			miss.Keys = slices.Concat(directoryMiss.Keys, miss.Keys)
		}
	}
	fs.volume.Store.Suspend(r, parent.Tree != fstree.Tree(fs.volume) || parent.History.PredictRead(), miss.Keys)
	return fusedevice.Suspended
}

// isKnownDirectoryLookup reports whether r revalidates a directory of the volume, which needs no lock in the kernel.
func (fs *nameServer) isKnownDirectoryLookup(r *request) bool {
	name, _ := fusedevice.CutName(fusedevice.GetPayload[fuse.InHeader](r))
	known, err := fs.nodes.GetKnownName(r.Pid, r.NodeId, name)
	return err == nil && known.Child != nil && known.Child.IsVolumeDirectory()
}

// startLookup is the first run of a lookup that can be suspended.
func (fs *nameServer) startLookup(r *request, known *kernelcache.KnownName) error {
	parent, directoryKey, name := known.Parent, known.Directory.Key, known.Name
	current, err := fs.followWalk(r, known)
	if err != nil {
		return err
	}
	err = fs.lookupWithState(r, known, backend.NotSuspended)
	miss, isMiss := errors.AsType[*backend.MissError](err)
	if !isMiss || len(miss.Keys) == 0 {
		return err
	}
	if fs.isRefusedName(r, current, known) {
		return unix.EBUSY
	}
	results, client := fs.getWalkResults(r, current, known), fs.volume.Store.Client
	switch isSlow := client.IsSiteSlow(); {
	case results != nil:
		r.CallState = results
		return fs.lookupWithState(r, known, &backend.Suspension{StartedAt: clock.Now(), Results: results.Name})
	case client.IsFailedOver(), isSlow && current == nil && known.Child != nil && known.Child.IsVolumeDirectory():
		r.State = nil
		err = fs.startWalk(r, known, nil)
		if err != nil {
			return err
		}
	case !isSlow && fs.shouldPrefetchPath(known):
		r.State = nil
		fs.prefetchCallerPath(r, parent, directoryKey, name)
	case r.CanSuspend():
		return err
	}
	return fs.lookupWithState(r, known, &backend.Suspension{StartedAt: clock.Now()})
}

// lookupWithState ignores state if r has blocked.
func (fs *nameServer) lookupWithState(r *request, known *kernelcache.KnownName, state *backend.Suspension) error {
	r.State = nil
	if r.CanSuspend() {
		r.State = state
	}
	return fs.lookupWithRetries(r, known)
}

// lookupWithRetries is lookupName. After a failed lookup the kernel drops every name below a
// directory and detaches the mounts there, so that of a known directory is retried in an overload.
func (fs *nameServer) lookupWithRetries(r *request, known *kernelcache.KnownName) error {
	for {
		err := fs.lookupName(r, known)
		if !errors.Is(err, clientcore.ErrOverloaded) {
			return err
		}
		child := fs.nodes.GetChild(known.Parent, known.Name)
		if child == nil || child.Directory == nil {
			return err
		}
		sleepErr := clock.Sleep(r.GetContext(), overloadRetryDelay)
		if sleepErr != nil {
			return err
		}
	}
}

func (fs *nameServer) lookupName(r *request, known *kernelcache.KnownName) error {
	result, err := fs.findValidated(r, known)
	if errors.Is(err, unix.ENOENT) {
		// A removed directory keeps its permissions.
		removed, removalErr := fs.getRemovedDirectory(r)
		if errors.Is(removalErr, errRemovedAttributesUnknown) {
			// The lookup fails under any permissions.
			removalErr = nil
		}
		result.at.Directory.Info, err = removed.Info, cmp.Or(removalErr, err)
	}
	if err == nil || errors.Is(err, unix.ENOENT) {
		err = cmp.Or(fs.checkName(r, &result.at, unix.X_OK), err)
	}
	if errors.Is(err, unix.ENOENT) {
		// A removed directory lies under no other.
		result.at.Directory.Ancestors = nil
	}
	if err == nil || errors.Is(err, unix.ENOENT) {
		err = cmp.Or(fs.bypassFormerAncestors(r, &result.at), err)
	}
	if err != nil {
		return err
	}
	at, found := &result.at, &result.found
	if result.err != nil {
		fs.nodes.RemoveName(at.Parent, known.Name)
		fs.nodes.Selector.EndRedirection(r.Pid)
		at.Parent.History.RecordMiss()
		return result.err
	}
	if found.Tree == fstree.Tree(fs.volume) && fstree.IsDirectoryKey(found.Key) {
		err = fs.reuseMovedDirectory(r, at, found)
	} else {
		err = checkLookupCall(r, &at.Directory, found)
	}
	if err != nil {
		return err
	}
	if found.GetMode()&unix.S_IFMT == unix.S_IFLNK {
		fs.addLinkEntry(r, at, found)
	} else {
		fs.addEntry(r, at, found)
	}
	return nil
}

// findValidated reads a name and then its directory. A directory that has the version that
// was known before has stayed at its key, so the name is one of its own.
func (fs *nameServer) findValidated(r *request, known *kernelcache.KnownName) (lookupResult, error) {
	for {
		result, err := fs.findUnderKnownKey(r, known)
		if err != nil {
			return result, err
		}
		isOrdered := result.at.Parent.IsVolumeDirectory() && r.NodeId != kernelcache.RootNodeID
		if isOrdered {
			backend.DropEarlierResults(r)
		}
		isChanged, err := fs.updateLocation(r, &result.at)
		if isOrdered && err != nil {
			keepLookupResult(r, &result)
		}
		if !isChanged {
			return result, err
		}
		// The name must be read after the new state of its directory.
		r.CallState = nil
		if r.State != nil {
			return result, new(backend.MissError)
		}
	}
}

func (fs *nameServer) findUnderKnownKey(r *request, known *kernelcache.KnownName) (result lookupResult, err error) {
	if state, isSuspendable := r.State.(*backend.Suspension); isSuspendable && state.Lookup != nil {
		return *state.Lookup.(*lookupResult), nil
	}
	if r.State == nil {
		// The request may have blocked since known was read, or have found a later state of the directory.
		current, err := fs.nodes.GetKnownName(r.Pid, r.NodeId, known.Name)
		if err != nil {
			return result, err
		}
		if current.Directory.Version != known.Directory.Version || current.Path != known.Path {
			r.CallState = nil
		}
		known = &current
	}
	result.at = known.Location
	if result.at.IsTooLong() {
		return result, nil
	}
	result.found, result.err = fs.find(r, &result.at, known.IsProbablyFile)
	if errors.Is(result.err, unix.ENOENT) {
		return result, nil
	}
	return result, result.err
}

// reuseMovedDirectory gives the name at the node that the directory found had before
// another mount renamed it.
func (fs *nameServer) reuseMovedDirectory(r *request, at *kernelcache.Location, found *fstree.Entry) error {
	n, known := fs.nodes.FindMovedDirectory(at, found, r.Pid)
	if n == nil {
		return nil
	} else if r.State != nil {
		return new(backend.MissError)
	}
	// The node may stand for a restored copy that has the same FileID.
	current, err := fs.volume.GetDirectory(r, known)
	if err == nil && current.Key == found.Key {
		fs.nodes.NoteEntry(n, found)
		if canMoveEntry(r, at.Name) {
			fs.nodes.OfferMovedDirectory(n, at)
		} else {
			fs.nodes.RequireSubstitute(n, at, r.Pid)
		}
	}
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

// keepLookupResult saves result for the later runs of a suspendable lookup. They
// use only states that are current after this call.
func keepLookupResult(r *request, result *lookupResult) {
	if state, isSuspendable := r.State.(*backend.Suspension); isSuspendable && state.Lookup == nil {
		r.State = &backend.Suspension{StartedAt: clock.Now(), Lookup: new(*result)}
	}
}

func getRename(r *request) callers.Rename {
	call, err := callers.Inspect(r)
	if err != nil {
		return callers.Rename{}
	}
	return call.GetRename()
}

// canMoveEntry reports whether the caller survives a failed move of the kernel's entry to name.
// mkdir, mknod and symlink do not repeat the lookup of their new name after ESTALE.
func canMoveEntry(r *request, name string) bool {
	call, err := callers.Inspect(r)
	if err != nil {
		return true
	}
	rename := call.GetRename()
	return name != rename.SourceName && name != rename.TargetName && name != call.GetCreatedName()
}

// bypassFormerAncestors takes a lookup of at. If that belongs to a rename of a former ancestor, or
// onto one, the ancestor gets a substitute. ESTALE makes the kernel repeat the source's lookup.
func (fs *nameServer) bypassFormerAncestors(r *request, at *kernelcache.Location) error {
	ancestors := fs.nodes.FindFormerAncestors(at)
	if len(ancestors) == 0 {
		return nil
	} else if r.State != nil {
		return new(backend.MissError)
	}
	return fs.nodes.SubstituteAncestors(r.Pid, at, ancestors, getRename(r))
}
