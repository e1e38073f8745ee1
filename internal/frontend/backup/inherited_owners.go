package backup

import (
	"cmp"
	"maps"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// A file without a mode belongs to the owner of the nearest directory that has one. If a directory that the restore
// keeps has another owner than the saved file inherited, that file is restored with the mode and the owner that it showed.

// findSavedAncestor returns the nearest directory of the selection above key that has a mode in saved, or nil.
func (r *restorer) findSavedAncestor(key string, saved map[string]clientcore.Attributes) *clientcore.Attributes {
	for key = object.GetParent(key); key != r.getParent(); key = object.GetParent(key) {
		if saved[key].Mode != 0 {
			return new(saved[key])
		}
	}
	return nil
}

// mayChangeInheritedOwner reports whether planInheritedOwners may find a directory without MayOverwrite.
func (r *restorer) mayChangeInheritedOwner() bool {
	existing := r.existing[r.destination]
	return existing != nil && (existing.access.HasOtherOwner(&r.access.Saved) || existing.access.Mode == 0 && r.access.Current.HasOtherOwner(&r.access.Saved))
}

// planInheritedOwners fills r.savedSources. saved has the access of each directory of the selection by its new key.
func (r *restorer) planInheritedOwners(saved map[string]clientcore.Attributes) {
	r.savedSources = make(map[string]*clientcore.Attributes)
	for _, key := range slices.Sorted(maps.Keys(saved)) {
		if saved[key].Mode != 0 {
			continue
		}
		source, restored := cmp.Or(r.findSavedAncestor(key, saved), &r.access.Saved), r.getRestoredAccess(key, new(saved[key]))
		parent := object.GetParent(key)
		if restored.Mode == 0 && parent == r.getParent() {
			restored = r.access.Current
		}
		if restored.HasOtherOwner(source) || restored.Mode == 0 && r.savedSources[parent] != nil {
			r.savedSources[key] = source
		}
	}
}

// keepInheritedOwner takes an entry with its new key.
func (r *restorer) keepInheritedOwner(entry *record) {
	if source := r.savedSources[object.GetParent(entry.key)]; source != nil && !object.IsDirectory(entry.key) {
		entry.info.InheritAccess(entry.key, source)
	}
}
