package executor

import (
	"sort"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
)

// prefixState is what prefix conditions need.
type prefixState struct {
	// changes indexes the journal's changeLog.
	changes prefixIndex
	// held indexes the held keys of the tasks through heldThrough. Only a prefix
	// condition brings it up to date, and each task is added at most once.
	held        prefixIndex
	heldThrough object.Timestamp
}

// countTasksThrough returns the number of tasks in the window at or before version.
func (x *execution) countTasksThrough(version object.Timestamp) int {
	return sort.Search(len(x.window), func(index int) bool { return x.window[index].Version > version })
}

// waitForPrefixes makes t, which is not in the window yet, wait for the retirement of
// the last task that may write under one of its prefixes (H4). Tasks retire in order,
// so the journal then has every earlier change under them, and no later one.
func (t *task) waitForPrefixes() {
	x := &t.executor.execution
	if len(x.window) == 0 {
		x.prefixes.held = prefixIndex{}
		return
	}
	var last object.Timestamp
	for index := range t.Conditions {
		if condition := &t.Conditions[index]; condition.Kind == object.IfPrefixUnchanged {
			x.indexHeldKeys()
			last = max(last, x.prefixes.held.findLastVersion(condition.Key, x.window[0].Version-1))
		}
	}
	if last != 0 {
		writer := x.window[x.countTasksThrough(last)-1]
		writer.prefixReaders = append(writer.prefixReaders, t)
		t.dependencyCount++
	}
}

func (x *execution) indexHeldKeys() {
	p := &x.prefixes
	if x.window[len(x.window)-1].Version == p.heldThrough {
		return
	}
	p.held.dropThrough(x.window[0].Version - 1)
	for _, t := range x.window[x.countTasksThrough(p.heldThrough):] {
		for _, key := range t.heldKeys {
			p.held.addKey(key, t.Version)
		}
		p.heldThrough = t.Version
	}
}

// resumePrefixReaders runs the tasks that wait for the changes of t to be in the journal.
func (t *task) resumePrefixReaders() {
	for _, reader := range t.prefixReaders {
		reader.dependencyCount--
		t.executor.runTasks(reader)
	}
}

// recordEntryChanges adds to the journal what a condition with object.CoversOnlyEntries needs. A client sends one only
// for a snapshot at which every replica has run this code.
func (t *task) recordEntryChanges() {
	x := &t.executor.execution
	lastDirectory, hasLast := "", false
	for index := range t.installed {
		item := &t.installed[index]
		if !item.isNewVersion || !item.changesEntry || strings.HasPrefix(item.entry.key, object.ReservedPrefix) {
			continue
		}
		if directory := object.GetParent(item.entry.key); !hasLast || directory != lastDirectory {
			lastDirectory, hasLast = directory, true
			key := object.GetEntryChangeKey(directory)
			t.spendKeyCost(key)
			appendItem(&x.journal[changeLog], t.Version, key)
			x.prefixes.changes.addKey(key, t.Version)
		}
	}
}

// IsPrefixChanged implements object.State.
func (t *task) IsPrefixChanged(prefix string, since object.Timestamp) bool {
	return t.executor.execution.prefixes.changes.findLastVersion(prefix, since) != 0
}
