package backup

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

const (
	maxBatchCount      = 1000
	maxBatchSize       = 4 << 20
	maxParallelCommits = 8
	// attributeOverhead keeps a batch of many short attributes within the cost limit of a transaction.
	attributeOverhead = 32
)

type restorer struct {
	client    *clientcore.Client
	input     *bufio.Reader
	group     *errgroup.Group
	batch     []pendingEntry
	batchSize int
	keyMapping
	access       clientcore.RestoreRules
	mayOverwrite bool
	// savedAt is the Snapshot of the backup.
	savedAt object.Timestamp
	// spool is an unlinked temporary file, or nil.
	spool *os.File
	// rewindInput points input at the first entry. It is nil unless the input has been verified.
	rewindInput func() error
	directories []restoredDirectory
	// placeholders has a key for each placeholder that createPlaceholders has returned.
	placeholders sync.Map
	// existing does not change after prepareRestore. unclosedKeys is those of its keys that await closeDirectories.
	existing     map[string]*existingDirectory
	unclosedKeys []string
	// savedSources has what the files without a mode inherited, for each directory in which they would inherit another owner.
	savedSources map[string]*clientcore.Attributes
	// root is nil unless the restore includes the root directory.
	root *savedRoot
	// keptAttributes is the result of loadKeptAttributes. It is nil with mayOverwrite.
	keptAttributes []clientcore.ExtendedAttribute
}

// Options configures Restore.
type Options struct {
	Selection Selection
	// Destination, if set, replaces the selected prefix in each key. If only Destination
	// ends in a slash, it replaces the prefix's directory.
	Destination string
	// MayOverwrite accepts a destination that holds objects.
	MayOverwrite bool
}

// pendingEntry is a verified entry with its content.
type pendingEntry struct {
	*record
	value clientcore.Value
}

// Restore writes the selected objects of a backup with their attributes, and returns their
// summary. It commits an object only after verifying it, and is not atomic. With a selection
// or MayOverwrite it first verifies the whole backup.
func Restore(ctx context.Context, store *clientcore.Client, input io.Reader, options Options) (Summary, error) {
	r := restorer{client: store, input: bufio.NewReaderSize(input, maxBufferedSize), mayOverwrite: options.MayOverwrite}
	r.existing = make(map[string]*existingDirectory)
	err := r.prepareRestore(ctx, input, &options)
	if r.spool != nil {
		defer r.spool.Close()
	}
	if err != nil {
		return Summary{}, err
	}
	restored, err := r.restoreEntries(ctx)
	if err == nil {
		err = r.replacePlaceholders(ctx)
	}
	if err == nil {
		err = r.openDirectories(ctx)
	}
	if err == nil {
		err = r.restoreDirectoryTimes(ctx)
	}
	if err == nil && r.root != nil {
		err = r.restoreRoot(ctx)
	}
	return restored, err
}

func (r *restorer) restoreEntries(ctx context.Context) (Summary, error) {
	r.group, ctx = errgroup.WithContext(ctx)
	r.group.SetLimit(maxParallelCommits)
	restored := Summary{Prefix: r.destination}
	summary, err := readEntries(r.input, func(entry *record) error {
		if !r.Contains(entry.key) {
			return readContent(r.input, entry, discardRuns)
		}
		if entry.kind == kindDeletion {
			return fmt.Errorf("a full backup has a deletion: %w", object.ErrCorrupt)
		}
		restored.ObjectCount++
		restored.ObjectBytes += entry.info.Size
		entry.key = r.mapKey(entry.key)
		r.keepInheritedOwner(entry)
		if object.IsDirectory(entry.key) {
			r.directories = append(r.directories, restoredDirectory{entry.key, entry.info})
		}
		return r.restoreObject(ctx, entry)
	})
	if err == nil {
		r.commitBatch(ctx, nil)
	}
	restored.Snapshot = summary.Snapshot
	return restored, cmp.Or(r.group.Wait(), err)
}

