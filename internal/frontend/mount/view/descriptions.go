package view

import (
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
)

// dropUnmodifiedMark returns info without object.UnmodifiedAttribute if changes has changed the content. Either may be nil.
// A renamed file is committed as one Put with all of its attributes, from which the executor cannot tell that.
func dropUnmodifiedMark(info *clientcore.Info, changes *backend.WriteBuffer) *clientcore.Info {
	if info == nil || changes == nil || changes.FirstChangeAt == 0 {
		return info
	}
	changed := *info
	changed.Merge(&clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{{Name: object.UnmodifiedAttribute, Remove: true}}}, 0)
	return &changed
}
