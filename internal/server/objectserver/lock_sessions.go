package objectserver

import (
	"slices"
	"strconv"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// A mount with a wider credential may lock a file inside the caller's prefix. The caller then needs that
// mount's lock session, whose random ID it has from the file's lock table.

// isFileLockKey reports whether key is that of the lock table that all credentials share for one file. A caller can name
// it only if it has the file's random FileID, and cannot list these keys.
func isFileLockKey(key string) bool {
	name, hasPrefix := strings.CutPrefix(key, clientwire.FileLockPrefix)
	if !hasPrefix {
		return false
	}
	_, err := strconv.ParseUint(name, 16, 64)
	return err == nil
}

// isFileLockChange reports whether mutation only replaces or deletes such a table.
func isFileLockChange(mutation *clientwire.Mutation) bool {
	return isFileLockKey(mutation.Key) && (mutation.Kind == object.Put || mutation.Kind == object.Delete) &&
		mutation.FileID == 0 && len(mutation.Attributes.Extended) == 0
}

// parseWiderSessionKey returns the session that key belongs to, or "" unless that is of a prefix above callerPrefix.
func parseWiderSessionKey(key, callerPrefix string) (sessionKey string) {
	if !strings.HasPrefix(key, clientwire.LockSessionPrefix) {
		return ""
	}
	sessionKey, isInquiry := strings.CutSuffix(key, clientwire.LockInquirySuffix)
	if !isInquiry {
		sessionKey = strings.TrimSuffix(key, clientwire.LockAnswerSuffix)
	}
	name := sessionKey[len(clientwire.LockSessionPrefix):]
	prefix := name[:strings.LastIndexByte(name, '/')+1]
	_, err := strconv.ParseUint(name[len(prefix):], 16, 64)
	if err != nil || prefix == callerPrefix || !strings.HasPrefix(callerPrefix, prefix) {
		return ""
	}
	return sessionKey
}

// isWiderSessionCommit reports whether commit only sends an inquiry to such a session, or deletes one
// that has not been renewed for its lease at the log time now.
func isWiderSessionCommit(commit *clientwire.CommitRequest, callerPrefix string, now object.Timestamp) bool {
	if len(commit.Conditions) != 1 {
		return false
	}
	condition := &commit.Conditions[0]
	sessionKey := parseWiderSessionKey(condition.Key, callerPrefix)
	if sessionKey == "" || sessionKey != condition.Key {
		return false
	}
	isExpired := condition.Kind == object.IfVersion && now.GetLogTime()-condition.Version.GetLogTime() >= timeouts.LockSessionLease
	if !isExpired && condition.Kind != object.IfExists {
		return false
	}
	return !slices.ContainsFunc(commit.Mutations, func(mutation clientwire.Mutation) bool {
		switch {
		case len(mutation.Value) > 0 || len(mutation.Attributes.Extended) > 0:
			return true
		case isExpired:
			return mutation.Kind != object.Delete || parseWiderSessionKey(mutation.Key, callerPrefix) != sessionKey
		}
		return mutation.Kind != object.Put || mutation.Key != sessionKey+clientwire.LockInquirySuffix
	})
}
