package mount

import (
	"errors"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

const (
	// MaxRenameEntries is the largest number of objects that the rename of a
	// directory moves. Above it the result is EXDEV, and mv copies.
	MaxRenameEntries = 8000
	// moveSlotCount bounds the move records, so that they need no collection.
	moveSlotCount = 1 << 14
	// maxMoveCount is the number of successive renames that a descriptor follows.
	maxMoveCount      = 8
	moveFormatVersion = 1
)

// moveRecord lets descriptors on other mounts find a renamed file. It is a hint:
// the FileID at the target decides.
type moveRecord struct {
	source, target string
}

// Code implements codec.Message.
func (m *moveRecord) Code(c *codec.Coder) {
	codec.FormatVersion(c, "move record", moveFormatVersion)
	codec.String(c, &m.source)
	codec.String(c, &m.target)
}

func (v *volume) getMoveKey(source string) string {
	return v.getInternalKey("moves", strconv.FormatUint(xxh3.HashString(source)%moveSlotCount, 16))
}

func (v *volume) recordMove(source, target string) client.Mutation {
	return client.Put(v.getMoveKey(source), client.Bytes(codec.Append(nil, &moveRecord{source, target})))
}

// findMovedFile returns the key that the file with fileID has moved to from key,
// or "".
func (v *volume) findMovedFile(w waiter, key string, fileID uint64) (string, error) {
	candidates, isVisited := []string{key}, map[string]bool{key: true}
	for index := 0; index < len(candidates) && index <= maxMoveCount; index++ {
		candidate := candidates[index]
		reads := []client.ReadRequest{{Key: candidate}, {Key: v.getRemovedKey(candidate, fileID)}}
		for source := candidate; len(source) > len(v.prefix); source = object.GetParent(source) {
			reads = append(reads, client.ReadRequest{Key: v.getMoveKey(source), Length: 3 * client.MaxKeyLength})
		}
		results, err := v.client.ReadMany(w.GetContext(), reads...)
		if err != nil {
			return "", err
		}
		for _, result := range results[:2] {
			if result.FileID == fileID {
				return result.Key, nil
			}
		}
		for _, result := range results[2:] {
			var move moveRecord
			if !result.Exists() || codec.Decode(result.Data, &move) != nil || !isAtOrUnder(candidate, move.source) {
				continue
			}
			target := move.target + candidate[len(move.source):]
			if !isVisited[target] && strings.HasPrefix(target, v.prefix) {
				candidates, isVisited[target] = append(candidates, target), true
			}
		}
	}
	return "", nil
}

// commitOpenFiles commits what a rename of source must carry along. It returns
// client.ErrConflict if that made source outdated.
func (v *volume) commitOpenFiles(r *request, source *entry) error {
	files := v.findPendingFilesUnder(source.key)
	if open := v.findOpenFile(source.key, source.FileID); open != nil && open.isDirty.Load() {
		files = append(files, open)
	}
	for _, open := range files {
		if err := open.lockAndCommit(r); err != nil {
			return err
		}
	}
	if len(files) == 0 || isDirectoryKey(source.key) {
		return nil
	}
	current, err := v.fetch(r, source.key)
	if err != nil {
		return err
	}
	if source.Version != 0 && current.FileID != source.FileID {
		return client.ErrConflict
	}
	source.Info = current.Info
	return nil
}

func (v *volume) rename(r *request, source, target *entry, isExclusive bool) error {
	if err := v.commitOpenFiles(r, source); err != nil {
		return err
	}
	if source.Version == 0 {
		return client.ErrConflict
	}
	replacedFiles := v.findPendingFilesUnder(target.key)
	transaction := client.Transaction{Conditions: v.requireFreeName(target.key)}
	if isExclusive {
		transaction.Conditions = append(transaction.Conditions, client.IfAbsent(target.key))
	}
	if isDirectoryKey(source.key) {
		if err := v.addDirectoryMove(r, &transaction, source.key, target.key); err != nil {
			return err
		}
	} else {
		transaction.Conditions = append(transaction.Conditions, client.IfVersion(source.key, source.Version))
		transaction.Mutations = client.Move(source.key, target.key, source.Info)
	}
	transaction.Mutations = append(transaction.Mutations, v.recordMove(source.key, target.key))
	_, err := v.commitForCaller(r, transaction)
	v.forget(source.key)
	v.forget(target.key)
	if errors.Is(err, client.ErrTooLarge) {
		return unix.EXDEV
	} else if err != nil {
		return err
	}
	v.unlinkPendingFiles(replacedFiles)
	v.moveOpenFiles(source, target.key)
	return nil
}

func (v *volume) addDirectoryMove(r *request, transaction *client.Transaction, source, target string) error {
	isEmpty, err := v.requireEmpty(r, target)
	if err != nil {
		return err
	}
	var timestamp client.Version
	for after, hasMore := "", true; hasMore; {
		page, err := v.client.List(r.GetContext(), client.ListRequest{Prefix: source, After: after, Limit: MaxRenameEntries + 1})
		if err != nil {
			return err
		}
		if timestamp == 0 {
			timestamp = page.Timestamp
		}
		for _, child := range page.Entries {
			transaction.Mutations = append(transaction.Mutations, client.Move(child.Key, target+child.Key[len(source):], child.Info)...)
			after = child.Key
		}
		if len(transaction.Mutations) > 2*MaxRenameEntries {
			return unix.EXDEV
		}
		hasMore = page.HasMore
	}
	transaction.Conditions = append(transaction.Conditions, isEmpty, client.IfExists(source), client.IfPrefixUnchanged(source, timestamp))
	return nil
}

func (v *volume) moveOpenFiles(source *entry, target string) {
	files := []*file{v.findOpenFile(source.key, source.FileID)}
	if isDirectoryKey(source.key) {
		files = v.getOpenFiles()
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, open := range files {
		if open != nil && isAtOrUnder(open.key, source.key) {
			v.relocateFile(open, target+open.key[len(source.key):], open.id)
		}
	}
}