// prepareRestore reads the header, checks the destination and creates its ancestors.
func (r *restorer) prepareRestore(ctx context.Context, input io.Reader, options *Options) error {
	header, err := readHeader(r.input)
	if err == nil && header.summary.Base != 0 {
		err = newIncrementalError(&header)
	}
	if err == nil {
		r.keyMapping, err = newKeyMapping(options, header.summary.Prefix)
	}
	r.savedAt = header.summary.Snapshot
	collisions := newCollisionCheck(r.client)
	if err == nil {
		err = collisions.addDestination(ctx, r.destination)
	}
	directories := make(map[string]clientcore.Attributes)
	addEntry := func(entry *record) error {
		key := r.mapKey(entry.key)
		if object.IsDirectory(key) {
			directories[key] = entry.info.GetAccess()
		}
		// An empty destination has nothing to collide with.
		if !options.MayOverwrite {
			return nil
		}
		return collisions.addKey(ctx, key)
	}
	if err == nil && (options.MayOverwrite || r.Selection != Selection{Prefix: header.summary.Prefix}) {
		err = r.verifyInput(input, &header, addEntry)
	}
	if err == nil && !options.MayOverwrite {
		if err = r.checkDestination(ctx); err == nil {
			err = r.loadKeptAttributes(ctx)
		}
	}
	if err == nil {
		err = collisions.checkCollisions(ctx, r.visitKeys)
	}
	if err == nil {
		err = r.prepareDirectories(ctx, &header, directories)
	}
	if err == nil && r.rewindInput == nil && r.mayChangeInheritedOwner() {
		// The entry of a directory may follow those of its files.
		err = r.verifyInput(input, &header, addEntry)
	}
	if err == nil {
		r.planInheritedOwners(directories)
	}
	return err
}

// prepareDirectories protects the restored objects before the first exists. With MayOverwrite, saved is the argument of planOverwrite.
func (r *restorer) prepareDirectories(ctx context.Context, header *record, saved map[string]clientcore.Attributes) (err error) {
	if r.destination == "" {
		r.root = getSavedRoot(header)
	}
	if r.root != nil {
		err = r.closeRoot(ctx)
	} else {
		err = r.restoreAncestors(ctx, header.ancestors)
	}
	if err == nil {
		err = r.loadAccessRules(ctx, header.ancestors)
	}
	if err != nil {
		return err
	}
	if r.mayOverwrite {
		return r.planOverwrite(ctx, saved)
	}
	if r.existing[r.destination] != nil {
		// Its entry may be the last of the backup.
		r.planClosing(r.destination, placeholder)
	}
	return nil
}

func (r *restorer) checkDestination(ctx context.Context) error {
	if !r.IsExact {
		return checkEmpty(ctx, r.client, r.destination)
	}
	// A file and a directory of one name collide in a mount.
	name := strings.TrimSuffix(r.destination, "/")
	existing, err := r.client.ReadMany(ctx, clientcore.ReadRequest{Key: name}, clientcore.ReadRequest{Key: name + "/"})
	for _, other := range existing {
		if other.Exists() {
			return fmt.Errorf("key %q exists; pass --overwrite, or end --to with a slash to restore into a directory: %w",
				other.Key, clientcore.ErrConflict)
		}
	}
	return err
}

func checkEmpty(ctx context.Context, store *clientcore.Client, prefix string) error {
	for entry, err := range store.ListAll(ctx, clientcore.ListRequest{Prefix: prefix, Delimiter: "/", Limit: 3}) {
		if err != nil {
			return err
		}
		if isOwnMarker := entry.Key == prefix && object.IsDirectory(prefix) && entry.Size == 0; !isOwnMarker && entry.Key != clientcore.ReservedPrefix {
			return fmt.Errorf("prefix %q already holds %q; pass --overwrite to restore over existing objects: %w", prefix, entry.Key, clientcore.ErrConflict)
		}
	}
	return nil
}

