package s3

import (
	"net/http"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

const lastModifiedResolution = time.Second

// getLastModified returns the time at which the key got this version. ModifyTime can be
// older than that of the previous version, as after a rename or cp -p.
func getLastModified(info *clientcore.Info) int64 {
	return s3record.GetLastModifiedSecond(info) * int64(time.Second)
}

// hasCommitSeconds reports whether the cluster records the time of a delayed commit. Until then, the endpoint approximates that.
func (r *request) hasCommitSeconds() bool {
	version, err := r.store.GetClusterVersion(r.Context())
	return err == nil && version >= protocol.V5
}

// getCopyTime returns the Last-Modified of the copy that r.receipt describes, unless that has been replaced.
func (r *request) getCopyTime() int64 {
	if info, err := r.store.Stat(r.Context(), r.getStoreKey()); err == nil && info.ChangeTime == r.receipt.ChangeTime {
		return getLastModified(&info)
	}
	return r.receipt.ChangeTime
}

// refreshLastModified follows the commit of the request's object at wallTime. A slow commit may have replaced a
// version with a later time, for which a cache would then get 304. So the object gets the current time.
func (r *request) refreshLastModified(wallTime int64) error {
	key := r.getStoreKey()
	if time.Since(time.Unix(0, wallTime)) < lastModifiedResolution || object.IsDirectory(key) || r.hasCommitSeconds() {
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
		Mutations:  []clientcore.Mutation{s3record.NewModifyTimeMutation(key, &info.Attributes, info.ModifyTime, now)}, WallTime: now,
	})
	if err == nil {
		r.receipt.ChangeTime = now
	}
	return err
}

// isCommittedAfterDate reports whether a delayed write has committed info after the date in If-Modified-Since,
// although its Last-Modified is earlier. It estimates the time of the commit from the age of the version.
func (r *request) isCommittedAfterDate(info *clientcore.Info) bool {
	text := r.Header.Get("If-Modified-Since")
	if text == "" {
		return false
	}
	date, err := http.ParseTime(text)
	lastModified := time.Unix(0, getLastModified(info))
	if err != nil || !date.After(lastModified) || date.Sub(lastModified) > timeouts.UnknownOutcome || r.hasCommitSeconds() {
		return false
	}
	now, err := r.store.GetLogTime(r.Context())
	commitTime := time.Now().Add(info.Version.GetLogTime() - now.GetLogTime())
	return err != nil || commitTime.Sub(lastModified) >= lastModifiedResolution && commitTime.Add(lastModifiedResolution).After(date)
}
