package faulttest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/history"
)

// A tree is a new directory whose files one transaction creates, and which another
// may delete. The store creates its directories implicitly. Each path is a key of
// the history, and most trees span several partitions.
var treePaths = [...]string{"", "a/", "a/file", "b/", "b/c/", "b/c/file", "b/file"}

const (
	// deepestFileIndex is the index of "b/c/file" in treePaths.
	deepestFileIndex = 5
	// firstTreeKey is above every key that a listing covers.
	firstTreeKey history.Key = 1 << 28
	// createdValue is the value of every path that exists, since each is written once.
	createdValue history.Value = 1
	// Files are inline, and large enough to make their batch worth compressing.
	smallTreeFileSize, largeTreeFileSize = 4 << 10, 60 << 10
)

// tree is the key of a tree's root directory.
type tree history.Key

func formatTreeKey(key history.Key) string {
	index := int(key - firstTreeKey)
	return fmt.Sprintf("trees/%d/%s", index/len(treePaths), treePaths[index%len(treePaths)])
}

func isDirectory(name string) bool { return strings.HasSuffix(name, "/") }

func (t tree) getKeys() (keys []history.Key) {
	for index := range treePaths {
		keys = append(keys, history.Key(t)+history.Key(index))
	}
	return keys
}

// treeTable holds the file size of every tree so far.
type treeTable struct {
	mutex     sync.Mutex
	fileSizes []int
}

func (table *treeTable) allocateTree(fileSize int) tree {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.fileSizes = append(table.fileSizes, fileSize)
	return tree(firstTreeKey) + tree((len(table.fileSizes)-1)*len(treePaths))
}

// getContent returns compressible bytes that are unique to a file, or nil for a directory.
func (table *treeTable) getContent(key history.Key) []byte {
	name := formatTreeKey(key)
	if isDirectory(name) {
		return nil
	}
	table.mutex.Lock()
	size := table.fileSizes[int(key-firstTreeKey)/len(treePaths)]
	table.mutex.Unlock()
	return bytes.Repeat([]byte(name), size/len(name))
}

// writeTree takes kindTransaction or kindAppend to create t, or kindDelete.
func (o *observer) writeTree(ctx context.Context, s *session, kind requestKind, t tree) error {
	message, record := request{Kind: kind}, history.Operation{Site: s.site}
	for _, key := range t.getKeys() {
		write, name := history.Access{Key: key, Kind: history.Write, Value: createdValue}, formatTreeKey(key)
		if kind == kindDelete {
			write.Value, message.Writes = history.Absent, append(message.Writes, item{Key: name})
		} else if !isDirectory(name) {
			message.Writes = append(message.Writes, item{Key: name, Data: o.trees.getContent(key)})
		}
		record.Accesses = append(record.Accesses, write)
	}
	record.Call = o.getTime()
	_, err := s.execute(ctx, message)
	record.Return = o.getTime()
	o.addResponse(response{session: s, kind: kind, isWrite: true, callTime: record.Call, returnTime: record.Return, err: err})
	if errors.Is(err, clientcore.ErrUnknownOutcome) {
		record.Outcome = history.Unknown
	} else if err != nil {
		record.Outcome = history.Failed
	}
	o.history.Record(record)
	return err
}

// readTreeKeys reads each key independently of the others.
func (o *observer) readTreeKeys(ctx context.Context, s *session, keys ...history.Key) error {
	message := request{Kind: kindRead}
	for _, key := range keys {
		message.ReadKeys = append(message.ReadKeys, formatTreeKey(key))
	}
	callTime := o.getTime()
	result, err := s.execute(ctx, message)
	returnTime := o.getTime()
	if errors.Is(err, errSkipped) {
		return err
	}
	o.addResponse(response{session: s, kind: kindRead, isHit: result.IsHit, callTime: callTime, returnTime: returnTime, err: err})
	for index, content := range result.Reads {
		read := history.Access{Key: keys[index], Kind: history.Read}
		if content.Exists {
			read.Value = createdValue
		}
		if content.Exists && !bytes.Equal(content.Data, o.trees.getContent(read.Key)) {
			o.history.RecordViolation(history.TornValue, "%s read %d bytes of %s at %v that no client wrote", s.name, len(content.Data), content.Key, returnTime)
		}
		o.history.Record(history.Operation{Site: s.site, Call: callTime, Return: returnTime, Accesses: []history.Access{read}})
	}
	return err
}

