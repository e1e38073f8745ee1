package clientcore

import (
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/namespace"
)

// NewExplicitPut is Put for a key that a user has named. A directory that it stores is no mere parent, and so outlasts its last key.
// Code that copies or moves an object uses Put, and keeps the attributes of its source.
func NewExplicitPut(key string, value Value) Mutation {
	put := Put(key, value)
	put.isExplicit = object.IsDirectory(key) && value.GetSize() == 0
	return put.WithAttributes(Attributes{}, 0)
}

// addExplicitMark leaves attributes unchanged if their mode already tells the directory from an implicit one.
func addExplicitMark(attributes *Attributes) {
	if attributes.Mode == 0 {
		attributes.Extended = append(slices.Clip(attributes.Extended), ExtendedAttribute{Name: namespace.ExplicitAttribute})
	}
}
