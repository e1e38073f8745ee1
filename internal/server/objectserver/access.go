package objectserver

import (
	"fmt"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// adminPrefix starts the keys of secrets and of the revocation list.
const adminPrefix = clientwire.ReservedPrefix + "admin/"

func isHidden(credential *security.Credential, key string) bool {
	return !credential.Admin && strings.HasPrefix(key, adminPrefix)
}

// checkReadable returns an error unless the caller may read key, or list it as a
// prefix. An internal key counts as the name that follows its area. That name is its
// writer's prefix and a suffix without a slash. Every prefix ends in a slash, so none
// can match a part of the suffix.
func checkReadable(request *transport.Request, key string) error {
	if isHidden(request.Credential, key) {
		return fmt.Errorf("key %q needs an administrator's credential: %w", key, object.ErrPermission)
	}
	prefix := request.Credential.Prefix
	if prefix == "" {
		return nil
	}
	// A key that stops short of an internal key's name would list other callers' keys.
	name, isComplete := key, key != clientwire.ReservedPrefix[:min(len(key), len(clientwire.ReservedPrefix))]
	if area, isReserved := strings.CutPrefix(key, clientwire.ReservedPrefix); isReserved {
		_, name, isComplete = strings.Cut(area, "/")
	}
	if !isComplete || !strings.HasPrefix(name, prefix) {
		return fmt.Errorf("key %q is outside the credential's prefix %q: %w", key, prefix, object.ErrPermission)
	}
	return nil
}

// isAbovePrefix reports whether key describes a directory above a credential's prefix.
// The objects under the prefix inherit its mode and owner, so the credential may read those.
func isAbovePrefix(key, prefix string) bool {
	if prefix == "" {
		return false
	}
	return key == clientwire.RootKey || key != prefix && object.IsDirectory(key) && strings.HasPrefix(prefix, key)
}

// redactInfo returns what a credential may know of a directory above its prefix.
func redactInfo(info *object.Info) object.Info {
	attributes := object.Attributes{Mode: info.Mode, UID: info.UID, GID: info.GID}
	return object.Info{Version: info.Version, Attributes: attributes}
}

// checkRead returns an error unless the caller may run read.
func checkRead(request *transport.Request, read *clientwire.Read) error {
	if read.Length == 0 && !read.NeedsLayout && isAbovePrefix(read.Key, request.Credential.Prefix) {
		return nil
	}
	if parseWiderSessionKey(read.Key, request.Credential.Prefix) != "" || isFileLockKey(read.Key) || read.Key == object.TimeJumpsKey {
		return object.ValidateKey(read.Key)
	}
	return checkKey(request, read.Key)
}

func checkWritable(request *transport.Request) error {
	if request.Credential.ReadOnly {
		return fmt.Errorf("the credential is read-only: %w", object.ErrPermission)
	}
	return nil
}

// checkKey returns an error unless key is valid and the caller may read it.
func checkKey(request *transport.Request, key string) error {
	if err := object.ValidateKey(key); err != nil {
		return err
	}
	return checkReadable(request, key)
}

// checkCommit returns an error unless the caller may run commit at the log time now. Conditions and
// copies reveal content, so they need the same access as reads.
func checkCommit(request *transport.Request, commit *clientwire.CommitRequest, now object.Timestamp) error {
	if isWiderSessionCommit(commit, request.Credential.Prefix, now) {
		return checkWritable(request)
	}
	for index := range commit.Conditions {
		condition := &commit.Conditions[index]
		if condition.Kind == object.IfRevision {
			return fmt.Errorf("condition %d: kind %d is reserved for nodes: %w", index, condition.Kind, object.ErrInvalid)
		}
		if condition.Kind == object.IfPrefixUnchanged && condition.Number != 0 && condition.Number != object.CoversOnlyEntries {
			return fmt.Errorf("condition %d: number %d is reserved for nodes: %w", index, condition.Number, object.ErrInvalid)
		}
		if condition.Kind == object.IfVersion && isFileLockKey(condition.Key) {
			continue
		}
		if err := checkReadable(request, condition.Key); err != nil {
			return err
		}
	}
	for index := range commit.Mutations {
		mutation := &commit.Mutations[index]
		if mutation.Kind == object.Relayout {
			return fmt.Errorf("mutation %d: kind %d is reserved for nodes: %w", index, mutation.Kind, object.ErrInvalid)
		}
		if err := checkWritable(request); err != nil {
			return err
		}
		if err := checkReadable(request, mutation.Key); err != nil && !isFileLockChange(mutation) {
			return err
		}
		for _, segment := range mutation.Value {
			if segment.Source == nil {
				continue
			}
			// Whoever may read a key may copy its retained versions.
			sourceKey := object.GetObjectKey(segment.Source.Key)
			if err := checkKey(request, sourceKey); err != nil {
				return err
			}
			// The collector looks for the blocks of a restored file only under object.RemovedPrefix.
			if object.IsRemovedKey(sourceKey) {
				return fmt.Errorf("mutation %d: source %q is a removed file: %w", index, segment.Source.Key, object.ErrInvalid)
			}
		}
	}
	return nil
}
