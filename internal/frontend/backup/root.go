package backup

import (
	"context"
	"errors"
	"fmt"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// savedRoot is the root directory in a backup of the whole store.
type savedRoot struct {
	attributes object.Attributes
	// hasOnlyAccess is set if an earlier release has omitted its times and extended attributes.
	hasOnlyAccess bool
}

// setSavedRoot adds root to a header whose ancestors have its access. Format 2 has the times in the
// counts of its header, which no release reads, and has no field for extended attributes.
func setSavedRoot(header *record, root *object.Attributes) {
	if header.kind == kindHeader && len(root.Extended) == 0 {
		header.summary.ObjectCount, header.summary.ObjectBytes = root.AccessTime, root.ModifyTime
		return
	}
	header.kind, header.root = kindOrderedHeader, []object.Attributes{*root}
}

// getSavedRoot returns nil if the root of the header's store had no attributes.
func getSavedRoot(header *record) *savedRoot {
	if len(header.root) > 0 {
		return &savedRoot{attributes: header.root[0]}
	}
	var root savedRoot
	hasAccess := len(header.ancestors) > 0 && header.ancestors[0].key == clientcore.RootKey
	if hasAccess {
		root.attributes = header.ancestors[0].attributes
	}
	root.attributes.AccessTime, root.attributes.ModifyTime = header.summary.ObjectCount, header.summary.ObjectBytes
	root.hasOnlyAccess = root.attributes.AccessTime == 0 && root.attributes.ModifyTime == 0
	if root.hasOnlyAccess && !hasAccess {
		return nil
	}
	return &root
}

// closeRoot precedes the entries, and leaves the root only the access that it has both now and in the backup.
func (r *restorer) closeRoot(ctx context.Context) error {
	if r.root.attributes.Mode == 0 {
		return nil
	}
	current, err := r.client.Stat(ctx, clientcore.RootKey)
	if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
		return err
	}
	access := r.root.attributes.GetAccess()
	if current.Mode != 0 && r.mayOverwrite {
		access = access.GetCommonAccess(&current.Attributes)
	}
	return r.commitRoot(ctx, newRootPut(access, object.SetAccess).WithSameIdentity())
}

// restoreRoot follows the entries, each of which may change the time of the root.
func (r *restorer) restoreRoot(ctx context.Context) error {
	if r.root.hasOnlyAccess {
		return r.commitRoot(ctx, newRootPut(r.root.attributes, object.SetAccess).WithSameIdentity())
	}
	attributes, mask := r.root.attributes, r.root.attributes.GetCopyMask()
	if attributes.Mode == 0 {
		mask &^= object.SetAccess
	}
	if err := r.addKeptAttributes(&attributes, &mask); err != nil {
		return err
	}
	return r.commitRoot(ctx, newRootPut(attributes, mask))
}

func newRootPut(attributes clientcore.Attributes, mask clientcore.AttributeMask) clientcore.Mutation {
	return clientcore.Put(clientcore.RootKey, clientcore.Value{}).WithAttributes(attributes, mask)
}

func (r *restorer) commitRoot(ctx context.Context, put clientcore.Mutation) error {
	newMutations := func(string, int64) []clientcore.Mutation { return []clientcore.Mutation{put} }
	if err := r.commitMutations(ctx, []string{clientcore.RootKey}, newMutations); err != nil {
		return fmt.Errorf("restore the root directory: %w", err)
	}
	return nil
}
