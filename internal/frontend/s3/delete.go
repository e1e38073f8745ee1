package s3

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
	"tierstore.example/tierstore/internal/namespace"
)

const (
	maxDeleteCount = 1000
	// deletionBatchSize keys with maxMetadataSize each fit in the memory of a request.
	deletionBatchSize = 64
)

// deletion is one key to delete, with optional preconditions.
type deletion struct {
	Key, VersionID, ETag, Size, LastModifiedTime string
	// err is why the key is not deleted.
	err error
}

// parseDeletion reads the children of an Object element. It refuses one that it would have to
// ignore, because that may be a condition.
func parseDeletion(elements []xmlElement) (d deletion, _ error) {
	for _, element := range elements {
		var field *string
		switch element.XMLName.Local {
		case "Key":
			field = &d.Key
		case "VersionId":
			field = &d.VersionID
		case "ETag":
			field = &d.ETag
		case "Size":
			field = &d.Size
		case "LastModifiedTime":
			field = &d.LastModifiedTime
		}
		if field == nil || *field != "" || element.Value == "" && field != &d.Key && field != &d.VersionID {
			return d, newError(codeMalformedXML, "the element %.40q of an Object is unknown, repeated or empty", element.XMLName.Local)
		}
		*field = element.Value
	}
	return d, nil
}

func (d *deletion) hasPreconditions() bool {
	return d.ETag != "" || d.Size != "" || d.LastModifiedTime != ""
}

func (d *deletion) checkPreconditions(info *clientcore.Info) error {
	modifyTime, err := http.ParseTime(d.LastModifiedTime)
	if err != nil {
		modifyTime, _ = time.Parse(time.RFC3339, d.LastModifiedTime) // An invalid time matches nothing.
	}
	if etag := s3record.GetRecord(info).ETag; d.ETag != "" && !matchETagStrongly(d.ETag, etag) ||
		d.Size != "" && d.Size != strconv.FormatInt(info.Size, 10) ||
		d.LastModifiedTime != "" && modifyTime.Unix() != time.Unix(0, getLastModified(info)).Unix() {
		return newError(codePreconditionFailed, "the object has ETag %q, size %d and time %s", etag, info.Size, formatXMLTime(getLastModified(info)))
	}
	return nil
}

func (r *request) deleteObject() error {
	deletions := []deletion{{
		Key: r.key, ETag: r.Header.Get("If-Match"), Size: r.Header.Get("X-Amz-If-Match-Size"),
		LastModifiedTime: r.Header.Get("X-Amz-If-Match-Last-Modified-Time"),
	}}
	if err := cmp.Or(r.applyDeletions(deletions), deletions[0].err); err != nil {
		return err
	}
	r.writeHeader(http.StatusNoContent)
	return nil
}

func (r *request) deleteObjects() error {
	var input struct {
		Quiet  bool
		Object []struct {
			Elements []xmlElement `xml:",any"`
		}
		Unknown []xmlElement `xml:",any"`
	}
	if r.access.IsReadOnly {
		return r.authorize(r.getBucketKey(), true)
	}
	if err := r.readXML(&input, maxDeleteCount, true); err != nil {
		return err
	}
	if len(input.Object) == 0 || len(input.Object) > maxDeleteCount {
		return newError(codeMalformedXML, "the request names %d objects, expected 1 to %d", len(input.Object), maxDeleteCount)
	}
	if len(input.Unknown) > 0 {
		return newError(codeMalformedXML, "the element %.40q of Delete is unknown", input.Unknown[0].XMLName.Local)
	}
	deletions := make([]deletion, len(input.Object))
	for index := range deletions {
		var err error
		if deletions[index], err = parseDeletion(input.Object[index].Elements); err != nil {
			return err
		}
	}
	if err := r.applyDeletions(deletions); err != nil {
		return err
	}
	type resultElement struct {
		Key           string
		VersionID     string `xml:"VersionId,omitempty"`
		Code, Message string `xml:",omitempty"`
	}
	var result struct{ Deleted, Error []resultElement }
	for _, deleted := range deletions {
		if deleted.err != nil {
			converted := convertError(deleted.err)
			if converted.code == codeAccessDenied {
				r.auditRefusal(r.getBucketKey()+unescapeKey(deleted.Key), converted)
			}
			result.Error = append(result.Error, resultElement{deleted.Key, deleted.VersionID, converted.code.name, converted.message})
			continue
		}
		r.auditDeletion(deleted.Key)
		if !input.Quiet {
			result.Deleted = append(result.Deleted, resultElement{Key: deleted.Key, VersionID: deleted.VersionID})
		}
	}
	return r.writeResult("DeleteResult", result)
}

