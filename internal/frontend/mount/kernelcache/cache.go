// Package kernelcache tracks what the kernel keeps of the mount: inodes, their sizes and their pages.
//
// A Table has the inodes, which it calls nodes, and their open files. It chooses the node of each lookup
// so that a node has one content. A Cache corrects the sizes and pages that the kernel uses without
// a request. Neither decodes a FUSE message or reads a write buffer: the interfaces in this file do that.
package kernelcache

import (
	"context"
	"sync"
	"sync/atomic"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
	"tierstore.example/tierstore/internal/frontend/mount/writebehind"
)

// Caller is the thread that waits for the reply to a request.
type Caller interface {
	readpass.Caller
	// GetContext must be called before blocking, and only then.
	GetContext() context.Context
	// GetCall inspects the thread. If the right reply depends on its system call, the request must fail with the error.
	GetCall() (callers.Call, error)
}

// Kernel sends notifications. fusedevice.Server implements it, and describes the methods.
type Kernel interface {
	InvalidateAttributes(nodeID uint64)
	InvalidatePages(nodeID uint64, offset, length int64)
	GrowSize(nodeID uint64, size int64)
	HasPage(ctx context.Context, nodeID uint64, offset int64) bool
	PruneNodes(nodeIDs []uint64)
	CallKernel(call func())
	WaitForReleases(ctx context.Context, nodeIDs []uint64) error
}

// Handle is a descriptor of the volume. Only the result of GetContent changes.
type Handle interface {
	GetOpenerThreadID() uint32
	GetPass() *readpass.Pass
	GetPageState() *PageState
	GetContent() Content
}

// Content is what a descriptor sees: the committed file with this mount's in-place changes, or one
// uncommitted rewrite. Equal values are the same content. Only FollowRename blocks.
type Content interface {
	// IsDirty reports whether there are uncommitted changes.
	IsDirty() bool
	// HasRewrites reports whether the uncommitted rewrites of other descriptors will replace this content.
	HasRewrites() bool
	GetLocation() (key string, fileID uint64)
	// GetPublishedInfo returns the latest committed state that the mount knows.
	GetPublishedInfo() clientcore.Info
	// ApplyChanges returns committed with the uncommitted size. Its generation is zero if the changes replace the content.
	ApplyChanges(committed clientcore.Info) clientcore.Info
	// FollowRename updates the location.
	FollowRename(w fstree.Waiter)
}

// PageSource reads the file of one request for pages.
type PageSource interface {
	// FetchCurrent returns the current committed version.
	FetchCurrent() (*fstree.Record, error)
	// ReadChosen reads the version that choose returns for the current one, with the uncommitted changes of that version.
	ReadChosen(read *readpass.Read, choose func(current *clientcore.Object) (*clientcore.Object, error)) ([]byte, readpass.Source, error)
	ReadVersion(version *fstree.Record, requested readpass.Range) ([]byte, error)
}

// PageState is what the cache records of one Handle.
type PageState struct {
	// isBypassing says that the descriptor cannot read the pages of a mapping.
	isBypassing atomic.Bool
	// isSwitched says that this depends on the O_DIRECT that the mount has set.
	isSwitched atomic.Bool
	// polled is nil until a poll has found the node's mappings outdated.
	polled atomic.Pointer[polledMappings]
	// isStatWaiting says that its opener is in WaitForOlderMappers.
	isStatWaiting atomic.Bool
}

// Code implements codec.Message.
func (s *PageState) Code(c *codec.Coder) { codec.Atomic(c, codec.Bool, &s.isBypassing, &s.isSwitched) }

// Trees describes the namespaces whose objects the nodes stand for.
type Trees struct {
	// Volume has the root, whose key is Prefix. Views is the directory ViewsName in the root.
	Volume, Views     fstree.Tree
	Prefix, ViewsName string
	ViewsFileID       uint64
	// OnDirectoryMove follows the discovery that a directory of Volume has been renamed.
	OnDirectoryMove func(source, target fstree.Address)
	// AdaptHandle returns nil for a descriptor that is not of Volume.
	AdaptHandle   func(fstree.Descriptor) Handle
	IsControlFile func(fstree.Descriptor) bool
}

// Config describes the mount of a Cache.
type Config struct {
	// Context ends when the mount does.
	Context context.Context
	Client  *writebehind.Client
	Kernel  Kernel
	// Background work holds BackgroundMutex for reading.
	BackgroundMutex *sync.RWMutex
	MountPoint      string
	DeviceNumber    uint64
}

// Cache keeps the sizes and pages that the kernel has cached for the nodes of a table from causing a wrong answer.
type Cache struct {
	config      Config
	nodes       *Table
	mountPoints mountPointCache
	// undroppedReadCount is the total length of each pageCache.undropped.
	undroppedReadCount atomic.Int64
}

// New starts no goroutine.
func New(nodes *Table, config Config) *Cache {
	return &Cache{config: config, nodes: nodes}
}
