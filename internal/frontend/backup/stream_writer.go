package backup

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

// streamWriter encodes a backup, and counts its entries.
type streamWriter struct {
	output  *bufio.Writer
	runs    runWriter
	summary Summary
}

func newStreamWriter(output io.Writer, summary Summary) *streamWriter {
	w := &streamWriter{output: bufio.NewWriterSize(output, maxBufferedSize), summary: summary}
	w.runs.output = w.output
	return w
}

// newHeader returns a header with the directories above summary.Prefix in state. It is of kind, if that can hold the root.
func newHeader(ctx context.Context, state *clientcore.Snapshot, kind recordKind, summary Summary) (record, error) {
	header := record{kind: kind, summary: summary}
	directories, err := state.ReadAncestors(ctx, summary.Prefix)
	for _, directory := range directories {
		// A reader of the older formats takes an ancestor without a mode for one that admits nobody.
		if directory.Mode != 0 || kind == kindOrderedHeader && directory.Key != clientcore.RootKey {
			header.ancestors = append(header.ancestors, ancestor{directory.Key, directory.Attributes})
		}
	}
	if summary.Prefix == "" && len(directories) > 0 {
		_, err = applyDirectoryTimes(ctx, state.GetClient(), []*clientcore.Object{&directories[0]})
		setSavedRoot(&header, &directories[0].Attributes)
	}
	return header, err
}

func (w *streamWriter) writeHeader(header *record) error {
	_, err := w.output.WriteString(magic + formatVersions[header.kind] + "\n")
	return cmp.Or(err, writeRecord(w.output, header))
}

// writeEntry precedes the entry's content.
func (w *streamWriter) writeEntry(kind recordKind, key string, info *object.Info) error {
	w.summary.ObjectCount++
	w.summary.ObjectBytes += info.Size
	return writeRecord(w.output, &record{kind: kind, key: key, info: *info})
}

func (w *streamWriter) writeTrailer() error {
	return cmp.Or(writeRecord(w.output, &record{kind: kindTrailer, summary: w.summary}), w.output.Flush())
}

func newEmptyPrefixError(prefix string) error {
	return fmt.Errorf("no key starts with prefix %q: %w", prefix, clientcore.ErrNotFound)
}

// applyDirectoryTimes gives directories the times that a mount shows, which their markers lack, and returns the version of
// each one's last change. The times have no history, so those of a directory that has changed since are after the snapshot.
func applyDirectoryTimes(ctx context.Context, client *clientcore.Client, directories []*clientcore.Object) (map[string]clientcore.Version, error) {
	keys, versions := make([]string, len(directories)), make(map[string]clientcore.Version)
	for index := range directories {
		keys[index] = strings.TrimPrefix(directories[index].Key, clientcore.RootKey)
	}
	var times []clientcore.DirectoryTimes
	err := retryTransient(ctx, client, "", func() (err error) {
		times, err = client.GetDirectoryTimes(ctx, keys...)
		return err
	})
	for index := range times {
		directory, stored := directories[index], directories[index].Info
		times[index].ApplyTo(&directory.Attributes)
		if directory.ChangeTime != stored.ChangeTime || directory.ModifyTime != stored.ModifyTime {
			directory.Extended = s3record.GetAttributesWithTimes(&stored, &directory.Attributes)
		}
		versions[directory.Key] = times[index].GetVersion()
	}
	return versions, err
}