// applyDeletions deletes in one commit the keys whose err it leaves nil.
func (r *request) applyDeletions(deletions []deletion) error {
	var transaction clientcore.Transaction
	batches := slices.Collect(slices.Chunk(deletions, deletionBatchSize))
	err := r.applyOnce(func() error {
		transaction, r.receipt.failures = clientcore.Transaction{}, nil
		for _, batch := range batches {
			if err := r.planDeletions(batch, &transaction); err != nil {
				return err
			}
		}
		for index := range deletions {
			if err := deletions[index].err; err != nil {
				r.receipt.failures = append(r.receipt.failures, deletionFailure{index, convertError(err).code})
			}
		}
		hasRead := len(transaction.Conditions) > 0
		if len(transaction.Mutations) == 0 && len(transaction.Conditions) == 1 {
			// One read is atomic by itself.
			transaction.Conditions = nil
		}
		// Without mutations, a commit validates the reads, and its receipt stops a delayed attempt.
		if len(transaction.Mutations)+len(transaction.Conditions) == 0 && (!hasRead || r.getReceiptKey() == "") {
			_, err := r.loadReceipt()
			return cmp.Or(err, r.checkBucketExists(r.bucket))
		}
		err := r.commitInBucket(transaction)
		if errors.Is(err, clientcore.ErrConflict) {
			r.deferConflictingBatch(batches, err)
		}
		return err
	})
	if err != nil {
		return err
	}
	if r.receipt.isLoaded {
		r.receipt.restoreFailures(deletions)
	}
	// The deletion has committed. A failure here leaves only an empty directory,
	// which S3 listings omit.
	rule := namespace.PruneRule{IncludesUnmarked: true, IsInScope: r.mayPrune}
	if err := r.store.PruneDirectories(r.Context(), transaction.Mutations, rule); err != nil {
		r.logger.Warn("S3 delete left empty directories", "bucket", r.bucket, "error", err)
	}
	return nil
}

// mayPrune reports whether directory is below the bucket and the access key covers it.
func (r *request) mayPrune(directory string) bool {
	return len(directory) > len(r.getBucketKey()) && r.authorize(directory, true) == nil
}

// deferConflictingBatch moves the batch with the key of conflict to the end, so that the next attempt reads it immediately before its commit.
func (r *request) deferConflictingBatch(batches [][]deletion, conflict error) {
	isConflicting := func(d deletion) bool { return isConflictOnKey(conflict, r.getBucketKey()+unescapeKey(d.Key)) }
	if index := slices.IndexFunc(batches, func(batch []deletion) bool { return slices.ContainsFunc(batch, isConflicting) }); index >= 0 {
		batch := batches[index]
		copy(batches[index:], batches[index+1:])
		batches[len(batches)-1] = batch
	}
}

// planDeletions adds each deletion to transaction or sets its err. It reads their keys in one
// round trip, because a write between a read and the commit makes the attempt conflict.
func (r *request) planDeletions(deletions []deletion, transaction *clientcore.Transaction) error {
	var reads []clientcore.ReadRequest
	storeKeys := make([]string, len(deletions))
	for index := range deletions {
		d := &deletions[index]
		storeKey := r.getBucketKey() + unescapeKey(d.Key)
		storeKeys[index] = storeKey
		d.err = cmp.Or(object.ValidateKey(d.Key), object.ValidateKey(storeKey), validateVersionID(d.VersionID),
			r.authorize(storeKey, true))
		if d.err == nil && d.hasPreconditions() {
			reads = append(reads, clientcore.ReadRequest{Key: storeKey})
		}
	}
	objects, err := r.store.ReadMany(r.Context(), reads...)
	if err != nil {
		return err
	}
	infos := make(map[string]clientcore.Info, len(reads))
	for index := range reads {
		infos[reads[index].Key] = objects[index].Info
	}
	for index, storeKey := range storeKeys {
		if d := &deletions[index]; d.err == nil {
			planDeletion(d, storeKey, infos[storeKey], transaction)
		}
	}
	return nil
}

// planDeletion adds d to transaction or sets d.err. It uses info only for preconditions.
func planDeletion(d *deletion, storeKey string, info clientcore.Info, transaction *clientcore.Transaction) {
	if d.hasPreconditions() {
		if isVisibleObject(storeKey, &info) {
			d.err = d.checkPreconditions(&info)
		} else if d.ETag != "" {
			d.err = newError(codeNoSuchKey, "key %q does not exist, expected ETag %s", d.Key, d.ETag)
		}
		transaction.Conditions = append(transaction.Conditions, clientcore.IfVersion(storeKey, info.Version))
		if d.err != nil || info.Version == 0 {
			return
		}
	}
	transaction.Mutations = append(transaction.Mutations, clientcore.Delete(storeKey).WithDirectoryCheck())
}
