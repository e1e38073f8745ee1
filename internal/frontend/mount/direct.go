package mount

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
	"tierstore.example/tierstore/internal/frontend/sharedcache"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

const (
	// The node of a call file is that of its directory with directNodeBit. It has no
	// state, so its descriptors outlive a crash of the worker.
	directNodeBit = 1 << 63
	// callFileSize exceeds every write, because the kernel serializes writes that extend a file.
	callFileSize = 1 << 30
)

// directServer serves the call files. See docs/direct-format.md and journal/direct-calls.md.
type directServer struct {
	*fileSystem
	// deviceNumber identifies the file system in mount tables.
	deviceNumber uint64
	outcomes     outcomeTable
	// descriptors maps a file handle to its *directDescriptor, if it needs one.
	descriptors sync.Map
	// segmentNodes maps a node to the *directSegment that it passes through.
	segmentNodes sync.Map
	peek         func(key string) (*clientcore.Object, cachelease.Lease)
	grants       *otter.Cache[string, grant]
	// parents holds the directories that handles name, by FileID.
	parents      *otter.Cache[uint64, fstree.Address]
	handleKey    []byte
	handleCipher cipher.Block
}

// directDescriptor is the state of an open call file.
type directDescriptor struct {
	// writtenGet waits for its pread.
	writtenGet atomic.Pointer[directformat.Get]
	segment    atomic.Pointer[directSegment]
}

func newDirectServer(fs *fileSystem, deviceNumber uint64) *directServer {
	s := &directServer{fileSystem: fs, deviceNumber: deviceNumber}
	fs.volume.Segments = sharedcache.NewPublisher(int(fs.volume.Store.Limits.Segments))
	s.peek = fs.volume.Store.Client.ObserveCache(fs.volume.Segments)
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

func isDirectRequest(r *request) bool {
	if r.Opcode == fusedevice.OpLookup {
		return bytes.HasPrefix(fusedevice.GetPayload[fuse.InHeader](r), []byte(directformat.FileName))
	}
	return r.NodeId&directNodeBit != 0
}

func (fs *fileSystem) serveDirect(r *request) error {
	s := fs.direct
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
	case fusedevice.OpStatfs:
		return fs.getStatistics(r)
	case fusedevice.OpGetAttr:
		fusedevice.AddOutput[fuse.AttrOut](r).Attr = getDirectAttributes(r.NodeId)
	case fusedevice.OpRelease:
		released, exists := s.descriptors.LoadAndDelete(fusedevice.GetInput[fuse.ReleaseIn](r).Fh)
		if exists {
			go s.closeSegment(released.(*directDescriptor).segment.Load())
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

func (s *directServer) serveLookup(r *request) error {
	name, _ := cutName(fusedevice.GetPayload[fuse.InHeader](r))
	at, err := s.getKnownLocation(r, r.NodeId, name)
	if err == nil {
		_, err = s.updateLocation(r, &at)
	}
	if err == nil {
		err = s.checkName(r, &at, unix.X_OK)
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
func (s *directServer) serveOpen(r *request) error {
	if r.NodeId&segmentNodeBits == segmentNodeBits {
		return s.openSegment(r)
	}
	if s.isReadOnly && fstree.IsWritable(fusedevice.GetInput[fuse.OpenIn](r).Flags) {
		return unix.EROFS
	}
	_, directory, err := s.nodes.GetNode(r.Pid, r.NodeId&^directNodeBit)
	if err == nil {
		err = s.checkSubmounts(r, directory.Key)
	}
	if err != nil {
		return err
	}
	output := fusedevice.AddOutput[fuse.OpenOut](r)
	output.Fh = s.nodes.NewHandleID()
	output.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES | fuse.FOPEN_NOFLUSH
	return nil
}

func (s *directServer) getDescriptor(handleID uint64) *directDescriptor {
	found, exists := s.descriptors.Load(handleID)
	if !exists {
		found, _ = s.descriptors.LoadOrStore(handleID, new(directDescriptor))
	}
	return found.(*directDescriptor)
}

func (s *directServer) serveIoctl(r *request) error {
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

func (s *directServer) serveWrite(r *request) error {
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
	}
	return unix.EINVAL
}

func (s *directServer) serveRead(r *request) error {
	input := fusedevice.GetInput[fuse.ReadIn](r)
	switch {
	case input.Offset == 0 && input.Size >= 8:
		*fusedevice.AddOutput[uint64](r) = s.outcomes.getEpoch()
		return nil
	case input.Offset != directformat.ReplyOffset:
		return unix.EINVAL
	}
	d := s.getDescriptor(input.Fh)
	get := d.writtenGet.Load()
	if get == nil {
		return unix.ESTALE
	}
	return s.serveGet(r, d, *get, min(int(input.Size), directformat.MaxTransferSize))
}
