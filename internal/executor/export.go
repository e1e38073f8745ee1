package executor

import (
	"bytes"
	"time"
)

// Export returns a page of the store's checkpoint for Import at another
// replica. An empty page is the last.
func (e *Executor) Export(now time.Duration, cursor Cursor) (pairs []Pair, err error) {
	v, err := e.getSession(now, cursor, Latest)
	if err != nil {
		return nil, err
	}
	size := 0
	err = readPrefix(v.snapshot, "", cursor.After+"\x00", func(key, value []byte) (bool, error) {
		pairs = append(pairs, Pair{bytes.Clone(key), bytes.Clone(value)})
		size += len(key) + len(value)
		return size < pageSize, nil
	})
	if err != nil {
		return nil, e.wrapReadError(err)
	}
	if len(pairs) == 0 {
		e.EndSession(cursor.Session)
	}
	return pairs, nil
}

// Import writes a page of Export to a store that was empty before the first.
// Open refuses the store until the empty last page is imported.
func Import(store Store, pairs []Pair) error {
	if len(pairs) > 0 {
		return store.Write(append(pairs, Pair{[]byte(importKey), []byte{1}}))
	}
	if err := store.Write([]Pair{{Key: []byte(importKey)}}); err != nil {
		return err
	}
	return store.Flush()
}
