package clientcore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/conflict"
	"tierstore.example/tierstore/internal/base/object"
)

// HistoryWindow keeps every state that the keys under Prefix had in the last Duration.
type HistoryWindow struct {
	Prefix   string
	Duration time.Duration
}

// getWindowName lets a prefix have only one window.
func getWindowName(prefix string) string {
	return fmt.Sprintf("%x", xxh3.HashString128(prefix).Bytes())
}

// SetHistoryWindow creates the window of a prefix, or changes its duration. It needs an administrator's credential.
func (c *Client) SetHistoryWindow(ctx context.Context, window HistoryWindow) error {
	name := getWindowName(window.Prefix)
	return conflict.Retry(ctx, func() error {
		records, err := c.GetPolicies(ctx, object.PolicyWindow, name)
		if err != nil {
			return err
		}
		policy, isUnchanged := object.Policy{Kind: object.PolicyWindow, Prefix: window.Prefix, Duration: window.Duration}, IfAbsent(object.PolicyWindow.GetKey(name))
		if len(records) > 0 {
			policy.Count, isUnchanged = int64(records[0].GetStart()), IfGeneration(isUnchanged.Key, records[0].Version)
		}
		_, err = c.PutPolicy(ctx, name, policy, isUnchanged)
		return err
	})
}

// DeleteHistoryWindow deletes the window of prefix, or returns ErrNotFound. It needs an administrator's credential.
func (c *Client) DeleteHistoryWindow(ctx context.Context, prefix string) error {
	err := c.DeletePolicy(ctx, object.PolicyWindow, getWindowName(prefix))
	if errors.Is(err, ErrNotFound) {
		return fmt.Errorf("prefix %q has no history window: %w", prefix, ErrNotFound)
	}
	return err
}

// OpenVersion returns the state at position version of the keys that a history window covers. It
// fails with ErrExpired if none does, and so do its reads once the window has passed version.
func (c *Client) OpenVersion(ctx context.Context, version Version) (*Snapshot, error) {
	return c.openPast(ctx, fmt.Sprint("version ", version), func([]object.PolicyRecord) (Version, error) { return version, nil })
}

// OpenTime is OpenVersion for the position of wallTime, by the clock of one node and to within about 100 ms.
// It fails with ErrInvalid for a time in an outage of the whole cluster, or in the 10 s before one.
func (c *Client) OpenTime(ctx context.Context, wallTime time.Time) (*Snapshot, error) {
	return c.openPast(ctx, "time "+wallTime.UTC().Format(time.RFC3339Nano), func(windows []object.PolicyRecord) (Version, error) {
		clocks, err := c.GetPolicies(ctx, object.PolicyClock, "")
		if err != nil {
			return 0, err
		}
		if len(clocks) == 0 {
			// The first window is only a moment old.
			clocks = []object.PolicyRecord{{Policy: object.NewClockPolicy(windows[0].Version, windows[0].CreateTime), Version: windows[0].Version}}
		}
		return object.FindPosition(clocks, wallTime)
	})
}

func (c *Client) openPast(ctx context.Context, description string, findVersion func([]object.PolicyRecord) (Version, error)) (*Snapshot, error) {
	windows, err := c.GetPolicies(ctx, object.PolicyWindow, "")
	if err == nil && len(windows) == 0 {
		err = fmt.Errorf("no prefix has a history window; `tierstore snapshot window set` starts one: %w", ErrExpired)
	}
	var at Version
	if err == nil {
		at, err = findVersion(windows)
	}
	var snapshot *Snapshot
	if err == nil {
		snapshot, err = c.openWindows(ctx, windows, at)
	}
	if err != nil {
		return nil, fmt.Errorf("open the state at %s: %w", description, err)
	}
	return snapshot, nil
}

func (c *Client) openWindows(ctx context.Context, windows []object.PolicyRecord, at Version) (*Snapshot, error) {
	// maxClockLead is the error of a position that a wall time or the client's estimate gives.
	const maxClockLead = time.Second
	now, err := c.GetLogTime(ctx)
	if err != nil {
		return nil, err
	} else if at > now.Add(maxClockLead) {
		return nil, fmt.Errorf("it is %v in the future: %w", (at.GetLogTime() - now.GetLogTime()).Round(time.Second), ErrInvalid)
	}
	snapshot := &Snapshot{readScope: readScope{client: c}}
	for index := range windows {
		if window := &windows[index]; at >= window.GetStart() {
			snapshot.prefixes = append(snapshot.prefixes, window.Prefix)
		}
	}
	if len(snapshot.prefixes) == 0 {
		return nil, fmt.Errorf("it precedes every history window: %w", ErrExpired)
	}
	// An idle log has not reached a recent position. A listing has its last one, and makes it advance if that is old.
	slices.Sort(snapshot.prefixes)
	page, err := c.List(ctx, ListRequest{Prefix: max(snapshot.prefixes[0], c.identity.GetCredential().Prefix), Limit: 1})
	if err == nil && at > page.Timestamp {
		err = c.View(ctx, func(latest *Snapshot) error {
			at = min(at, latest.at)
			return nil
		})
	}
	snapshot.at, snapshot.info.Version = at, at
	if first := snapshot.prefixes[0]; strings.HasPrefix(snapshot.prefixes[len(snapshot.prefixes)-1], first) {
		snapshot.info.Prefix = first
	}
	return snapshot, err
}
