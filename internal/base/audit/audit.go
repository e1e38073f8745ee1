// Package audit records who administered a node, was refused or changed a key, in files of bounded size.
// No caller waits for the disk. A record that is dropped is counted in a later one. See docs/audit.md.
package audit

import (
	"cmp"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
)

// Category selects a file with its own queue and size limit, so that no flood displaces the records of another.
type Category uint8

// The categories.
const (
	Administration Category = iota
	Refusals
	Changes
	CategoryCount
)

// String returns the name of the category's file, without its extension.
func (c Category) String() string {
	return [CategoryCount]string{"administration", "refusals", "changes"}[c]
}

const (
	defaultMaxSize, minMaxSize = 64 << 20, 1 << 20
	// closeTimeout keeps a hung disk from delaying the process's exit.
	closeTimeout = 3 * time.Second
)

// Config holds the settings under the key audit.
type Config struct {
	// Directory gets a subdirectory for each node. By default the files are in the data directory.
	Directory string `yaml:"directory,omitempty"`
	// MaxSize bounds the files of each category.
	MaxSize yamlfile.Size `yaml:"max_size,omitempty"`
	// RecordsChanges adds a record for each mutation. It is off because its files turn over in
	// minutes on a busy node. Turn it on where a collector ships them. See journal/audit-log.md.
	RecordsChanges bool `yaml:"changes,omitempty"`
}

// Validate rejects settings that are out of range.
func (c *Config) Validate() error {
	if c.MaxSize != 0 && c.MaxSize < minMaxSize {
		return fmt.Errorf("audit.max_size is %v, expected at least %v: %w", c.MaxSize, yamlfile.Size(minMaxSize), object.ErrInvalid)
	}
	if c.Directory != "" && !filepath.IsAbs(c.Directory) {
		return fmt.Errorf("audit.directory is %q, expected an absolute path: %w", c.Directory, object.ErrInvalid)
	}
	return nil
}

// Log is the audit log of one process. It is safe for concurrent use, and a nil Log records nothing.
type Log struct {
	streams        [CategoryCount]*stream
	recordsChanges bool
	stop           func()
	writers        sync.WaitGroup
}

// Open starts a log whose files are in directory, which replaces config.Directory, and whose records name node.
func Open(config Config, directory, node string, logger *slog.Logger) *Log {
	stopped := make(chan struct{})
	l := &Log{recordsChanges: config.RecordsChanges, stop: sync.OnceFunc(func() { close(stopped) })}
	for category := range CategoryCount {
		file := rotatingFile{path: filepath.Join(directory, category.String()+".log"), maxSize: int64(cmp.Or(config.MaxSize, defaultMaxSize))}
		l.streams[category] = newStream(node, file.appendLines, category, logger)
		l.writers.Go(func() { l.streams[category].runWriter(stopped) })
	}
	l.Add(Administration, Record{Action: "start", Detail: fmt.Sprintf("changes=%t", config.RecordsChanges)})
	return l
}

// RecordsChanges reports whether Add accepts Changes.
func (l *Log) RecordsChanges() bool { return l != nil && l.recordsChanges }

// Add queues record, or counts it as lost. It does not block.
func (l *Log) Add(category Category, record Record) {
	if l != nil && (category != Changes || l.recordsChanges) {
		l.streams[category].addRecord(time.Now(), &record)
	}
}

// GetLostCount returns the number of records of category that have been dropped.
func (l *Log) GetLostCount(category Category) int64 { return l.streams[category].lostTotal.Load() }

// Close writes the queued records. A start without the preceding stop shows that some may be missing.
func (l *Log) Close() {
	l.Add(Administration, Record{Action: "stop"})
	l.stop()
	finished := make(chan struct{})
	go func() {
		l.Wait()
		close(finished)
	}()
	select {
	case <-finished:
	case <-time.After(closeTimeout):
	}
}

// Wait follows Close, and returns once the last write has ended, however long that takes.
func (l *Log) Wait() { l.writers.Wait() }
