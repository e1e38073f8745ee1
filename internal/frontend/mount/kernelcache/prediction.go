package kernelcache

import (
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// The kernel sends a path one name at a time, and does not say what it is for. The
// predictions here choose what a lookup reads ahead, and change no result.
const (
	// A file's lookup lowers its directory's readScore by one, and an open for
	// reading raises it by readGain. An open for writing lowers it by writeLoss,
	// because with O_CREAT it waits for all first lookups in the directory.
	readGain, writeLoss, maxReadScore = 2, 8, 16
	viewHistoryCount                  = 256
)

// lookupHistory describes the latest calls in a directory.
type lookupHistory struct {
	didLookupFindFile atomic.Bool
	readScore         atomic.Int32
}

func (h *lookupHistory) addReadScore(delta int32) {
	h.readScore.Store(min(max(h.readScore.Load()+delta, -maxReadScore), maxReadScore))
}

func (h *lookupHistory) recordLookup(child *Node) {
	isFile := child.FileType != unix.S_IFDIR
	if h.didLookupFindFile.Load() != isFile {
		h.didLookupFindFile.Store(isFile)
	}
	if isFile {
		h.addReadScore(-1)
	}
}

func (h *lookupHistory) recordOpen(flags uint32) {
	if fstree.CanChangeFile(flags) {
		h.addReadScore(-writeLoss)
	} else {
		h.addReadScore(readGain)
	}
}

// PredictRead guesses whether a read will follow the lookup of a file.
func (h *lookupHistory) PredictRead() bool { return h.readScore.Load() > 0 }

// PredictFile guesses whether name is an existing file.
func (t *Table) PredictFile(parent *Node, name string) bool {
	return parent.History.predictFile(t.GetChild(parent, name))
}

// predictFile takes the node that the kernel has for the name, or nil.
func (h *lookupHistory) predictFile(child *Node) bool {
	if child != nil {
		return child.FileType != unix.S_IFDIR
	}
	return h.didLookupFindFile.Load()
}

// RecordMiss follows a lookup of an absent name.
func (h *lookupHistory) RecordMiss() { h.didLookupFindFile.Store(false) }
