// Package direct serves the call files of a mount, through which one system call gets a file or commits a whole
// transaction, and fills their segments of shared memory. docs/direct-format.md specifies both.
package direct

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/maypok86/otter/v2"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
	"tierstore.example/tierstore/internal/frontend/sharedcache"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

type (
	request = fusedevice.Request
	waiter  = fstree.Waiter
)

const (
	// The node of a call file is that of its directory with directNodeBit. It has no
	// state, so its descriptors outlive a crash of the worker.
	directNodeBit = 1 << 63
	// callFileSize exceeds every write, because the kernel serializes writes that extend a file.
	callFileSize = 1 << 30
)

// Names is the part of the mount that resolves and creates names.
type Names interface {
	// GetKnownLocation returns the location of a relative path by what the mount remembers of the directory parentID.
	GetKnownLocation(r *request, parentID uint64, path string) (kernelcache.Location, error)
	// UpdateLocation reads the directory of at, and reports whether it has changed.
	UpdateLocation(r *request, at *kernelcache.Location) (isChanged bool, _ error)
	CheckName(r *request, at *kernelcache.Location, access uint32) error
	// AddEntry answers a lookup.
	AddEntry(r *request, at *kernelcache.Location, found *fstree.Entry)
	// IsSpecial reports whether name, the last of path, does not stand for the object with that key.
	IsSpecial(path, name string) bool
	GetNewAttributes(r *request, directory *fstree.Entry, mode uint32) clientcore.Attributes
	IsProtectedFromCreate(userID uint32, directory, child *fstree.Entry) bool
	// GetListedNames returns the name that readdir shows for each entry of page, which follows the relative key after.
	// That of an internal entry is empty.
	GetListedNames(r *request, page *fstree.Listing, after string) ([]string, error)
}

// Config has the parts of the mount that a Server uses.
type Config struct {
	Volume     *volume.Volume
	Names      Names
	Nodes      *kernelcache.Table
	Cache      *kernelcache.Cache
	Device     *fusedevice.Server
	IsReadOnly bool
}

// Server serves the call files.
type Server struct {
	config   Config
	outcomes outcomeTable
	reports  reportTable
	// descriptors maps a file handle to its *callFile, if it needs one.
	descriptors sync.Map
	// segmentNodes maps a node to the *sharedSegment that it passes through.
	segmentNodes sync.Map
	peek         func(key string) (*clientcore.Object, cachelease.Lease)
	grants       *otter.Cache[string, grant]
	// parents holds the directories that handles name, by FileID.
	parents      *otter.Cache[uint64, fstree.Address]
	handleKey    []byte
	handleCipher cipher.Block
}

// callFile is the state of an open call file.
type callFile struct {
	// writtenGet waits for its pread.
	writtenGet atomic.Pointer[directformat.Get]
	// writtenQuery replaces it. A handover drops this one, and the caller then writes it again.
	writtenQuery atomic.Pointer[query]
	segment      atomic.Pointer[sharedSegment]
}

// query serves a watch or a list request with a reply of up to replySize bytes.
type query func(r *request, replySize int) error

func (s *Server) decodeQuery(kind directformat.Kind, payload []byte) (query, error) {
	if kind == directformat.KindList {
		list, err := directformat.DecodeList(payload)
		return func(r *request, replySize int) error { return s.serveList(r, list, replySize) }, err
	}
	watch, err := directformat.DecodeWatch(payload)
	return func(r *request, replySize int) error { return s.serveWatch(r, watch, replySize) }, err
}

// NewServer also sets config.Volume.Segments.
func NewServer(config Config) *Server {
	s := &Server{config: config}
	config.Volume.Segments = sharedcache.NewPublisher(int(config.Volume.Store.Limits.Segments))
	s.peek = config.Volume.Store.Client.ObserveCache(config.Volume.Segments)
	s.grants = otter.Must(&otter.Options[string, grant]{
		MaximumSize: maxGrantCount, ExpiryCalculator: otter.ExpiryCreating[string, grant](grantLifetime),
	})
	s.parents = otter.Must(&otter.Options[uint64, fstree.Address]{MaximumSize: maxParentCount})
	// Neither call can fail with a key of this length.
	s.handleKey = make([]byte, 16)
	_, _ = rand.Read(s.handleKey)
	s.handleCipher, _ = aes.NewCipher(s.handleKey)
	return s
}

// IsRequest reports whether r is for a call file, a segment or the name of one.
func IsRequest(r *request) bool {
	if r.Opcode == fusedevice.OpLookup {
		return bytes.HasPrefix(fusedevice.GetPayload[fuse.InHeader](r), []byte(directformat.FileName))
	}
	return r.NodeId&directNodeBit != 0
}

// Serve answers a request that satisfies IsRequest, except STATFS.
func (s *Server) Serve(r *request) error {
	switch r.Opcode {
	case fusedevice.OpIoctl:
		return s.serveIoctl(r)
	case fusedevice.OpWrite:
		return s.serveWrite(r)
	case fusedevice.OpRead:
		return s.serveRead(r)
	case fusedevice.OpLookup:
		return s.serveLookup(r)
	case fusedevice.OpOpen:
		return s.serveOpen(r)
	case fusedevice.OpGetAttr:
		fusedevice.AddOutput[fuse.AttrOut](r).Attr = getDirectAttributes(r.NodeId)
	case fusedevice.OpRelease:
		released, exists := s.descriptors.LoadAndDelete(fusedevice.GetInput[fuse.ReleaseIn](r).Fh)
		if exists {
			go s.closeSegment(released.(*callFile).segment.Load())
		}
	case fusedevice.OpFlush, fusedevice.OpFsync, fusedevice.OpForget, fusedevice.OpAccess:
	default:
		return unix.EOPNOTSUPP
	}
	return nil
}

