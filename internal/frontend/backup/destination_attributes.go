package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// loadKeptAttributes reads the attributes that a mount can set on an empty destination directory. Its other
// extended attributes are state of the store, such as the mark of a deletion, which the entry replaces.
func (r *restorer) loadKeptAttributes(ctx context.Context) error {
	if r.destination != "" && !object.IsDirectory(r.destination) {
		return nil
	}
	directory, err := r.client.Stat(ctx, cmp.Or(r.destination, clientcore.RootKey))
	if errors.Is(err, clientcore.ErrNotFound) {
		return nil
	}
	for _, attribute := range directory.Extended {
		if strings.HasPrefix(attribute.Name, "user.") || strings.HasPrefix(attribute.Name, "trusted.") {
			r.keptAttributes = append(r.keptAttributes, attribute)
		}
	}
	return err
}

// addKeptAttributes adds to the Put of the destination those of keptAttributes whose names it lacks.
func (r *restorer) addKeptAttributes(attributes *clientcore.Attributes, mask *clientcore.AttributeMask) error {
	if len(r.keptAttributes) == 0 {
		return nil
	}
	merged := clientcore.Attributes{Extended: r.keptAttributes}
	merged.Merge(&clientcore.Attributes{Extended: attributes.Extended}, 0)
	if size := merged.GetExtendedSize(); size > object.MaxAttributesSize {
		return fmt.Errorf("the existing and the saved attributes of directory %q have %d bytes, limit %d; pass --overwrite to replace the existing ones: %w",
			r.destination, size, object.MaxAttributesSize, clientcore.ErrConflict)
	}
	attributes.Extended = merged.Extended
	*mask |= merged.GetCopyMask() & object.IgnoreAttributeCount
	return nil
}
