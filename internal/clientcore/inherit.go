package clientcore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// ReadAncestors describes the existing directories above key, outermost first. The root
// has the key RootKey. Outside the credential's prefix, only Version, Mode, UID and GID are set.
func (v *readScope) ReadAncestors(ctx context.Context, key string) ([]Object, error) {
	requests := []ReadRequest{{Key: RootKey}}
	for parent := range object.IterateParents(key) {
		requests = append(requests, ReadRequest{Key: parent})
	}
	ancestors, err := v.ReadMany(ctx, requests...)
	if err != nil {
		return nil, fmt.Errorf("read the directories above key %q: %w", key, err)
	}
	return slices.DeleteFunc(ancestors, func(ancestor Object) bool { return !ancestor.Exists() }), nil
}

// InheritAccess sets Mode, UID and GID in attributes, which are those of key, to what a
// mount shows. It changes nothing if key has a mode or no directory above it has one.
func (v *readScope) InheritAccess(ctx context.Context, key string, attributes *Attributes) error {
	if attributes.Mode != 0 {
		return nil
	}
	ancestors, err := v.ReadAncestors(ctx, key)
	for _, ancestor := range slices.Backward(ancestors) {
		attributes.InheritAccess(key, &ancestor.Attributes)
	}
	return err
}

// keepInheritedAccess is InheritAccess for source, unless destination inherits the same.
func (c *Client) keepInheritedAccess(ctx context.Context, source, destination string, attributes *Attributes) error {
	before, after := *attributes, *attributes
	err := cmp.Or(c.InheritAccess(ctx, source, &before), c.InheritAccess(ctx, destination, &after))
	if !before.HasSameAccess(&after) {
		*attributes = before
	}
	return err
}

// RootKey holds the attributes of the root directory, which has no marker.
const RootKey = clientwire.RootKey
