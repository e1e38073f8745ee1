package fstree

import (
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// Record is the result of reading one key. It may belong to the client's cache, and does not change.
type Record clientcore.Object

// GetObject returns s, which may be nil, as the type of the client.
func (s *Record) GetObject() *clientcore.Object { return (*clientcore.Object)(s) }

// Exists reports whether the key was found.
func (s *Record) Exists() bool { return s.GetObject().Exists() }

// HasContent reports whether the bytes are readable without another lookup.
func (s *Record) HasContent() bool { return readpass.HasContent(s.GetObject()) }

// IsComplete reports whether s.Data is the whole file.
func (s *Record) IsComplete() bool { return readpass.IsComplete(s.GetObject()) }

// IsReplacedBy reports whether current is another file or replaced the whole content.
func (s *Record) IsReplacedBy(current *Record) bool {
	return readpass.IsReplacedBy(s.GetObject(), current.GetObject())
}

// RequireExisting turns an absent result into ENOENT.
func RequireExisting(result *Record, err error) (*Record, error) {
	if err == nil && !result.Exists() {
		return nil, unix.ENOENT
	}
	return result, err
}

// FetchFunction is volume.fetch or a variant of it.
type FetchFunction func(w Waiter, key string) (*Record, error)
