package executor

import (
	"errors"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
)

// A position below the floor is read from the latest applied state: a key had its current record if that is old
// enough, and otherwise the retained version that spans the position, if there is one. All of that is stable.

// minPastStepCount is the least number of records after which a search of a past state may stop.
const minPastStepCount = 4096

// readPast calls read, unless retains refuses the policies, and tries again if the history was shorter than the read.
// It returns the position that must be stable before a client sees the error (I3).
func (e *Executor) readPast(
	at object.Timestamp, retains func(policies *object.PolicySet) bool, read func() error,
) (object.Timestamp, error) {
	var err error
	for count := 0; ; count++ {
		// No version is deleted before its last policy, so a check after the read covers all of it.
		policies := e.policies.getAt(Latest)
		switch {
		case !retains(policies):
			return policies.GetVersion(), fmt.Errorf(
				"snapshot at log time %v is older than the history, and no named snapshot or history window keeps it: %w", at.GetLogTime(), object.ErrExpired)
		case count > 0 && !errors.Is(err, object.ErrExpired):
			return 0, err
		case count == maxListAttemptCount:
			return 0, fmt.Errorf("the history of partition %v is shorter than one read: %w", e.config.Partition, object.ErrOverloaded)
		}
		err = read()
	}
}

// readPastRecord is readRecord for a position below the floor.
func (e *Executor) readPastRecord(key string, at object.Timestamp) (record *object.Record, seen object.Timestamp, err error) {
	retains := func(policies *object.PolicySet) bool { return policies.RetainsKey(key, at) }
	seen, err = e.readPast(at, retains, func() (err error) {
		record, _, err = e.readRecord(key, Latest)
		if err == nil && (record == nil || record.Version > at) {
			record, err = e.searchPastRecord(key, at)
		}
		return err
	})
	if err != nil {
		return nil, seen, err
	}
	return record, 0, nil
}

func (e *Executor) searchPastRecord(key string, at object.Timestamp) (found *object.Record, _ error) {
	v, err := e.openPartitionSnapshot(Latest)
	if err != nil {
		return nil, err
	}
	defer v.snapshot.Close()
	// The write that ended the version may have finished before earlier ones, and so be above v.timestamp.
	current, _, err := e.readRecord(key, v.timestamp)
	if err != nil || current != nil && current.Version <= at {
		return current, err
	}
	_, err = v.walk(object.GetRetainedVersionsPrefix(key), object.GetRetainedKey(key, at), true, func(_ string, record *object.Record) string {
		if record.GetRetainedEnd() > at {
			found = record.GetPastRecord()
		}
		return ""
	})
	if err != nil {
		return nil, e.wrapReadError(err)
	}
	return found, v.checkRetained()
}

// pastSearch collects the objects of a past state from the current records or from the retained ones. The
// records that it passes over have no bound, so it stops after stepCount of them.
type pastSearch struct {
	pageBuilder
	start     string
	stepCount int
	// end is the first key that has not been searched, or "".
	end string
}

// admitKey reports whether the search goes on to key.
func (s *pastSearch) admitKey(key string) bool {
	s.stepCount--
	if s.end != "" && key >= s.end {
		return false
	}
	if key > s.start && (s.stepCount < 0 || s.isFull()) {
		s.end = key
		return false
	}
	return true
}

func (s *pastSearch) visitRetained(retainedKey string, record *object.Record) string {
	key, at := object.GetObjectKey(retainedKey), s.request.At
	next := key + "\x00"
	switch {
	case !s.admitKey(key):
		return ""
	case record.Version > at:
		return object.GetRetainedKey(key, at)
	case record.GetRetainedEnd() > at:
		next = s.addObject(key, &record.GetPastRecord().Info)
	}
	if next == "" {
		return ""
	}
	return object.GetRetainedPrefix(next)
}

func (s *pastSearch) visitCurrent(key string, record *object.Record) string {
	switch {
	case object.IsRetainedKey(key):
		return retainedKeysEnd
	case !s.admitKey(key):
		return ""
	case record.Version > s.request.At:
		return key + "\x00"
	}
	return s.addObject(key, &record.Info)
}

// readPastListPage is readListPage for a position below the floor.
func (e *Executor) readPastListPage(request *object.ListRequest, resumeKey string) (page PartialPage, seen object.Timestamp, err error) {
	retains := func(policies *object.PolicySet) bool {
		return policies.RetainsPrefix(request.Prefix, request.At)
	}
	page.Timestamp, page.UnchangedSince = request.At, request.At
	seen, err = e.readPast(request.At, retains, func() (err error) {
		if start := getNextKey(request, request.After); start != "" {
			page.Entries, page.ResumeKey, err = e.searchPastEntries(request, max(start, resumeKey, request.Prefix))
		}
		return err
	})
	return page, seen, err
}

// searchPastEntries returns the entries from start to before end, or to the last if end is "". It may repeat a common prefix.
func (e *Executor) searchPastEntries(request *object.ListRequest, start string) (entries []object.ListEntry, end string, _ error) {
	v, err := e.openPartitionSnapshot(Latest)
	if err != nil {
		return nil, "", err
	}
	defer v.snapshot.Close()
	retained := pastSearch{pageBuilder: newPageBuilder(request), start: start, stepCount: max(minPastStepCount, 4*request.Limit)}
	current := retained
	_, err = v.walk(object.GetRetainedPrefix(request.Prefix), object.GetRetainedPrefix(start), false, retained.visitRetained)
	if err == nil {
		current.end = retained.end
		_, err = v.walk(request.Prefix, start, false, current.visitCurrent)
	}
	if err != nil {
		return nil, "", e.wrapReadError(err)
	}
	entries = slices.DeleteFunc(retained.entries, func(entry object.ListEntry) bool { return current.end != "" && entry.Key >= current.end })
	return append(entries, current.entries...), current.end, v.checkRetained()
}

// UnneededPage is a step of the search for the retained versions that no policy needs.
type UnneededPage struct {
	Keys []string
	// Next is the start of the next step, or "" after the last.
	Next string
	// PolicyVersion is the version of the policies that the step has used.
	PolicyVersion object.Timestamp
}

// FindUnneededVersions returns up to limit retained keys from key start that may be deleted.
func (e *Executor) FindUnneededVersions(start string, limit int) (page UnneededPage, _ error) {
	v, err := e.openPartitionSnapshot(Latest)
	if err != nil {
		return page, err
	}
	defer v.snapshot.Close()
	policies, stepCount := e.policies.getAt(v.timestamp), 0
	page.PolicyVersion = policies.GetVersion()
	_, err = v.walk(object.RetainedPrefix, start, false, func(key string, record *object.Record) string {
		if stepCount++; stepCount > minPastStepCount || len(page.Keys) == limit {
			page.Next = key
			return ""
		}
		if !policies.RetainsVersion(object.GetObjectKey(key), record.Version, record.GetRetainedEnd()) {
			page.Keys = append(page.Keys, key)
		}
		return key + "\x00"
	})
	if err != nil {
		return page, e.wrapReadError(err)
	}
	return page, v.checkRetained()
}