// probeTree creates a tree, and deletes every second one. It reads each path through
// all of readers before the first write and as soon as each write returns.
func (o *observer) probeTree(t tree, writer *session, readers []*session) {
	readPaths := func() {
		var reads sync.WaitGroup
		for _, reader := range readers {
			for _, key := range t.getKeys() {
				reads.Go(func() { _ = o.readTreeKeys(o.ctx, reader, key) })
			}
		}
		// A paused reader must not stop the writes.
		done := make(chan struct{})
		o.requests.Go(func() { reads.Wait(); close(done) })
		select {
		case <-done:
		case <-time.After(pollInterval):
		}
	}
	readPaths()
	number := int(history.Key(t)-firstTreeKey) / len(treePaths)
	err := o.writeTree(o.ctx, writer, []requestKind{kindTransaction, kindAppend}[number/2%2], t)
	readPaths()
	if err == nil && number%2 == 0 {
		_ = o.writeTree(o.ctx, writer, kindDelete, t)
		readPaths()
	}
}

// offerTrees probes a tree per interval, through the failover sessions in turn. Each is
// read through the mounts and the busy clients.
func (o *observer) offerTrees(interval time.Duration) {
	readers, treeCount := slices.Concat(o.selectSessions((*session).isOrdinaryMount), o.busy), 0
	o.repeat(interval, func() {
		treeCount++
		writer := o.failover[treeCount%len(o.failover)]
		o.requests.Go(func() { o.probeTree(o.trees.allocateTree(smallTreeFileSize), writer, readers) })
	})
}

// auditTrees reads every tree through each of the Go clients among sessions. The
// load must have stopped.
func (o *observer) auditTrees(ctx context.Context, sessions []*session) error {
	var audits errgroup.Group
	audits.SetLimit(len(sessions))
	for number := range o.trees.fileSizes {
		keys := (tree(firstTreeKey) + tree(number*len(treePaths))).getKeys()
		for _, target := range sessions {
			if !target.isMount() && !target.isS3() {
				audits.Go(func() error {
					return retryAudit(ctx, target, keys, o.readTreeKeys)
				})
			}
		}
	}
	return audits.Wait()
}

// A mount holds a directory that is in use for 20 to 120 ms, and a busy client holds
// its absence. Each reader polls the directory while it is created and deleted.
func TestCachedDirectoriesNeverAnswerStale(t *testing.T) {
	s := startScenario(t, cacheLeaseOptions["adjacent sites"])
	s.busyLoad.stop()
	for _, reader := range slices.Concat(s.getSessions("mount-0", "mount-1"), s.busy[:1]) {
		for _, milliseconds := range []time.Duration{0, 2, 5, 10, 15, 20, 25, 40, 80, 120, 160} {
			probed, polling := s.trees.allocateTree(smallTreeFileSize), newLoad(t.Context(), s.recorder)
			// The deepest file has every other directory on its path.
			for _, key := range probed.getKeys()[deepestFileIndex-1 : deepestFileIndex+1] {
				polling.repeat(time.Millisecond, func() { _ = s.readTreeKeys(polling.ctx, reader, key) })
			}
			for _, kind := range []requestKind{kindTransaction, kindDelete} {
				time.Sleep(pollInterval)
				var pause sync.WaitGroup
				if reader.isMount() && milliseconds > 0 {
					pid := s.getPID(reader.name)
					pause.Go(func() { pauseProcess(pid, milliseconds*time.Millisecond) })
				}
				err := s.writeTree(t.Context(), s.failover[reader.site], kind, probed)
				for _, key := range probed.getKeys() {
					pause.Go(func() { _ = s.readTreeKeys(t.Context(), reader, key) })
				}
				pause.Wait()
				if err != nil {
					break
				}
			}
			polling.stop()
		}
	}
	s.waitForService()
	s.auditKeys()
}
