package view

import (
	"cmp"
	"maps"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// This file turns what a view shows its caller into conditions. A lookup observes a key's identity, mode and owner, or its
// absence. Reads and listings add their conditions to the client's transaction. Everything else goes through observe.

// viewMode selects the conditions of the calls whose caller may or may not use what they reveal.
type viewMode uint32

const (
	// strictMode, the default, conditions on all that a call reveals.
	strictMode viewMode = iota
	// relaxedMode omits times, and the sizes that the kernel reveals without a request.
	relaxedMode
)

// Call is a call that reveals more of a committed file than its lookup has.
type Call uint8

const (
	// openToRead lets the caller learn the size without a request, by FIONREAD or by a transfer that starts at the end.
	openToRead Call = iota
	// appendData lets the caller learn the size from the offset, without a request.
	appendData
	// UseSize is a seek from the end, or a change that depends on the size.
	UseSize
	// StatFile is stat or fstat.
	StatFile
	// UseVersion is a call that depends on the whole record.
	UseVersion
)

// observations is what a view has revealed of one committed object.
type observations struct {
	isSizeObserved, isVersionObserved bool
	// statVersion, unless zero, is the version whose times stat has shown. A read may have advanced the object's base since.
	statVersion clientcore.Version
	// directoryTimesVersion is that of the times that stat has shown, if hasDirectoryTimes.
	hasDirectoryTimes     bool
	directoryTimesVersion clientcore.Version
}

func (t *Transaction) getMode() viewMode { return viewMode(t.mode.Load()) }

// observe records a call on o. It requires t.mutex.
func (t *Transaction) observe(o *viewObject, call Call) {
	if o.created != nil {
		return
	}
	changes, isRelaxed := o.writeBuffer, t.getMode() == relaxedMode
	hasOwnSize := changes != nil && changes.KeptSize != backend.NotTruncated
	hasOwnTimes := changes != nil && changes.Mask&clientcore.SetModifyTime != 0
	showsSize := false
	switch call {
	case openToRead:
		// The kernel ends every transfer from an empty file without a request.
		showsSize = !isRelaxed || o.base.Size == 0
	case appendData:
		showsSize = !isRelaxed
	case UseSize:
		showsSize = true
	case StatFile:
		showsSize = true
		if !hasOwnTimes && !hasOwnSize {
			o.statVersion = cmp.Or(o.statVersion, o.base.Version)
		}
	case UseVersion:
		o.isVersionObserved = true
	}
	o.isSizeObserved = o.isSizeObserved || showsSize && !hasOwnSize
}

// Observe records a call on the file at, or on opened unless that is nil. The view's root and its control file
// have no committed state.
func (t *Transaction) Observe(r *request, at fstree.Address, opened fstree.Descriptor, call Call) error {
	if at.Key == t.volume.Store.Prefix || t.isControl(at) {
		return nil
	}
	if err := t.lockUnfinished(r); err != nil {
		return err
	}
	defer t.mutex.Unlock()
	observed := t.objects[at.Key]
	if f, isFile := opened.(*File); isFile {
		observed = f.object
	}
	if observed != nil {
		t.observe(observed, call)
	}
	return nil
}

// observeDirectoryTimes records that stat has shown times, those of the directory o. It requires t.mutex.
func (t *Transaction) observeDirectoryTimes(o *viewObject, times *clientcore.DirectoryTimes) {
	if o.created == nil && !o.hasDirectoryTimes && t.getMode() != relaxedMode {
		o.hasDirectoryTimes, o.directoryTimesVersion, o.isVersionObserved = true, times.GetVersion(), true
	}
}

// isOutdatedBy reports whether current, a later state of the key, contradicts an observation.
func (o *viewObject) isOutdatedBy(current *clientcore.Info) bool {
	return o.isVersionObserved && current.Version != o.base.Version ||
		o.isSizeObserved && current.Size != o.base.Size
}

func (o *viewObject) appendConditions(conditions []clientcore.Condition, mode viewMode) []clientcore.Condition {
	// The times that stat has shown may be the reason for which the content is discarded.
	isDiscarded := o.isDeleted || o.writeBuffer != nil && o.writeBuffer.IsReplacement()
	switch {
	case o.statVersion != 0 && (mode != relaxedMode || isDiscarded):
		return append(conditions, clientcore.IfVersion(o.key, o.statVersion))
	case o.content != nil:
		// The client's transaction has the version condition.
		return conditions
	case o.isVersionObserved || o.base.Version == 0:
		return append(conditions, clientcore.IfVersion(o.key, o.base.Version))
	case o.isSizeObserved:
		conditions = append(conditions, clientcore.IfSize(o.key, o.base.Size))
	}
	return append(conditions, clientcore.IfAccess(o.key, o.base))
}

// buildConditions must immediately precede the commit. It returns clientcore.ErrConflict if it finds an outdated observation.
func (t *Transaction) buildConditions(w waiter) (conditions []clientcore.Condition, _ error) {
	// A new file has two absent keys. Beyond this count, a condition on each directory replaces theirs.
	groupsAbsentKeys := len(t.objects) > clientcore.MaxOperationCount/2
	var absentKeys, statedDirectories []string
	for _, key := range slices.Sorted(maps.Keys(t.objects)) {
		o := t.objects[key]
		if o.base.Version == 0 && groupsAbsentKeys {
			absentKeys = append(absentKeys, key)
			continue
		} else if o.hasDirectoryTimes {
			statedDirectories = append(statedDirectories, key)
		}
		conditions = o.appendConditions(conditions, t.getMode())
	}
	for _, o := range t.unlinked {
		if o.isSizeObserved || o.isVersionObserved {
			conditions = o.appendConditions(conditions, t.getMode())
		}
	}
	if len(absentKeys)+len(statedDirectories) == 0 {
		return conditions, nil
	}
	directoryConditions, err := t.validateDirectories(w, absentKeys, statedDirectories)
	return append(conditions, directoryConditions...), err
}

// validateDirectories checks that absentKeys are still absent, and that statedDirectories still have the times that were
// observed. It returns the conditions under which that holds until the commit.
func (t *Transaction) validateDirectories(w waiter, absentKeys, statedDirectories []string) (conditions []clientcore.Condition, _ error) {
	client, ctx := t.volume.Store.Client.Client, w.GetContext()
	snapshot, err := client.List(ctx, clientcore.ListRequest{Prefix: t.volume.Store.Prefix, Limit: 1})
	if err != nil {
		return nil, err
	}
	directories, reads := slices.Clone(statedDirectories), make([]clientcore.ReadRequest, len(absentKeys))
	for index, key := range absentKeys {
		reads[index].Key, directories = key, append(directories, object.GetParent(key))
	}
	current, err := client.ReadMany(ctx, reads...)
	if err != nil {
		return nil, err
	}
	times, err := client.GetDirectoryTimes(ctx, statedDirectories...)
	if err != nil {
		return nil, err
	}
	for index, key := range statedDirectories {
		if times[index].GetVersion() != t.objects[key].directoryTimesVersion {
			return nil, &clientcore.ConflictError{Key: key}
		}
	}
	if index := slices.IndexFunc(current, func(found clientcore.Object) bool { return found.Exists() }); index >= 0 {
		return nil, &clientcore.ConflictError{Key: absentKeys[index]}
	}
	slices.Sort(directories)
	return requireSameEntries(w, client, snapshot.Timestamp, slices.Compact(directories)...)
}

// requireSameEntries returns conditions that fail if a name has been added to or removed from one of directories after since.
func requireSameEntries(
	w waiter, client *clientcore.Client, since clientcore.Version, directories ...string,
) (conditions []clientcore.Condition, _ error) {
	version, err := client.GetClusterVersion(w.GetContext())
	newCondition := clientcore.IfEntriesUnchanged
	if version < protocol.V5 {
		newCondition = clientcore.IfPrefixUnchanged
	}
	for _, directory := range directories {
		conditions = append(conditions, newCondition(directory, since))
	}
	return conditions, err
}
