package objectserver

import (
	"context"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// fileSearch finds a file or directory by its identity, in one snapshot.
type fileSearch struct {
	ctx      context.Context
	server   *Server
	snapshot object.Timestamp
	// records holds the result of each lookup. After err is set, further keys count as absent.
	records map[string]*object.Record
	err     error
	// prefixes holds those of the credentials that may have moved or removed the file.
	prefixes []string
}

// loadRecords looks up in parallel those of keys that are not in f.records.
func (f *fileSearch) loadRecords(keys ...string) {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		_, isLoaded := f.records[key]
		return isLoaded || object.ValidateKey(key) != nil
	})
	if f.err != nil || len(keys) == 0 {
		return
	}
	records := make([]*object.Record, len(keys))
	f.err = runParallel(len(keys), func(index int) (err error) {
		records[index], _, err = object.Lookup(f.ctx, f.server.config.Metadata, keys[index], f.snapshot)
		return err
	})
	for index, key := range keys {
		f.records[key] = records[index]
	}
}

func (f *fileSearch) getRecord(key string) *object.Record {
	f.loadRecords(key)
	return f.records[key]
}

func (f *fileSearch) hasFileID(key string, fileID uint64) bool {
	record := f.getRecord(key)
	return record != nil && record.FileID == fileID
}

// addPrefixes adds the directories above key that have a marker in an internal area.
func (f *fileSearch) addPrefixes(key string) (isAdded bool) {
	for prefix := range object.IterateParents(strings.TrimPrefix(key, object.RemovedPrefix)) {
		markers := []string{
			clientwire.FileMovePrefix + prefix, clientwire.DirectoryMovePrefix + prefix, object.RemovedPrefix + prefix,
		}
		f.loadRecords(markers...)
		if !slices.ContainsFunc(markers, func(marker string) bool { return f.records[marker] != nil }) {
			break
		}
		if !slices.Contains(f.prefixes, prefix) {
			f.prefixes, isAdded = append(f.prefixes, prefix), true
		}
	}
	return isAdded
}

// applyLatestMove returns the target of the latest move record of at, or else at. It
// loads the records of the ancestors in the same round trip.
func (f *fileSearch) applyLatestMove(at clientwire.FileAddress) clientwire.FileAddress {
	return f.applyLatestRecord(at, false)
}

// applyLatestRecord is applyLatestMove. If isAncestor, the result may be the directory that has replaced at and taken over its entries.
func (f *fileSearch) applyLatestRecord(at clientwire.FileAddress, isAncestor bool) clientwire.FileAddress {
	fileID := at.FileID
	var keys, ancestorKeys []string
	for _, prefix := range f.prefixes {
		keys = append(keys, clientwire.GetFileIDKey(clientwire.GetMovePrefix(at.Key), prefix, at.FileID))
		const maxPrefetchedCount = 8
		for _, ancestorID := range at.AncestorIDs[:min(len(at.AncestorIDs), maxPrefetchedCount)] {
			ancestorKeys = append(ancestorKeys, clientwire.GetFileIDKey(clientwire.DirectoryMovePrefix, prefix, ancestorID))
		}
	}
	f.loadRecords(append(ancestorKeys, keys...)...)
	var latestVersion object.Timestamp
	for index, key := range keys {
		record := f.records[key]
		if record.GetVersion() <= latestVersion {
			continue
		}
		target, isValid := f.decodeMove(key, record)
		// A credential cannot move an object out of its prefix.
		isInside := strings.HasPrefix(strings.TrimPrefix(target.Key, object.RemovedPrefix), f.prefixes[index])
		if isValid && isInside && (target.FileID == fileID || isAncestor && object.IsDirectory(target.Key)) {
			at, latestVersion = target, record.Version
		}
	}
	return at
}

func (f *fileSearch) decodeMove(key string, record *object.Record) (target clientwire.FileAddress, isValid bool) {
	if f.err != nil || record.Size > object.MaxInlineSize || record.Tree != nil {
		return target, false
	}
	var data []byte
	data, _, f.err = f.server.readRange(f.ctx, key, record.Value, 0, record.Size)
	if f.err != nil || codec.Decode(data, &target) != nil || object.ValidateKey(target.Key) != nil {
		return target, false
	}
	parent := target.Key
	for index, fileID := range target.AncestorIDs {
		parent = object.GetParent(parent)
		if fileID == 0 {
			// The move has created this directory.
			target.AncestorIDs[index] = object.DeriveFileID(parent, record.Version)
		}
	}
	return target, true
}

