package view

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/clientcore"
)

// UnboundViewPrefix starts the random name of a view whose programs do not know that they are in one.
const UnboundViewPrefix = "unbound-batch-"

// ErrViewPathStored fails such a view if a file or link gets its name, because that path ends with the commit.
var ErrViewPathStored = errors.New("would contain the temporary path of the transaction")

// checkViewName fails the view if data, which follows tail in the file at key, has the view's name.
// It advances tail, and requires t.mutex.
func (t *Transaction) checkViewName(key string, tail *[]byte, data []byte) error {
	if !strings.HasPrefix(t.name, UnboundViewPrefix) {
		return nil
	}
	text := slices.Concat(*tail, data)
	*tail = bytes.Clone(text[max(0, len(text)-len(t.name)):])
	if !bytes.Contains(text, []byte(t.name)) {
		return nil
	}
	return t.checkWrite(fmt.Errorf("%q %w: %w", strings.TrimPrefix(key, t.volume.Store.Prefix), ErrViewPathStored, clientcore.ErrInvalid))
}
