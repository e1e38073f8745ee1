package s3

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/namespace"
)

const (
	// A batch of directories stays below the limits on a transaction's size and cost.
	maxBatchKeyCount, maxBatchKeySize = 2000, 1 << 20
	// maxPassKeySize bounds the keys that one pass over a bucket keeps.
	maxPassKeySize = 16 << 20
	// uploadRemovalWait is how long DeleteBucket waits for the space of its uploads.
	uploadRemovalWait = 5 * time.Second
)

// deleteBucket removes a bucket that has nothing but implicit directories. That ends its
// multipart uploads, whose space it then frees.
func (r *request) deleteBucket() error {
	bucketKey := r.getBucketKey()
	if err := r.authorize(bucketKey, true); err != nil {
		return err
	}
	var version clientcore.Version
	err := r.applyOnce(func() (err error) {
		for isDeleted := false; !isDeleted && err == nil; {
			version, isDeleted, err = r.deleteLastDirectories()
		}
		return err
	})
	if err != nil {
		return err
	}
	if r.receipt.isLoaded {
		version = r.receipt.loadedVersion
	}
	removed := make(chan struct{})
	go func() {
		defer close(removed)
		// A later upload belongs to a new bucket of the same name.
		if err := r.removeUploads(r.tasksCtx, getUploadPrefix(bucketKey), func(start, _ clientcore.Version) bool { return start <= version }); err != nil {
			r.logger.Warn("the S3 multipart uploads of a deleted bucket keep their space until they expire", "bucket", r.bucket, "error", err)
		}
	}()
	select {
	case <-removed:
	case <-time.After(uploadRemovalWait):
	}
	r.writeHeader(http.StatusNoContent)
	return nil
}

// deleteLastDirectories checks that the bucket is empty, and deletes up to maxPassKeySize of
// its directories, children first. The last of all is the bucket.
func (r *request) deleteLastDirectories() (version clientcore.Version, isDeleted bool, err error) {
	bucketKey, startTime := r.getBucketKey(), time.Now()
	keys, version, err := r.listLastDirectories()
	for err == nil && len(keys) > 0 {
		transaction := clientcore.Transaction{Conditions: []clientcore.Condition{clientcore.IfPrefixUnchanged(bucketKey, version)}}
		for size := 0; len(keys) > 0 && size < maxBatchKeySize && len(transaction.Mutations) < maxBatchKeyCount; {
			key := keys[len(keys)-1]
			keys, size, isDeleted = keys[:len(keys)-1], size+len(key), key == bucketKey
			transaction.Mutations = append(transaction.Mutations, clientcore.Delete(key))
		}
		var result clientcore.CommitResult
		if isDeleted {
			result, err = r.commitWithReceipt(transaction)
		} else {
			result, err = r.commitUnlessApplied(transaction)
			r.excludeFromAge(startTime)
			startTime = time.Now()
		}
		version = result.Version
	}
	return version, isDeleted, err
}

func (r *request) listLastDirectories() (keys []string, timestamp clientcore.Version, err error) {
	bucketKey, size, isComplete := r.getBucketKey(), 0, true
	bucket, err := namespace.ReadDirectory(r.Context(), r.store, bucketKey, func(entry *clientcore.ListEntry) bool {
		keys, size = append(keys, entry.Key), size+len(entry.Key)
		for size > maxPassKeySize {
			keys, size, isComplete = keys[1:], size-len(keys[0]), false
		}
		return namespace.IsImplicit(entry.Key, &entry.Info)
	})
	switch {
	case err != nil:
	case !bucket.IsEmpty():
		err = newError(codeBucketNotEmpty, "bucket %q contains %q", r.bucket, strings.TrimPrefix(bucket.RemainingKey, bucketKey))
	case bucket.Marker.Version == 0:
		err = newMissingBucketError(r.bucket)
	case isComplete:
		keys = slices.Insert(keys, 0, bucketKey)
	}
	return keys, bucket.Timestamp, err
}