func getDirectAttributes(nodeID uint64) fuse.Attr {
	if nodeID&segmentNodeBits == segmentNodeBits {
		return fuse.Attr{Ino: nodeID, Size: sharedcache.Size, Mode: unix.S_IFREG | 0o444, Nlink: 1}
	}
	return fuse.Attr{Ino: nodeID, Size: callFileSize, Mode: unix.S_IFREG | 0o666, Nlink: 1}
}

func (s *Server) serveLookup(r *request) error {
	name, _ := fusedevice.CutName(fusedevice.GetPayload[fuse.InHeader](r))
	at, err := s.config.Names.GetKnownLocation(r, r.NodeId, name)
	if err == nil {
		_, err = s.config.Names.UpdateLocation(r, &at)
	}
	if err == nil {
		err = s.config.Names.CheckName(r, &at, unix.X_OK)
	}
	if err != nil {
		return err
	}
	if !at.Parent.IsVolumeDirectory() {
		return unix.ENOENT
	} else if name != directformat.FileName {
		return s.lookupGrant(r, &at)
	}
	replyWithDirectNode(r, r.NodeId|directNodeBit)
	return nil
}

func replyWithDirectNode(r *request, nodeID uint64) {
	output := fusedevice.AddOutput[fuse.EntryOut](r)
	output.NodeId, output.Attr = nodeID, getDirectAttributes(nodeID)
}

// serveOpen relies on the kernel to refuse a writable descriptor on a read-only bind mount.
func (s *Server) serveOpen(r *request) error {
	if r.NodeId&segmentNodeBits == segmentNodeBits {
		return s.openSegment(r)
	}
	if s.config.IsReadOnly && fstree.IsWritable(fusedevice.GetInput[fuse.OpenIn](r).Flags) {
		return unix.EROFS
	}
	_, directory, err := s.config.Nodes.GetNode(r.Pid, r.NodeId&^directNodeBit)
	if err == nil {
		err = s.checkSubmounts(r, directory.Key)
	}
	if err != nil {
		return err
	}
	output := fusedevice.AddOutput[fuse.OpenOut](r)
	output.Fh = s.config.Nodes.NewHandleID()
	output.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES | fuse.FOPEN_NOFLUSH
	return nil
}

func (s *Server) getDescriptor(handleID uint64) *callFile {
	found, exists := s.descriptors.Load(handleID)
	if !exists {
		found, _ = s.descriptors.LoadOrStore(handleID, new(callFile))
	}
	return found.(*callFile)
}

func (s *Server) serveIoctl(r *request) error {
	input, payload := fusedevice.GetInput[fuse.IoctlIn](r), fusedevice.GetPayload[fuse.IoctlIn](r)
	if input.Cmd != directformat.GetIoctlCommand(len(payload)) || r.NodeId&segmentNodeBits == segmentNodeBits {
		return unix.ENOTTY
	}
	kind, err := directformat.DecodeKind(payload)
	if err != nil {
		return err
	}
	switch kind {
	case directformat.KindGet:
		get, err := directformat.DecodeGet(payload)
		if err != nil {
			return err
		}
		return s.serveGet(r, s.getDescriptor(input.Fh), get, len(payload))
	case directformat.KindWatch, directformat.KindList:
		serve, err := s.decodeQuery(kind, payload)
		if err != nil {
			return err
		}
		return serve(r, len(payload))
	case directformat.KindAttach:
		return s.serveAttach(r, s.getDescriptor(input.Fh))
	case directformat.KindReopen:
		return s.serveReopen(r, payload)
	case directformat.KindCommit:
		fusedevice.AddOutput[fuse.IoctlOut](r)
		return s.serveCommit(r, payload)
	}
	return unix.EINVAL
}

func (s *Server) serveWrite(r *request) error {
	input, payload := fusedevice.GetInput[fuse.WriteIn](r), fusedevice.GetPayload[fuse.WriteIn](r)
	fusedevice.AddOutput[fuse.WriteOut](r).Size = input.Size
	kind, err := directformat.DecodeKind(payload)
	switch {
	case err != nil:
		return err
	case input.Offset != 0:
	case kind == directformat.KindCommit:
		return s.serveCommit(r, payload)
	case kind == directformat.KindGet:
		get, err := directformat.DecodeGet(payload)
		if err == nil {
			s.getDescriptor(input.Fh).writtenGet.Store(&get)
		}
		return err
	case kind == directformat.KindWatch || kind == directformat.KindList:
		serve, err := s.decodeQuery(kind, payload)
		if d := s.getDescriptor(input.Fh); err == nil {
			d.writtenQuery.Store(&serve)
			d.writtenGet.Store(nil)
		}
		return err
	}
	return unix.EINVAL
}

func (s *Server) serveRead(r *request) error {
	input := fusedevice.GetInput[fuse.ReadIn](r)
	switch {
	case input.Offset == 0 && input.Size >= 8:
		*fusedevice.AddOutput[uint64](r) = s.outcomes.getEpoch()
		return nil
	case input.Offset >= directformat.FirstReportOffset:
		var err error
		r.Data, err = s.reports.takeReport(reportKey{input.Offset, r.Uid}, int(input.Size))
		return err
	case input.Offset != directformat.ReplyOffset:
		return unix.EINVAL
	}
	d := s.getDescriptor(input.Fh)
	get := d.writtenGet.Load()
	if serve := d.writtenQuery.Load(); get == nil && serve != nil {
		return (*serve)(r, min(int(input.Size), directformat.MaxTransferSize))
	} else if get == nil {
		return unix.ESTALE
	}
	return s.serveGet(r, d, *get, min(int(input.Size), directformat.MaxTransferSize))
}
