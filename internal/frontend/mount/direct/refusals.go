package direct

import (
	"errors"
	"strings"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/directformat"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// requireRefusal returns the conditions under which a read of the record's path fails with the errno in its operand,
// or ECANCELED if it no longer does.
func (s *Server) requireRefusal(r *request, record *directformat.Record) (conditions []clientcore.Condition, _ error) {
	p, err := s.newPath(r, record.Path)
	if err == nil {
		var file *clientcore.Info
		conditions, file, err = s.requireSamePath(r, &p)
		if err != nil {
			return nil, err
		}
		var found fstree.Entry
		found, err = s.resolvePath(r, &p, file)
		if err == nil && found.Version != 0 {
			err = permission.CheckAccess(&r.Caller, p.key, &found.Info, unix.R_OK)
		}
	}
	switch {
	case errors.Is(err, unix.Errno(record.Operand)):
		return conditions, nil
	case err == nil || isPathRefusal(err):
		return nil, unix.ECANCELED
	}
	return nil, err
}

// requireSamePath returns conditions on the type, mode and owner of each name of p, and the state of p.key.
func (s *Server) requireSamePath(r *request, p *resolvedPath) (conditions []clientcore.Condition, file *clientcore.Info, _ error) {
	key := p.base.Directory.Key
	reads := []clientcore.ReadRequest{{Key: s.config.Volume.Store.GetStoredKey(key)}}
	for name := range strings.SplitSeq(p.key[len(key):], "/") {
		reads = append(reads, clientcore.ReadRequest{Key: key + name + "/"}, clientcore.ReadRequest{Key: key + name})
		key += name + "/"
	}
	results, err := s.config.Volume.Store.Client.ReadMany(r.GetContext(), reads...)
	if err != nil {
		return nil, nil, err
	}
	for index, read := range reads {
		condition := clientcore.IfAbsent(read.Key)
		if results[index].Exists() {
			condition = clientcore.IfAccess(read.Key, results[index].Info)
		}
		conditions = append(conditions, condition)
	}
	return conditions, &results[len(results)-1].Info, nil
}
