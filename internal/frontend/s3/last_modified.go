package s3

import (
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

const lastModifiedResolution = time.Second

// refreshLastModified follows the commit of the request's object at wallTime. A slow commit may have replaced a
// version with a later time, for which a cache would then get 304. So the object gets the current time.
func (r *request) refreshLastModified(wallTime int64) error {
	key := r.getStoreKey()
	if time.Since(time.Unix(0, wallTime)) < lastModifiedResolution || object.IsDirectory(key) {
		return nil
	}
	// The condition makes this commit safe at any age of the request.
	info, err := r.store.Stat(r.tasksCtx, key)
	if err != nil || info.ChangeTime != wallTime {
		return err
	}
	now := time.Now().UnixNano()
	_, err = r.store.Commit(r.tasksCtx, clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfVersion(key, info.Version)},
		Mutations:  []clientcore.Mutation{NewModifyTimeMutation(key, &info.Attributes, now)}, WallTime: now,
	})
	if err == nil {
		r.receipt.changeTime = now
	}
	return err
}
