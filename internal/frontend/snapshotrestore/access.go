package snapshotrestore

import (
	"context"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// step restores the version that Info describes, or deletes Key if that is zero.
type step struct {
	clientcore.ListEntry
	// access, unless it is nil, is the mode and the owner that Key gets instead of those of Info.
	access *clientcore.Attributes
	// setsOnlyAccess leaves the rest of Key as it is.
	setsOnlyAccess bool
}

func newStep(key string, info *clientcore.Info) *step {
	return &step{ListEntry: clientcore.ListEntry{Key: key, Info: *info}}
}

func isDirectoryOrRoot(key string) bool { return object.IsDirectory(key) || key == clientcore.RootKey }

// loadAccessRules compares the directories above the selection, of which the restore changes only the missing ones.
func (r *restorer) loadAccessRules(saved, current, restored []clientcore.Object) {
	final := slices.Concat(current, restored)
	// Each is a prefix of the next, except the root.
	getDepth := func(directory *clientcore.Object) int {
		if directory.Key == clientcore.RootKey {
			return 0
		}
		return len(directory.Key)
	}
	slices.SortFunc(final, func(a, b clientcore.Object) int { return getDepth(&a) - getDepth(&b) })
	rules := clientcore.NewRestoreRules(saved, final)
	inherited := rules.Current
	inherited.LimitAccess(&rules.Saved)
	isWider := rules.Saved.Mode != 0 && (rules.Current.Mode == 0 || !inherited.HasSameAccess(&rules.Current))
	if isWider || rules.Current.HasOtherOwner(&rules.Saved) || rules.HasRestrictions() {
		r.accessRules = &rules
	}
}

// applyAccessRules gives the selected key or directory the protection that its ancestors have lost.
func (r *restorer) applyAccessRules(saved *step) {
	if r.accessRules == nil || saved.Key != r.Key && saved.Key != r.Prefix {
		return
	}
	access := saved.GetAccess()
	r.accessRules.ApplyTo(saved.Key, &access)
	if !access.HasSameAccess(&saved.Attributes) {
		saved.access = &access
	}
}

// addPendingRestriction precedes each restored object, which the unchanged directory above it must protect.
func (r *restorer) addPendingRestriction(ctx context.Context) {
	if directory := r.pendingRestriction; directory != nil {
		r.pendingRestriction = nil
		r.summary.UnchangedCount--
		r.summary.RestoredCount++
		r.addChange(ctx, directory, &directory.Info)
	}
}

// addChange adds next, which replaces current. A directory that would admit more users does so only once
// it has none but the saved objects, and until then has the access that both of its versions have.
func (r *restorer) addChange(ctx context.Context, next *step, current *clientcore.Info) {
	final := next.access
	if final == nil {
		final = &next.Attributes
	}
	// A root without attributes admits everybody.
	admitsAll := next.Key == clientcore.RootKey && current.Mode == 0
	common := final.GetCommonAccess(&current.Attributes)
	if !isDirectoryOrRoot(next.Key) || current.Version == 0 || admitsAll || final.HasSameAccess(&current.Attributes) || final.HasSameAccess(&common) {
		r.addStep(ctx, next)
		return
	}
	r.openingSteps = append(r.openingSteps, *next)
	r.addStep(ctx, &step{ListEntry: clientcore.ListEntry{Key: next.Key}, access: &common, setsOnlyAccess: true})
}

// openDirectories commits the steps that addChange has deferred.
func (r *restorer) openDirectories(ctx context.Context) error {
	if r.IsDryRun {
		return nil
	}
	for steps := range slices.Chunk(r.openingSteps, directoryBatchLength) {
		if err := r.commitSteps(ctx, steps); err != nil {
			return err
		}
	}
	return nil
}
