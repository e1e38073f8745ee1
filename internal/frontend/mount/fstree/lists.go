package fstree

import "slices"

// AppendWithStorage is append, and uses storage instead of an allocation if list is empty.
func AppendWithStorage[T any](list []T, element T, storage *[1]T) []T {
	if len(list) == 0 {
		list = storage[:0]
	}
	return append(list, element)
}

// RemoveFromIndex deletes an entry whose list becomes empty.
func RemoveFromIndex[Key, Value comparable](index map[Key][]Value, key Key, removed Value) {
	values := slices.DeleteFunc(index[key], func(other Value) bool { return other == removed })
	if len(values) > 0 {
		index[key] = values
	} else {
		delete(index, key)
	}
}
