package client

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/frontend/snapshotrestore"
)

// SnapshotInfo describes a named snapshot.
type SnapshotInfo struct {
	Name string
	// Prefix is empty for a snapshot of the whole store, and otherwise ends in a slash.
	Prefix string
	// Version is the position that the snapshot reads at. No other snapshot ever has it.
	Version Version
	// CreateTime is the creator's wall time, in nanoseconds since 1970.
	CreateTime int64
	// Schedule is the name of the schedule that has taken the snapshot and will delete it, or empty.
	Schedule string
}

// CreateSnapshot keeps the current state of the keys under prefix, which is empty or ends in a slash, until
// DeleteSnapshot. It is one commit. It needs an administrator's credential, and fails with ErrConflict if name exists.
func (c *Client) CreateSnapshot(ctx context.Context, name, prefix string) (SnapshotInfo, error) {
	info, err := c.getCore().CreateSnapshot(ctx, name, prefix)
	return SnapshotInfo(info), err
}

// DeleteSnapshot deletes a snapshot, or returns ErrNotFound. It needs an administrator's credential.
func (c *Client) DeleteSnapshot(ctx context.Context, name string) error {
	return c.getCore().DeleteSnapshot(ctx, name)
}

// ListSnapshots returns the snapshots that cover any key of the credential, oldest first.
func (c *Client) ListSnapshots(ctx context.Context) ([]SnapshotInfo, error) {
	return convertResult[[]SnapshotInfo](c.getCore().ListSnapshots(ctx))
}

// OpenSnapshot returns the snapshot with name, or ErrNotFound. It holds no resource. Its reads fail
// with ErrInvalid outside its prefix, and with ErrExpired once it has been deleted.
func (c *Client) OpenSnapshot(ctx context.Context, name string) (*Snapshot, error) {
	snapshot, err := c.getCore().OpenSnapshot(ctx, name)
	return (*Snapshot)(snapshot), err
}

// OpenVersion returns the state at position version of the keys that a history window covers. It
// fails with ErrExpired if none does, and so do its reads once the window has passed version.
func (c *Client) OpenVersion(ctx context.Context, version Version) (*Snapshot, error) {
	snapshot, err := c.getCore().OpenVersion(ctx, version)
	return (*Snapshot)(snapshot), err
}

// OpenTime is OpenVersion for the position of wallTime, by the clock of one node and to within about 100 ms.
func (c *Client) OpenTime(ctx context.Context, wallTime time.Time) (*Snapshot, error) {
	snapshot, err := c.getCore().OpenTime(ctx, wallTime)
	return (*Snapshot)(snapshot), err
}

// GetInfo describes the snapshot. It is zero for one of View.
func (s *Snapshot) GetInfo() SnapshotInfo { return SnapshotInfo(s.getCore().GetInfo()) }

// RestoreOptions selects what Snapshot.Restore changes.
type RestoreOptions struct {
	// Prefix is a directory inside the snapshot. It defaults to the snapshot's prefix, or to the credential's if that is longer.
	Prefix string
	// Key, instead of Prefix, selects one object.
	Key string
	// KeepsNewObjects spares the objects that the snapshot lacks, which are otherwise deleted.
	KeepsNewObjects bool
	// IsDryRun only counts the changes.
	IsDryRun bool
}

// RestoreSummary counts the objects of a restore, directories included.
type RestoreSummary struct {
	RestoredCount, DeletedCount, UnchangedCount int64
}

// Restore gives the selected keys the state that they have in the snapshot, unless that is of View. No bytes move.
// It is not atomic, and overwrites concurrent writes. After an error it can be repeated.
func (s *Snapshot) Restore(ctx context.Context, options RestoreOptions) (RestoreSummary, error) {
	summary, err := snapshotrestore.Restore(ctx, s.getCore(), snapshotrestore.Options(options))
	return RestoreSummary(summary), err
}
