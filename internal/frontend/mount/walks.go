package mount

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// The kernel sends a path one name at a time, and locks a directory while it looks up an uncached
// name there. Before a contended directory, and while a round trip goes to another site, a lookup
// therefore takes the rest of the path from the caller's system call and reads it at once. The
// lookup of a cached directory holds no lock, so it can wait. See journal/directory-lock.md.

// walkSlotCount bounds a walkTable. A collision costs one round trip.
const walkSlotCount = 1 << 14

// walk is a path that has been read ahead. Only the requests of its thread use it.
type walk struct {
	threadID  uint32
	call      callers.Call
	startedAt time.Duration
	// path is the key of the last name, and walkedLength the length of the latest key that was looked up.
	path         string
	walkedLength int
	// results has the state of the last name, or is empty. at has that of its directory from before.
	results []*fstree.Record
	at      kernelcache.Location
}

// walkTable is indexed by thread ID.
type walkTable [walkSlotCount]atomic.Pointer[walk]

func (t *walkTable) getWalk(threadID uint32) *walk {
	current := t[threadID%walkSlotCount].Load()
	if current == nil || current.threadID != threadID {
		return nil
	}
	return current
}

func (t *walkTable) addWalk(added *walk) { t[added.threadID%walkSlotCount].Store(added) }

// endWalk precedes each reply other than that of a successful lookup.
func (t *walkTable) endWalk(threadID uint32) {
	current := t.getWalk(threadID)
	if current != nil {
		t[threadID%walkSlotCount].CompareAndSwap(current, nil)
	}
}

// continueWalk takes the thread's lookup of a name. It returns the walk only while each step leads
// closer to its last name, because a later call must not use its results (H14). The kernel looks
// that name up twice if it has cached another node.
func (t *walkTable) continueWalk(threadID uint32, directoryKey, name string) *walk {
	current := t.getWalk(threadID)
	if current == nil {
		return nil
	}
	key := directoryKey + name
	if len(key) > current.walkedLength && strings.HasPrefix(current.path+"/", key+"/") {
		current.walkedLength = len(key)
		return current
	}
	t.endWalk(threadID)
	if key == current.path {
		return current
	}
	return nil
}

// followWalk precedes the lookup of name. It returns nil unless the path has been read ahead.
func (fs *nameServer) followWalk(r *request, parent *kernelcache.Node, directoryKey, name string) (*walk, error) {
	fs.noteLockedLookup(r, parent, name)
	current := fs.walks.continueWalk(r.Pid, directoryKey, name)
	isFailedOver := fs.volume.Store.Client.IsFailedOver()
	if !isFailedOver && !fs.contention.IsActive() {
		return current, nil
	}
	child := fs.nodes.GetChild(parent, name)
	if child == nil || !child.IsVolumeDirectory() {
		return current, nil
	}
	isContended := child.Directory.Lock.IsContended()
	if isContended || isFailedOver && current == nil {
		return nil, fs.startWalk(r, parent, directoryKey, name)
	}
	return current, nil
}

// findNames returns the part of path from name on, or nil unless name occurs exactly once.
func findNames(path, name string) []string {
	names := slices.DeleteFunc(strings.Split(path, "/"), func(name string) bool { return name == "" || name == "." })
	index := slices.Index(names, name)
	if index < 0 || slices.Contains(names[index+1:], name) {
		return nil
	}
	if slices.ContainsFunc(names[index:], func(name string) bool { return !isValidName(name) }) {
		return nil
	}
	return names[index:]
}

// startWalk blocks r, the lookup of name, until the later lookups of its call need not wait.
// It fails only with EINTR: after any other error the kernel would drop a cached directory.
func (fs *nameServer) startWalk(r *request, parent *kernelcache.Node, directoryKey, name string) error {
	if r.GetContext().Err() != nil {
		return nil //nolint:nilerr // The lookup may need no read.
	}
	// The zero call of a thread that cannot be inspected has no paths.
	call, _ := callers.Inspect(r)
	paths, use := call.GetPaths()
	for _, path := range paths {
		names := findNames(path, name)
		key := directoryKey + strings.Join(names, "/")
		if len(names) == 0 || object.ValidateKey(key+"/") != nil {
			continue
		}
		if len(names) == 2 {
			fs.waitBeforeLock(r, fs.nodes.GetChild(parent, name), names[1], use)
		}
		if use == callers.NameChange && !fs.volume.Store.Client.IsFailedOver() {
			continue
		}
		started := &walk{threadID: r.Pid, call: call, startedAt: clock.Now(), path: key}
		started.walkedLength = len(directoryKey) + len(name)
		fs.readAhead(r, started, parent, directoryKey, names)
		// A repetition of the call must pass this lookup before it reaches the results.
		usesFile := use == callers.FileUse || use == callers.CreatingUse
		if !usesFile || len(names) == 1 || !strings.HasSuffix(path, "/"+names[len(names)-1]) {
			started.results = nil
		}
		fs.walks.addWalk(started)
		break
	}
	if errors.Is(r.GetAbortCause(), unix.EINTR) {
		return unix.EINTR
	}
	return nil
}