func (r *restorer) restoreObject(ctx context.Context, entry *record) error {
	if entry.info.Size > maxBufferedSize {
		uploader := r.client.NewUploader(ctx)
		uploader.SetBlockRetry(func(ctx context.Context, upload func() error) error {
			return retryTransient(ctx, r.client, entry.key, upload)
		})
		filter := newHoleFilter(uploader, entry.info.Size)
		err := readContent(r.input, entry, filter.addRun)
		if err == nil {
			err = filter.flushZeros()
		}
		if err != nil {
			return cmp.Or(err, uploader.Close())
		}
		value, err := uploader.Flush()
		if err != nil {
			return cmp.Or(err, uploader.Close())
		}
		r.batch = append(r.batch, pendingEntry{entry, filter.insertHoles(value)})
		r.commitBatch(ctx, uploader)
		return ctx.Err()
	}
	content := make([]byte, 0, entry.info.Size)
	if err := readContent(r.input, entry, func(kind runKind, length int64, data []byte) error {
		if kind == runBase {
			return errNoBase
		}
		content = content[:len(content)+int(length)]
		copy(content[len(content)-int(length):], data)
		return nil
	}); err != nil {
		return err
	}
	r.batch = append(r.batch, pendingEntry{entry, clientcore.Bytes(content)})
	r.batchSize += len(content) + len(entry.key)
	for _, attribute := range entry.info.Extended {
		r.batchSize += len(attribute.Name) + len(attribute.Value) + attributeOverhead
	}
	if len(r.batch) == maxBatchCount || r.batchSize >= maxBatchSize {
		r.commitBatch(ctx, nil)
	}
	return ctx.Err()
}

// commitBatch starts committing the batch, and then closes uploader unless it is nil.
func (r *restorer) commitBatch(ctx context.Context, uploader *clientcore.Uploader) {
	batch := r.batch
	r.batch, r.batchSize = nil, 0
	if len(batch) == 0 {
		return
	}
	closeErr := r.closeDirectories(ctx)
	r.group.Go(func() error {
		if uploader != nil {
			defer uploader.Close()
		}
		if closeErr != nil {
			return closeErr
		}
		return r.commitEntries(ctx, batch)
	})
}

func (r *restorer) commitEntries(ctx context.Context, entries []pendingEntry) error {
	return commitChunks(ctx, r.client, entries, func(entry *pendingEntry) string { return entry.key }, func(entries []pendingEntry) error {
		isPlaceholder, err := r.createPlaceholders(ctx, entries)
		if err != nil {
			return err
		}
		transaction := clientcore.Transaction{Mutations: make([]clientcore.Mutation, len(entries)), WallTime: time.Now().UnixNano()}
		for index, entry := range entries {
			attributes, mask := r.getRestoredAttributes(entry.key, &entry.info, transaction.WallTime)
			if closed := r.getClosedAttributes(entry.key); closed != nil {
				attributes, mask = *closed, object.SetAccess
			} else if attributes.Mode == 0 && !isPlaceholder[entry.key] && r.existing[entry.key] == nil && (object.IsDirectory(entry.key) || !r.mayOverwrite) {
				// Another writer may have created the key with a mode meanwhile.
				mask &^= object.SetAccess
			}
			if entry.key == r.destination {
				if err := r.addKeptAttributes(&attributes, &mask); err != nil {
					return err
				}
			}
			transaction.Mutations[index] = clientcore.Put(entry.key, entry.value).WithAttributes(attributes, mask)
		}
		_, err = r.client.Commit(ctx, transaction)
		return err
	})
}

// getRestoredAttributes returns what a mutation at wallTime gives key, whose entry has saved.
func (r *restorer) getRestoredAttributes(key string, saved *object.Info, wallTime int64) (clientcore.Attributes, clientcore.AttributeMask) {
	attributes, access := saved.Attributes, r.getRestoredAccess(key, &saved.Attributes)
	attributes.Merge(&access, object.SetAccess)
	attributes.Extended = s3record.GetRestoredAttributes(saved, wallTime)
	attributes.ResumeExpiry(saved, r.savedAt)
	return attributes, attributes.GetCopyMask()
}
