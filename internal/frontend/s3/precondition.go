package s3

import (
	"errors"
	"net/http"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

// checkReadPreconditions evaluates the If-* headers that start with
// headerPrefix in the order of RFC 9110. unchangedCode is the error for a
// failed If-None-Match or If-Modified-Since.
func checkReadPreconditions(header http.Header, headerPrefix string, info *clientcore.Info, etag string, unchangedCode errorCode) error {
	compareModifyTime := func(name string) (order int, isPresent bool) {
		text := header.Get(headerPrefix + name)
		if text == "" {
			return 0, false
		}
		limit, err := http.ParseTime(text)
		return time.Unix(0, getLastModified(info)).Truncate(time.Second).Compare(limit), err == nil
	}
	if etags := header.Get(headerPrefix + "If-Match"); etags != "" {
		if !matchETagStrongly(etags, etag) {
			return newError(codePreconditionFailed, "the ETag is %q, expected %s", etag, etags)
		}
	} else if order, isPresent := compareModifyTime("If-Unmodified-Since"); isPresent && order > 0 {
		return newError(codePreconditionFailed, "the object was modified after If-Unmodified-Since")
	}
	if etags := header.Get(headerPrefix + "If-None-Match"); etags != "" {
		if matchETagWeakly(etags, etag) {
			return newError(unchangedCode, "the ETag %q is in If-None-Match", etag)
		}
	} else if order, isPresent := compareModifyTime("If-Modified-Since"); isPresent && order <= 0 {
		return newError(unchangedCode, "the object was not modified after If-Modified-Since")
	}
	return nil
}

// validateForbiddenETags refuses a malformed If-None-Match of a write, which would match nothing and so permit it.
func validateForbiddenETags(name, etags string) error {
	if _, isValid := parseETagList(etags); etags != "" && !isValid {
		return newError(codeInvalidArgument, "%s is %q, expected * or a list of ETags", name, etags)
	}
	return nil
}

// validateCopyPreconditions refuses the malformed conditions that a read would ignore.
func validateCopyPreconditions(header http.Header) error {
	for _, name := range []string{copySourceHeader + "-If-Modified-Since", copySourceHeader + "-If-Unmodified-Since"} {
		if _, err := http.ParseTime(header.Get(name)); err != nil && header[name] != nil {
			return newError(codeInvalidArgument, "%s is %q, expected an HTTP date", name, header.Get(name))
		}
	}
	return validateForbiddenETags(copySourceHeader+"-If-None-Match", header.Get(copySourceHeader+"-If-None-Match"))
}

// checkWritePreconditions evaluates If-Match and If-None-Match on the current
// object, and returns the conditions that keep the result true at the commit.
func (r *request) checkWritePreconditions() ([]clientcore.Condition, error) {
	requiredETags, forbiddenETags := r.Header.Get("If-Match"), r.Header.Get("If-None-Match")
	if requiredETags == "" && forbiddenETags == "" {
		return nil, nil
	}
	if forbiddenETags == `"*"` {
		// A client that quotes every ETag means the wildcard, and must not overwrite.
		forbiddenETags = "*"
	}
	if err := validateForbiddenETags("If-None-Match", forbiddenETags); err != nil {
		return nil, err
	}
	storeKey := r.getStoreKey()
	info, err := r.store.Stat(r.Context(), storeKey)
	if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
		return nil, err
	}
	exists, etag := isVisibleObject(storeKey, &info), s3record.GetRecord(&info).ETag
	switch {
	case requiredETags != "" && !exists:
		return nil, r.explainMissingObject(r.bucket, r.key)
	case requiredETags != "" && !matchETagStrongly(requiredETags, etag):
		return nil, newError(codePreconditionFailed, "the ETag is %q, expected %s", etag, requiredETags)
	case forbiddenETags != "" && exists && matchETagWeakly(forbiddenETags, etag):
		return nil, newError(codePreconditionFailed, "the object exists with ETag %q", etag)
	}
	return []clientcore.Condition{clientcore.IfVersion(storeKey, info.Version)}, nil
}

// commitObject commits a transaction that writes the request's object, if the
// bucket exists and the request's preconditions hold.
func (r *request) commitObject(transaction clientcore.Transaction, record s3record.Record) error {
	r.setReceiptContent(&transaction, record)
	preconditions, err := r.checkWritePreconditions()
	if err != nil {
		return err
	}
	transaction.Conditions = append(transaction.Conditions, preconditions...)
	if err := r.commitInBucket(transaction); err != nil {
		return err
	}
	// The write has applied, whatever happens to its time.
	if err := r.refreshLastModified(transaction.WallTime); err != nil && !errors.Is(err, clientcore.ErrConflict) {
		r.logger.Debug("a slow S3 write keeps the time of its start", "key", r.getStoreKey(), "error", err)
	}
	return nil
}

// commitInBucket commits transaction if the bucket exists.
func (r *request) commitInBucket(transaction clientcore.Transaction) error {
	transaction.Conditions = append(transaction.Conditions, clientcore.IfExists(r.getBucketKey()))
	_, err := r.commitWithReceipt(transaction)
	if isConflictOnKey(err, r.getBucketKey()) {
		return newMissingBucketError(r.bucket)
	}
	return err
}

// isConflictOnKey reports whether a commit failed because of its condition on key.
func isConflictOnKey(err error, key string) bool {
	conflict, isConflict := errors.AsType[*clientcore.ConflictError](err)
	return isConflict && conflict.Key == key
}
