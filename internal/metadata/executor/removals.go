package executor

import (
	"sync"

	"tierstore.example/tierstore/internal/base/object"
)

// removalLimitDivisor is the ratio of the history's limit to that of the removalLog.
const removalLimitDivisor = 3

// removalLog keeps the recent removals in memory, for the descriptors that are open on their
// files. No outcome depends on it, so replicas may keep different parts.
type removalLog struct {
	// treeMutex is held while trees are flattened, and is taken before mutex.
	treeMutex sync.Mutex

	mutex sync.Mutex
	// queue is in order of execution, and size is the sum of its sizes.
	queue []queuedRemoval
	size  int64
	// latest is indexed by FileID.
	latest map[uint64]*object.Removal
}

type queuedRemoval struct {
	*object.Removal
	size int64
}

// getRemovalSize estimates the bytes of removal once its tree is flattened.
func getRemovalSize(removal *object.Removal) int64 {
	const removalOverhead, extentOverhead, attributeOverhead = 256, 56, 40
	record := &removal.Record
	size := removalOverhead + len(removal.Key) + extentOverhead*record.GetExtentCount()
	return int64(size+attributeOverhead*len(record.Extended)+record.GetExtendedSize()) + record.GetInlineSize()
}

// addRemoval keeps the log within sizeLimit. It omits a file that no transaction could write back.
func (l *removalLog) addRemoval(removal *object.Removal, sizeLimit int64) {
	size := getRemovalSize(removal)
	if size > min(sizeLimit, object.MaxTransactionSize) {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.size+size > sizeLimit {
		l.dropOldest()
	}
	if l.latest == nil {
		l.latest = make(map[uint64]*object.Removal)
	}
	l.queue = append(l.queue, queuedRemoval{removal, size})
	l.size += size
	l.latest[removal.Record.FileID] = removal
}

// dropOldest requires l.mutex.
func (l *removalLog) dropOldest() {
	oldest := l.queue[0]
	l.queue = dropFirst(l.queue, 1)
	l.size -= oldest.size
	if l.latest[oldest.Record.FileID] == oldest.Removal {
		delete(l.latest, oldest.Record.FileID)
	}
}

// flattenTree makes removal independent of the store's pages, and returns a copy of it.
func (l *removalLog) flattenTree(removal *object.Removal, store Store) (*object.Removal, error) {
	l.treeMutex.Lock()
	defer l.treeMutex.Unlock()
	reader := object.TreeReader{Loader: pageLoader(store.Get)}
	record := reader.FlattenRecord(&removal.Record)
	if reader.Err != nil {
		return nil, reader.Err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	removal.Record = *record
	return new(*removal), nil
}

// prepareCheckpoint drops the removals that have expired at applied, and flattens the trees
// of the others, whose pages the checkpoint may delete.
func (l *removalLog) prepareCheckpoint(applied object.Timestamp, store Store) error {
	var withTrees []*object.Removal
	l.mutex.Lock()
	for len(l.queue) > 0 && l.queue[0].Version.Add(object.RemovalRetention) < applied {
		l.dropOldest()
	}
	for _, removal := range l.queue {
		if removal.Record.Tree != nil {
			withTrees = append(withTrees, removal.Removal)
		}
	}
	l.mutex.Unlock()
	for _, removal := range withTrees {
		_, err := l.flattenTree(removal, store)
		if err != nil {
			return err
		}
	}
	return nil
}

// FindRemoval returns the latest applied removal of fileID, without a tree, or nil. It may read the disk.
func (e *Executor) FindRemoval(fileID uint64) (*object.Removal, error) {
	e.removals.mutex.Lock()
	removal := e.removals.latest[fileID]
	e.removals.mutex.Unlock()
	if removal == nil {
		return nil, nil
	}
	removal, err := e.removals.flattenTree(removal, e.config.Store)
	if err != nil {
		return nil, e.wrapReadError(err)
	}
	return removal, nil
}
