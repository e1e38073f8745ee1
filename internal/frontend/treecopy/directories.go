package treecopy

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/conflict"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
	"tierstore.example/tierstore/internal/namespace"
)

// newDirectoryMerge returns a Put that keeps the FileID and the other extended attributes of an existing directory.
func newDirectoryMerge(key string, value clientcore.Value, attributes clientcore.Attributes, mask clientcore.AttributeMask) clientcore.Mutation {
	removal := clientcore.ExtendedAttribute{Name: namespace.DeletedAttribute, Remove: true}
	others := slices.DeleteFunc(slices.Clone(attributes.Extended), func(other clientcore.ExtendedAttribute) bool { return other.Name == removal.Name })
	attributes.Extended = slices.Concat(others, []clientcore.ExtendedAttribute{removal})
	return clientcore.Put(key, value).WithAttributes(attributes, mask).WithSameIdentity()
}

// copiedDirectory is a directory whose attributes are set after its entries have been written.
type copiedDirectory struct {
	// destination is a key or a local name. sourceKey is empty for a local source.
	destination, sourceKey string
	// mode is zero if the source has none.
	mode       uint32
	modifyTime int64
}

func newCopiedDirectory(destination string, source *clientcore.ListEntry) copiedDirectory {
	return copiedDirectory{destination, source.Key, source.Mode, source.ModifyTime}
}

func (j *Job) recordDirectoryTime(directory copiedDirectory) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.storedDirectories = append(j.storedDirectories, directory)
}

// readModifyTimes gives directories with a stored source the time that a mount shows, which the marker lacks.
func (j *Job) readModifyTimes(ctx context.Context, directories []copiedDirectory) error {
	// The times have no history, so a snapshot shows those of its markers.
	if len(directories) == 0 || directories[0].sourceKey == "" || j.Snapshot != nil {
		return nil
	}
	for chunk := range slices.Chunk(directories, maxParallelFiles) {
		keys := make([]string, len(chunk))
		for index := range chunk {
			keys[index] = chunk[index].sourceKey
		}
		var times []clientcore.DirectoryTimes
		err := clientcore.RetryOverloaded(ctx, func() (err error) {
			times, err = j.Client.GetDirectoryTimes(ctx, keys...)
			return err
		})
		if err != nil {
			return fmt.Errorf("read the modification times of directories: %w", err)
		}
		for index := range chunk {
			attributes := clientcore.Attributes{ModifyTime: chunk[index].modifyTime}
			times[index].ApplyTo(&attributes)
			chunk[index].modifyTime = attributes.ModifyTime
		}
	}
	return nil
}

// commitDirectoryTimes runs last, because each copied entry changes the time of its directory.
func (j *Job) commitDirectoryTimes(ctx context.Context) error {
	if err := j.readModifyTimes(ctx, j.storedDirectories); err != nil {
		return err
	}
	for chunk := range slices.Chunk(j.storedDirectories, maxParallelFiles) {
		if err := clientcore.RetryOverloaded(ctx, func() error { return j.setStoredTimes(ctx, chunk) }); err != nil {
			return fmt.Errorf("set the modification times of directories: %w", err)
		}
	}
	return nil
}

// setStoredTimes keeps the S3 ETags of the markers, and skips a directory that has been deleted meanwhile.
func (j *Job) setStoredTimes(ctx context.Context, directories []copiedDirectory) error {
	reads := make([]clientcore.ReadRequest, len(directories))
	for index := range directories {
		reads[index].Key = directories[index].destination
	}
	return conflict.Retry(ctx, func() error {
		markers, err := j.Client.ReadMany(ctx, reads...)
		if err != nil {
			return err
		}
		transaction := clientcore.Transaction{WallTime: time.Now().UnixNano()}
		for index := range markers {
			marker := &markers[index]
			transaction.Conditions = append(transaction.Conditions, clientcore.IfVersion(reads[index].Key, marker.Version))
			if marker.Exists() {
				mutation := s3record.NewModifyTimeMutation(marker.Key, &marker.Attributes, directories[index].modifyTime, transaction.WallTime)
				transaction.Mutations = append(transaction.Mutations, mutation)
			}
		}
		_, err = j.Client.Commit(ctx, transaction)
		return err
	})
}
