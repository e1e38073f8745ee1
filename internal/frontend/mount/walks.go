package mount

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

// The kernel sends a path one name at a time, and locks a directory while it looks up an uncached
// name there. Before a contended directory, and while round trips are slow or go to another site, a
// lookup therefore takes the rest of the path from the caller's system call and reads it at once. The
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
	// results.Name has the state of the last name, or is empty. at has that of its directory from before.
	results backend.CallResults
	at      kernelcache.Location
	// argument is the path as the caller has given it.
	argument string
	// mayHavePendingFile says that the last name had uncommitted content when it was read.
	mayHavePendingFile bool
	// isRefused says that the nodes have rejected the read of the last name, with all its retries.
	isRefused bool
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

// endWalk precedes each reply other than that of a lookup.
func (t *walkTable) endWalk(threadID uint32) {
	current := t.getWalk(threadID)
	if current != nil {
		t[threadID%walkSlotCount].CompareAndSwap(current, nil)
	}
}

// failLookup precedes the reply to a lookup that has failed with errno. The kernel repeats that of a cached
// name under the lock of its directory, so the walk keeps a rejection of its last name.
func (t *walkTable) failLookup(threadID uint32, errno unix.Errno) {
	current := t.getWalk(threadID)
	if current != nil && errno == unix.EBUSY && current.walkedLength == len(current.path) {
		current.isRefused = true
	} else {
		t.endWalk(threadID)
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
func (fs *nameServer) followWalk(r *request, known *kernelcache.KnownName) (*walk, error) {
	parent, child, directoryKey, name := known.Parent, known.Child, known.Directory.Key, known.Name
	if parent.IsVolumeDirectory() {
		// The lookup may hold the lock of parent.
		parent.Directory.Lock.NoteLookup(r, &fs.contention, func() bool { return child != nil })
	}
	current := fs.walks.continueWalk(r.Pid, directoryKey, name)
	isFailedOver, isSlow := fs.volume.Store.Client.IsFailedOver(), fs.volume.Store.Client.IsSiteSlow()
	if !isFailedOver && !isSlow && !fs.contention.IsActive() {
		return current, nil
	}
	if child == nil || !child.IsVolumeDirectory() {
		return current, nil
	}
	// In a slow site, the calls that enter the kernel's queue before the first wait has ended would hold the lock for a second.
	isContended := child.Directory.Lock.IsContended() || isSlow && child.Directory.Lock.ExpectsChanges()
	if isContended || isFailedOver && current == nil {
		return nil, fs.startWalk(r, known, current)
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

// startWalk blocks r, the lookup of known, until the later lookups of its call need not wait. current is the result
// of continueWalk. It fails only with EINTR: after any other error the kernel would drop a cached directory.
func (fs *nameServer) startWalk(r *request, known *kernelcache.KnownName, current *walk) error {
	if r.GetContext().Err() != nil {
		return nil //nolint:nilerr // The lookup may need no read.
	}
	// The zero call of a thread that cannot be inspected has no paths.
	call, _ := callers.Inspect(r)
	paths, use := call.GetPaths()
	client := fs.volume.Store.Client
	for _, path := range paths {
		names := findNames(path, known.Name)
		key := known.Directory.Key + strings.Join(names, "/")
		if len(names) == 0 || object.ValidateKey(key+"/") != nil {
			continue
		}
		waitBeforeLock := func() {
			if len(names) == 2 {
				fs.waitBeforeLock(r, fs.nodes.GetChild(known.Parent, known.Name), names[1], use)
			}
		}
		// The permits of creating opens would allow only a few of them for each round trip of a slow site.
		isReadFirst := use == callers.CreatingUse && client.IsSiteSlow()
		if !isReadFirst {
			waitBeforeLock()
		}
		if use == callers.NameChange && !client.IsFailedOver() {
			continue
		}
		isRead := current != nil && len(current.results.Directories) > 0 && current.argument == path && call.HasSameArguments(&current.call)
		if !isRead {
			current = &walk{threadID: r.Pid, call: call, startedAt: clock.Now(), path: key, argument: path, walkedLength: len(known.Path)}
			// A repetition of the call must pass this lookup before it reaches the results.
			usesFile := use == callers.FileUse || use == callers.CreatingUse
			fs.readPath(r, current, known, names, usesFile && len(names) > 1 && strings.HasSuffix(path, "/"+names[len(names)-1]))
			fs.walks.addWalk(current)
		}
		if isReadFirst {
			waitBeforeLock()
		}
		if results := fs.getDirectoryResults(current, known); results != nil {
			r.CallState = results
		}
		break
	}
	if errors.Is(r.GetAbortCause(), unix.EINTR) {
		return unix.EINTR
	}
	return nil
}

// readPath reads names, which start with known. With keepsResults it sets w.results, and otherwise only fills the cache.
func (fs *nameServer) readPath(r *request, w *walk, known *kernelcache.KnownName, names []string, keepsResults bool) {
	var locations []kernelcache.Location
	for count := 1; count <= len(names) && fs.volume.Store.Client.IsSiteSlow(); count++ {
		locations = append(locations, fs.nodes.FindLocation(known.Parent, names[:count]))
	}
	w.mayHavePendingFile = fs.volume.MayHavePendingFile(w.path)
	fs.readAhead(r, w, known.Parent, known.Directory.Key, names)
	if !keepsResults {
		w.results.Name, w.isRefused = nil, false
	}
	if len(w.results.Name) == 0 || len(locations) < len(names) {
		return
	}
	// Directories that have the versions from before were all at their keys while the name was read.
	// After a failure, the lookups' own reads report it.
	directories, err := fs.volume.Store.FetchDirectories(r, w.at.Directory.Key)
	isChanged := func(at kernelcache.Location) bool { return !hasKnownVersion(directories, &at) }
	isHidingFile := func(result *fstree.Record) bool {
		return result.Exists() && !fstree.IsDirectoryKey(result.Key) && result.Key != clientcore.RootKey
	}
	if err == nil && !slices.ContainsFunc(append(locations, w.at), isChanged) && !slices.ContainsFunc(directories, isHidingFile) {
		w.results.Directories = directories
	}
}

// hasKnownVersion reports whether directories has the state of the directory of at that at has. The root cannot move.
func hasKnownVersion(directories []*fstree.Record, at *kernelcache.Location) bool {
	return at.Parent != nil && (at.Parent.ID == kernelcache.RootNodeID || slices.ContainsFunc(directories, func(directory *fstree.Record) bool {
		return directory.Key == at.Directory.Key && directory.Version == at.Directory.Version && directory.Exists()
	}))
}

// readAhead reads names, which start in parent, in one round trip. After a failure other than
// an overload, the lookups' own reads report it.
func (fs *nameServer) readAhead(r *request, w *walk, parent *kernelcache.Node, directoryKey string, names []string) {
	v := fs.volume
	w.at = fs.nodes.FindLocation(parent, names)
	// A pending file is looked for first, as in volume.lookup.
	isReusable := w.at.Path == w.path && len(v.FindUncommittedFiles(w.at.GetAddress())) == 0
	lastKeys := []string{w.path + "/", w.path}
	if isReusable && !v.Store.Client.IsFailedOver() && fs.nodes.PredictFile(w.at.Parent, w.at.Name) {
		lastKeys = lastKeys[1:]
	}
	// An unreadable file must leave time for the lookup of its directory.
	ctx, cancel := context.WithTimeout(r.GetContext(), v.Store.Timeout/2)
	defer cancel()
	needsContent, results := readsContent(&w.call), getFreshPath(v, w.path)
	var err error
	if results == nil {
		var directoryKeys []string
		if v.Store.Client.IsFailedOver() || v.Store.Client.IsSiteSlow() && fs.prefetches.tryAcquire(slowPrefetchInterval) {
			directoryKeys = listExpiringDirectories(v, directoryKey, names[:len(names)-1], object.MaxRemoteValidity/2)
		}
		results, err = prefetchPath(ctx, v, directoryKeys, lastKeys, needsContent)
	}
	// The second read after a rejection replaces that of the name's lookup.
	if len(results) == 1 && !results[0].Exists() || errors.Is(err, clientcore.ErrOverloaded) {
		results, err = prefetchPath(ctx, v, nil, []string{w.path + "/", w.path}, needsContent)
	}
	w.isRefused = errors.Is(err, clientcore.ErrOverloaded)
	hasOtherType := slices.ContainsFunc(results, func(result *fstree.Record) bool {
		return result.Exists() && fstree.GetMode(result.Key, &result.Info)&unix.S_IFMT != unix.S_IFREG
	})
	if isReusable && !hasOtherType {
		w.results.Name = results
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

// readsContent reports whether call opens a file whose content it may read.
func readsContent(call *callers.Call) bool {
	flags, isOpen := call.GetOpenFlags()
	return isOpen && fstree.IsReadable(flags) && flags&unix.O_TRUNC == 0
}

// listExpiringDirectories returns the keys that a path from directoryKey through the directories names needs,
// including those above, unless their validity lasts for another margin.
func listExpiringDirectories(v *volume.Volume, directoryKey string, names []string, margin time.Duration) (keys []string) {
	for _, name := range names {
		directoryKey += name + "/"
	}
	for key := directoryKey; ; key = object.GetParent(key) {
		cached, _ := v.Store.GetCached(key)
		if cached == nil || cached.ValidUntil < clock.Now()+margin {
			keys = v.Store.AppendDirectoryKeys(keys, key)
		}
		if key == "" {
			return keys
		}
	}
}

// prefetchPath returns the states of lastKeys, which end with that of a file.
func prefetchPath(
	ctx context.Context, v *volume.Volume, directoryKeys, lastKeys []string, needsContent bool,
) (results []*fstree.Record, _ error) {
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
	objects, err := v.Store.Client.ReadMany(ctx, reads...)
	for index := len(directoryKeys); index < len(objects); index++ {
		results = append(results, (*fstree.Record)(&objects[index]))
	}
	return results, err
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
