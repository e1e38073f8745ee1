package s3

import (
	"errors"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

const (
	modeOtherRead   = 0o004
	modePermissions = 0o777
	modeRegular     = 0o100000
)

// getPrivateAccess returns the owner and permissions of source as those of a regular file,
// or zero attributes if every user may read source.
func (r *request) getPrivateAccess(source *clientcore.Object) (clientcore.Attributes, error) {
	access := getAccess(&source.Info)
	err := r.store.InheritAccess(r.Context(), source.Key, &access)
	if access.Mode == 0 || access.Mode&modeOtherRead != 0 {
		return clientcore.Attributes{}, err
	}
	access.Mode = modeRegular | access.Mode&modePermissions
	return access, err
}

// planCopyAccess returns the owner and mode for the request's object, given getPrivateAccess of
// its source, and the conditions under which they apply. A new file stays as private as its
// source, and so does one that replaces a special file. Any other keeps its own.
func (r *request) planCopyAccess(access clientcore.Attributes) (clientcore.Attributes, []clientcore.Condition, error) {
	key := r.getStoreKey()
	if access.Mode == 0 || object.IsDirectory(key) {
		return clientcore.Attributes{}, nil, nil
	}
	replaced, err := r.store.Stat(r.Context(), key)
	if errors.Is(err, clientcore.ErrNotFound) || err == nil && !replaced.PassesOnAccess() {
		return access, []clientcore.Condition{clientcore.IfVersion(key, replaced.Version)}, nil
	}
	// A Put of a special file changes the FileID.
	return clientcore.Attributes{}, []clientcore.Condition{clientcore.IfFileID(key, replaced.FileID)}, err
}

func getAccess(info *clientcore.Info) clientcore.Attributes {
	return clientcore.Attributes{Mode: info.Mode, UID: info.UID, GID: info.GID}
}