// traceMoves returns the key that the move records give for file, or "" if they are inconsistent.
func (f *fileSearch) traceMoves(file clientwire.FileAddress) string {
	var suffix string
	for depth := 0; depth <= object.MaxKeyDepth && len(suffix) <= object.MaxKeyLength; depth++ {
		fileID := file.FileID
		if file = f.applyLatestRecord(file, suffix != ""); file.FileID != fileID {
			continue
		}
		parent := object.GetParent(file.Key)
		if parent == "" || len(file.AncestorIDs) == 0 {
			return file.Key + suffix
		}
		suffix = file.Key[len(parent):] + suffix
		file = clientwire.FileAddress{Key: parent, FileID: file.AncestorIDs[0], AncestorIDs: file.AncestorIDs[1:]}
	}
	return ""
}

// findKey returns the key of file, which may be under object.RemovedPrefix, or "".
func (f *fileSearch) findKey(file clientwire.FileAddress) string {
	if f.hasFileID(file.Key, file.FileID) {
		return file.Key
	}
	f.addPrefixes(file.Key)
	key := f.traceMoves(file)
	for !f.hasFileID(key, file.FileID) && f.addPrefixes(key) {
		key = f.traceMoves(file)
	}
	candidates := []string{key}
	for _, prefix := range f.prefixes {
		candidates = append(candidates, clientwire.GetFileIDKey(object.RemovedPrefix, prefix, file.FileID))
	}
	for _, candidate := range candidates {
		if f.hasFileID(candidate, file.FileID) {
			return candidate
		}
	}
	return ""
}

// findRemoval returns the removal of a file that findKey has missed, or nil.
func (f *fileSearch) findRemoval(file clientwire.FileAddress) *object.Removal {
	last, tracedKey := f.applyLatestMove(file), f.traceMoves(file)
	// A file that has been under object.RemovedPrefix may have changed since its removal.
	// A directory is stored there as a file, with the move record of one.
	isDirectory, stored := object.IsDirectory(file.Key), last
	if isDirectory {
		stored = f.applyLatestMove(clientwire.FileAddress{Key: strings.TrimRight(file.Key, "/"), FileID: file.FileID})
	}
	if f.err != nil || object.IsRemovedKey(stored.Key) {
		return nil
	}
	var removals []*object.Removal
	removals, f.err = f.server.config.Metadata.FindRemovals(f.ctx, file.FileID, f.snapshot)
	for _, removal := range removals {
		// The removal of a directory deletes its move record.
		if isDirectory && object.IsDirectory(removal.Key) || removal.Key == last.Key || removal.Key == tracedKey {
			return removal
		}
	}
	// No record has the former keys of a directory that has been renamed again or removed.
	parent := object.GetParent(last.Key)
	if len(removals) == 1 && parent != "" && strings.HasSuffix(removals[0].Key, last.Key[len(parent)-1:]) {
		marker := f.getRecord(parent)
		if marker == nil || !slices.Contains(last.AncestorIDs, marker.FileID) || marker.Version > removals[0].Version {
			return removals[0]
		}
	}
	return nil
}

// getAncestorIDs returns the FileIDs of the directories between key and accessPrefix, innermost first.
func (f *fileSearch) getAncestorIDs(key, accessPrefix string) (fileIDs []uint64) {
	parents := slices.Collect(object.IterateParents(key))
	parents = slices.DeleteFunc(parents, func(parent string) bool { return len(parent) <= len(accessPrefix) })
	f.loadRecords(parents...)
	for _, parent := range slices.Backward(parents) {
		if f.records[parent] == nil {
			break
		}
		fileIDs = append(fileIDs, f.records[parent].FileID)
	}
	return fileIDs
}

// inheritAccess gives a removed file without a mode the owner and mode that mounts showed.
func (f *fileSearch) inheritAccess(removal *object.Removal) {
	record := &removal.Record
	parents := slices.AppendSeq([]string{object.RootKey}, object.IterateParents(removal.Key))
	for index := len(parents) - 1; index >= 0 && record.Mode == 0; index-- {
		marker := f.getRecord(parents[index])
		if marker != nil && marker.Version < removal.Version {
			record.InheritAccess(removal.Key, &marker.Attributes)
		} else if marker != nil || index > 0 {
			// What a deleted or changed directory denied is unknown.
			record.InheritAccess(removal.Key, &object.Attributes{Mode: 0o700})
		}
	}
	record.InheritAccess(removal.Key, &object.Attributes{Mode: 0o777})
}
