package direct

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// resolvedPath resolves the path of a direct call as the kernel's lookups would.
type resolvedPath struct {
	// base is the directory of the call file.
	base kernelcache.Location
	key  string
	// directory is the innermost directory that has been found, with inherited access.
	directory fstree.Entry
	// versions holds those of the directories below base, outermost first.
	versions []clientcore.Version
	// isRestricted says that some user may not search one of those directories, or base.
	isRestricted bool
	// isDirectoryAbsent says that a read after that of the file has found no directory of the same name.
	isDirectoryAbsent bool
}

func (s *Server) newPath(r *request, path string) (resolvedPath, error) {
	base, err := s.config.Names.GetKnownLocation(r, r.NodeId&^directNodeBit, path)
	if err != nil {
		return resolvedPath{}, err
	}
	if object.ValidateKey(base.Path+"/") != nil {
		return resolvedPath{}, unix.ENAMETOOLONG
	}
	end := len(base.Directory.Key)
	for name := range strings.SplitSeq(path, "/") {
		end += len(name) + 1
		if s.config.Names.IsSpecial(base.Path[:end-1], name) {
			return resolvedPath{}, unix.EXDEV
		}
	}
	return resolvedPath{base: base, key: base.Path}, nil
}

// getAddress returns the address of key, which lies under p.directory.
func (p *resolvedPath) getAddress(key string) fstree.Address {
	if len(p.versions) == 0 {
		return fstree.Address{Key: key, Ancestors: p.base.GetAddress().Ancestors}
	}
	return fstree.Address{Key: key, Ancestors: &fstree.Ancestry{FileID: p.directory.FileID, Parent: p.directory.Ancestors}}
}

// hasParent reports whether every directory of the path exists.
func (p *resolvedPath) hasParent() bool { return p.directory.Key == object.GetParent(p.key) }

// checkBase returns clientcore.ErrConflict if the base of p may have moved since it was last read.
func (s *Server) checkBase(r *request, p *resolvedPath) error {
	isChanged, err := s.config.Names.UpdateLocation(r, &p.base)
	if isChanged {
		return clientcore.ErrConflict
	}
	return err
}

// confirmRefusal follows a walk that has not found the file of p. The walk has looked for
// subdirectories under the key of the base, which a rename may have changed since checkBase.
func (s *Server) confirmRefusal(r *request, p *resolvedPath) error {
	switch {
	case p.base.Parent.ID == kernelcache.RootNodeID || object.GetParent(p.key) == p.base.Directory.Key:
		return nil
	case r.State != nil:
		// A suspension would answer with its earlier state of the base.
		return new(backend.MissError)
	}
	return s.checkBase(r, p)
}

// walk checks the directories of p, as far as they exist.
func (s *Server) walk(r *request, p *resolvedPath) error {
	if err := s.checkBase(r, p); err != nil {
		return err
	}
	p.directory = p.base.Directory
	for {
		err := permission.CheckAccess(&r.Caller, p.directory.Key, &p.directory.Info, unix.X_OK)
		p.isRestricted = p.isRestricted || p.directory.GetMode()&0o111 != 0o111
		nameLength := strings.IndexByte(p.key[len(p.directory.Key):], '/')
		if err != nil || nameLength < 0 {
			return err
		}
		isFound, err := s.enterDirectory(r, p, p.key[:len(p.directory.Key)+nameLength])
		if !isFound {
			return err
		}
	}
}

// enterDirectory moves p.directory to its child with the key path and a slash, if that exists.
func (s *Server) enterDirectory(r *request, p *resolvedPath, path string) (isFound bool, _ error) {
	found, err := s.config.Volume.Store.FetchPath(r, path, false)
	switch {
	case errors.Is(err, unix.ENOENT) && len(s.config.Volume.FindDirtyFiles(path, 0)) > 0:
		// A lookup would find a new file that is not yet committed.
		return false, unix.EXDEV
	case errors.Is(err, unix.ENOENT):
		return false, nil
	case err != nil:
		return false, err
	case fstree.GetMode(found.Key, &found.Info)&unix.S_IFMT == unix.S_IFLNK:
		return false, unix.EXDEV
	case !fstree.IsDirectoryKey(found.Key):
		return false, unix.ENOTDIR
	}
	child := s.config.Volume.NewEntry(p.getAddress(found.Key), found.Info)
	child.InheritAccess(child.Key, &p.directory.Attributes)
	p.directory, p.versions = child, append(p.versions, found.Version)
	return true, nil
}

// resolveDirectory returns the directory that p, which has been walked, names. It returns clientcore.ErrConflict if the
// directories of p have changed since, because the result may then lie in another one.
func (s *Server) resolveDirectory(r *request, p *resolvedPath) (fstree.Entry, error) {
	entered, repeated := *p, resolvedPath{base: p.base, key: p.key}
	var isFound bool
	var err error
	if p.hasParent() {
		isFound, err = s.enterDirectory(r, &entered, p.key)
	}
	if walkErr := s.walk(r, &repeated); walkErr != nil {
		return fstree.Entry{}, walkErr
	} else if !slices.Equal(repeated.versions, p.versions) {
		return fstree.Entry{}, clientcore.ErrConflict
	} else if !isFound {
		return fstree.Entry{}, cmp.Or[error](err, unix.ENOENT)
	}
	return entered.directory, nil
}

// resolvePath returns the entry of file, a state of p.key that was read before this call. Its
// Version is zero if it is absent. After clientcore.ErrConflict the caller must start again.
func (s *Server) resolvePath(r *request, p *resolvedPath, file *clientcore.Info) (fstree.Entry, error) {
	err := s.walk(r, p)
	if err == nil && !p.hasParent() || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.EACCES) {
		err = cmp.Or(s.confirmRefusal(r, p), err)
	}
	switch {
	case err != nil:
		return fstree.Entry{}, err
	case !p.hasParent():
		return fstree.Entry{Tree: s.config.Volume, Key: p.key}, nil
	case file.Version == 0:
		err = s.refuseDirectory(r, p)
	case fstree.GetMode(p.key, file)&unix.S_IFMT != unix.S_IFREG:
		err = unix.EXDEV
	default:
		err = s.confirmFile(r, p, file.Version)
	}
	found := s.config.Volume.NewEntry(p.getAddress(p.key), *file)
	found.InheritAccess(p.key, &p.directory.Attributes)
	return found, err
}

func (s *Server) refuseDirectory(r *request, p *resolvedPath) error {
	if p.isDirectoryAbsent {
		return nil
	}
	directory, err := s.config.Volume.Store.FetchOrMiss(r, p.key+"/")
	if err == nil && directory.Exists() {
		return unix.EISDIR
	}
	return err
}

// confirmFile shows that the file had version under the directories that p has checked. One that
// is older than the file was there when the file was read. A newer one needs a second read.
func (s *Server) confirmFile(r *request, p *resolvedPath, version clientcore.Version) error {
	for _, directoryVersion := range p.versions {
		if directoryVersion <= version {
			continue
		}
		current, isFresh := s.config.Volume.Store.GetCached(p.key)
		if !isFresh {
			if r.State != nil {
				return new(backend.MissError)
			}
			var err error
			current, err = s.config.Volume.Store.Fetch(r, p.key)
			if err != nil {
				return err
			}
		}
		if current.Version != version {
			return clientcore.ErrConflict
		}
		break
	}
	return nil
}
