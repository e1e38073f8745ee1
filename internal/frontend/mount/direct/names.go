package direct

import (
	"crypto/rand"
	"encoding/binary"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
)

const (
	grantLifetime = 10 * time.Second
	// These bound Server.grants and Server.parents.
	maxGrantCount, maxParentCount = 1 << 14, 1 << 16
)

// grant is what a secret name lets one user open: a segment, or else the file at.
type grant struct {
	userID      uint32
	directoryID uint64
	segment     *sharedSegment
	at          fstree.Address
}

func (s *Server) addGrant(r *request, g grant) string {
	g.userID, g.directoryID = r.Uid, r.NodeId&^directNodeBit
	name := directformat.FileName + "." + rand.Text()
	s.grants.Set(name, g)
	return name
}

func (s *Server) lookupGrant(r *request, at *kernelcache.Location) error {
	g, exists := s.grants.GetIfPresent(at.Name)
	if !exists || g.userID != r.Uid || g.directoryID != r.NodeId {
		return unix.ENOENT
	} else if g.segment != nil {
		replyWithDirectNode(r, g.segment.ID|segmentNodeBits)
		return nil
	}
	found, err := s.config.Volume.Stat(r, g.at)
	if err == nil {
		err = found.ResolveAccess(r)
	}
	if err == nil {
		s.config.Names.AddEntry(r, at, &found)
	}
	return err
}

// newHandle encrypts the FileIDs of found and of its directory, and remembers where that is.
func (s *Server) newHandle(found *fstree.Entry) (handle directformat.Handle) {
	at := found.GetAddress()
	if at.Ancestors != nil {
		_, isKnown := s.parents.GetIfPresent(at.GetParentID())
		if !isKnown {
			s.parents.Set(at.GetParentID(), at.GetParent())
		}
	}
	binary.LittleEndian.PutUint64(handle[:], at.FileID)
	binary.LittleEndian.PutUint64(handle[8:], at.GetParentID())
	s.handleCipher.Encrypt(handle[:], handle[:])
	return handle
}

func (s *Server) serveReopen(r *request, payload []byte) error {
	reopen, err := directformat.DecodeReopen(payload)
	if err != nil {
		return err
	}
	s.handleCipher.Decrypt(reopen.Handle[:], reopen.Handle[:])
	name := reopen.Path[len(object.GetParent(reopen.Path)):]
	at := fstree.Address{Key: s.config.Volume.Store.Prefix + name, FileID: binary.LittleEndian.Uint64(reopen.Handle[:])}
	if at.FileID != reopen.FileID {
		return unix.ESTALE
	}
	parent, isKnown := s.parents.GetIfPresent(binary.LittleEndian.Uint64(reopen.Handle[8:]))
	if isKnown {
		at.Key, at.Ancestors = parent.Key+name, &fstree.Ancestry{FileID: parent.FileID, Parent: parent.Ancestors}
	}
	_, err = fstree.RequireExisting(s.config.Volume.Store.Resolve(r, &at, s.config.Volume.Store.Fetch))
	if err != nil {
		return fstree.StaleIfAbsent(err)
	}
	setReply(r, []byte(s.addGrant(r, grant{at: at})))
	return nil
}

// setReply answers an ioctl or a read.
func setReply(r *request, reply []byte) {
	if r.Opcode == fusedevice.OpIoctl {
		fusedevice.AddOutput[fuse.IoctlOut](r).Result = int32(len(reply))
	}
	r.Data = reply
}
