package treecopy

import (
	"context"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// newDirectoryMerge returns a Put that keeps the FileID and the other extended attributes of an existing directory.
func newDirectoryMerge(key string, value clientcore.Value, attributes clientcore.Attributes, mask clientcore.AttributeMask) clientcore.Mutation {
	removal := clientcore.ExtendedAttribute{Name: clientwire.DeletedDirectoryAttribute, Remove: true}
	others := slices.DeleteFunc(slices.Clone(attributes.Extended), func(other clientcore.ExtendedAttribute) bool { return other.Name == removal.Name })
	attributes.Extended = slices.Concat(others, []clientcore.ExtendedAttribute{removal})
	return clientcore.Put(key, value).WithAttributes(attributes, mask).WithSameIdentity()
}

func (j *Job) recordDirectoryTime(key string, modifyTime int64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.directoryTimes = append(j.directoryTimes, clientcore.SetAttributes(key, clientcore.Attributes{ModifyTime: modifyTime}, clientcore.SetModifyTime))
}

// commitDirectoryTimes runs last, because each copied entry changes the time of its directory.
func (j *Job) commitDirectoryTimes(ctx context.Context) error {
	for mutations := range slices.Chunk(j.directoryTimes, maxParallelFiles) {
		err := clientcore.RetryOverloaded(ctx, func() error {
			_, err := j.Client.Apply(ctx, mutations...)
			return err
		})
		if err != nil {
			return fmt.Errorf("set the modification times of directories: %w", err)
		}
	}
	return nil
}
