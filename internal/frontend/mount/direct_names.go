package mount

import (
	"crypto/rand"
	"encoding/binary"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

const (
	grantLifetime = 10 * time.Second
	// These bound directServer.grants and directServer.parents.
	maxGrantCount, maxParentCount = 1 << 14, 1 << 16
)

// grant is what a secret name lets one user open: a segment, or else the file at.
type grant struct {
	userID      uint32
	directoryID uint64
	segment     *directSegment
	at          address
}

func (s *directServer) addGrant(r *request, g grant) string {
	g.userID, g.directoryID = r.Uid, r.NodeId&^directNodeBit
	name := directformat.FileName + "." + rand.Text()
	s.grants.Set(name, g)
	return name
}

func (s *directServer) lookupGrant(r *request, at *location) error {
	g, exists := s.grants.GetIfPresent(at.name)
	if !exists || g.userID != r.Uid || g.directoryID != r.NodeId {
		return unix.ENOENT
	} else if g.segment != nil {
		replyWithDirectNode(r, g.segment.ID|segmentNodeBits)
		return nil
	}
	found, err := s.volume.stat(r, g.at)
	if err == nil {
		err = found.inheritAccess(r)
	}
	if err == nil {
		s.addEntry(r, at, &found)
	}
	return err
}

// newHandle encrypts the FileIDs of found and of its directory, and remembers where that is.
func (s *directServer) newHandle(found *entry) (handle directformat.Handle) {
	at := found.getAddress()
	if at.ancestors != nil {
		_, isKnown := s.parents.GetIfPresent(at.getParentID())
		if !isKnown {
			s.parents.Set(at.getParentID(), at.getParent())
		}
	}
	binary.LittleEndian.PutUint64(handle[:], at.fileID)
	binary.LittleEndian.PutUint64(handle[8:], at.getParentID())
	s.handleCipher.Encrypt(handle[:], handle[:])
	return handle
}

func (s *directServer) serveReopen(r *request, payload []byte) error {
	reopen, err := directformat.DecodeReopen(payload)
	if err != nil {
		return err
	}
	s.handleCipher.Decrypt(reopen.Handle[:], reopen.Handle[:])
	name := reopen.Path[len(object.GetParent(reopen.Path)):]
	at := address{key: s.volume.prefix + name, fileID: binary.LittleEndian.Uint64(reopen.Handle[:])}
	if at.fileID != reopen.FileID {
		return unix.ESTALE
	}
	parent, isKnown := s.parents.GetIfPresent(binary.LittleEndian.Uint64(reopen.Handle[8:]))
	if isKnown {
		at.key, at.ancestors = parent.key+name, &ancestry{parent.fileID, parent.ancestors}
	}
	_, err = requireExisting(s.volume.resolve(r, &at, s.volume.fetch))
	if err != nil {
		return staleIfAbsent(err)
	}
	replyToIoctl(r, []byte(s.addGrant(r, grant{at: at})))
	return nil
}

func replyToIoctl(r *request, reply []byte) {
	fusedevice.AddOutput[fuse.IoctlOut](r).Result = int32(len(reply))
	r.Data = reply
}