// readAhead reads names, which start in parent, in one round trip. After a failure, the
// lookups' own reads report it.
func (fs *nameServer) readAhead(r *request, w *walk, parent *kernelcache.Node, directoryKey string, names []string) {
	v := fs.volume
	w.at = fs.nodes.FindLocation(parent, names)
	// A pending file is looked for first, as in volume.lookup.
	isReusable := w.at.Path == w.path && len(v.FindUncommittedFiles(w.at.GetAddress())) == 0
	lastKeys := []string{w.path + "/", w.path}
	if isReusable && !v.Store.Client.IsFailedOver() && fs.nodes.PredictFile(w.at.Parent, w.at.Name) {
		lastKeys = lastKeys[1:]
	}
	flags, isOpen := w.call.GetOpenFlags()
	needsContent := isOpen && fstree.IsReadable(flags) && flags&unix.O_TRUNC == 0
	results := getFreshPath(v, w.path)
	if results == nil {
		results = prefetchPath(r, v, getDirectoryKeys(v, directoryKey, names[:len(names)-1]), lastKeys, needsContent)
	}
	if len(results) == 1 && !results[0].Exists() {
		results = prefetchPath(r, v, nil, []string{w.path + "/", w.path}, needsContent)
	}
	hasOtherType := slices.ContainsFunc(results, func(result *fstree.Record) bool {
		return result.Exists() && fstree.GetMode(result.Key, &result.Info)&unix.S_IFMT != unix.S_IFREG
	})
	if isReusable && !hasOtherType {
		w.results = results
	}
}

// getFreshPath returns the result of prefetchPath if the cache has a current file at path, or nil.
func getFreshPath(v *volume.Volume, path string) []*fstree.Record {
	file, isFresh := v.Store.GetCached(path)
	if isFresh && file.Exists() {
		return []*fstree.Record{file}
	}
	return nil
}

// getDirectoryKeys returns the keys that a walk from directoryKey through the directories names
// needs from another site. It includes the directories above whose validity will end soon.
func getDirectoryKeys(v *volume.Volume, directoryKey string, names []string) (keys []string) {
	if !v.Store.Client.IsFailedOver() {
		return nil
	}
	for _, name := range names {
		directoryKey += name + "/"
	}
	for key := directoryKey; ; key = object.GetParent(key) {
		cached, _ := v.Store.GetCached(key)
		if cached == nil || cached.ValidUntil < clock.Now()+object.MaxRemoteValidity/2 {
			keys = append(keys, key)
			if len(key) > len(v.Store.Prefix) {
				keys = append(keys, fstree.GetOtherTypeKey(key))
			}
		}
		if key == "" {
			return keys
		}
	}
}

// prefetchPath returns the states of lastKeys, which end with that of a file, or nil after a failure.
func prefetchPath(
	r *request, v *volume.Volume, directoryKeys, lastKeys []string, needsContent bool,
) (results []*fstree.Record) {
	reads := v.Store.NewPrefetches(slices.Concat(directoryKeys, lastKeys))
	for index := range directoryKeys {
		reads[index].NeedsValidity = true
	}
	last := &reads[len(reads)-1]
	last.Length, last.IsOptional = 0, false
	if needsContent {
		recent, _ := v.Store.GetCached(last.Key)
		last.Length = backend.GetOpenLength(recent)
	}
	v.Store.ReadCount.Add(1)
	objects, _ := v.Store.Client.ReadMany(r.GetContext(), reads...)
	for index := len(directoryKeys); index < len(objects); index++ {
		results = append(results, (*fstree.Record)(&objects[index]))
	}
	return results
}

// getWalkResults returns the states that answer r, the lookup of name, or nil. They may have any age,
// because they were read inside the same system call: a wait for the lock outlasts a lease.
func (fs *nameServer) getWalkResults(r *request, w *walk, name string) []*fstree.Record {
	if w == nil || len(w.results) == 0 || w.at.Parent.ID != r.NodeId || w.at.Name != name {
		return nil
	}
	results := w.results
	file := results[len(results)-1]
	latest, _ := fs.volume.Store.GetCached(w.path)
	if file.Exists() && latest != nil && latest.FileID == file.FileID && latest.Version > file.Version {
		file, results = latest, []*fstree.Record{latest}
	}
	if clock.Now()-w.startedAt > fs.volume.Store.Timeout || !fs.nodes.AcceptsEarlierState(&w.at, file) {
		return nil
	}
	call, err := callers.Inspect(r)
	if err != nil || !call.HasSameArguments(&w.call) {
		return nil
	}
	return results
}

// noteLockedLookup takes the arrival of r, the lookup of name, which may hold the lock of parent.
func (fs *nameServer) noteLockedLookup(r *request, parent *kernelcache.Node, name string) {
	if parent.IsVolumeDirectory() {
		parent.Directory.Lock.NoteLookup(r, &fs.contention, func() bool { return fs.nodes.GetChild(parent, name) != nil })
	}
}

// trackChange is throttle.DirectoryLock.TrackChange for the directory nodeID.
func (fs *nameServer) trackChange(r *request, nodeID uint64) (finish func()) {
	n, _, err := fs.nodes.GetNode(r.Pid, nodeID)
	if err != nil || !n.IsVolumeDirectory() {
		return func() {}
	}
	return n.Directory.Lock.TrackChange(&fs.contention, fs.volume.Store.Timeout)
}

// waitBeforeLock delays r, the lookup of directory, whose call goes on to name. directory may be nil.
func (fs *nameServer) waitBeforeLock(r *request, directory *kernelcache.Node, name string, use callers.PathUse) {
	if directory != nil && directory.IsVolumeDirectory() && !r.HasReportedWait() {
		directory.Directory.Lock.WaitBefore(r, directory.ID, use, fs.volume.Store.Timeout, func() bool { return fs.nodes.GetChild(directory, name) != nil })
	}
}
