package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var discardLogger = slog.New(slog.DiscardHandler)

type parsedRecord struct {
	Action, Credential, Key, Detail string
	Count                           int
}

func parseLines(t *testing.T, content []byte) (records []parsedRecord) {
	for line := range bytes.Lines(content) {
		var record parsedRecord
		require.NoError(t, json.Unmarshal(line, &record), "%q", line)
		records = append(records, record)
	}
	return records
}

// memoryFile fails its writes with err.
type memoryFile struct {
	content []byte
	err     error
}

func (f *memoryFile) appendLines(lines []byte, _ bool) error {
	if f.err == nil {
		f.content = append(f.content, lines...)
	}
	return f.err
}

// countRecords returns the written records by credential, and the lost ones by credential and cause.
func (f *memoryFile) countRecords(t *testing.T) map[string]int {
	counts := make(map[string]int)
	for _, record := range parseLines(t, f.content) {
		counts[strings.TrimSpace(record.Credential+" "+record.Detail)] += max(record.Count, 1)
	}
	return counts
}

func FuzzKeyStaysText(f *testing.F) {
	for _, key := range []string{"a/é 世", "a\"}\n{\"action\":\"forged\\", "\x1b[2J\u009b\u202e\u2028", "\xff\xc3\ufffd\x00", "100%41"} {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		records := parseLines(t, (&Record{Action: "put", Key: key}).appendLine(nil, "node"))
		require.Len(t, records, 1)
		require.False(t, strings.ContainsFunc(records[0].Key, func(character rune) bool { return !strconv.IsPrint(character) }), "%q", records[0].Key)
		decoded, err := url.PathUnescape(records[0].Key)
		require.NoError(t, err)
		require.Equal(t, parsedRecord{Action: "put", Key: key}, parsedRecord{Action: records[0].Action, Key: decoded})
	})
}

func TestFloodIsCountedAndHidesNoOtherCaller(t *testing.T) {
	var file memoryFile
	s, now := newStream("node", file.appendLines, Refusals, discardLogger), time.Unix(1, 0)
	for range 3 {
		for range 1000 {
			s.addRecord(now, &Record{Caller: Caller{Credential: "flood"}})
		}
		s.addRecord(now, &Record{Caller: Caller{Credential: "other"}})
		s.writeBatch(s.takeBatch(now, false))
		now = now.Add(time.Second)
	}
	require.Equal(t, map[string]int{"flood": 30, "flood rate limit": 2970, "other": 3}, file.countRecords(t))
	require.EqualValues(t, 2970, s.lostTotal.Load())
}

func TestFloodOfManyCallersWritesFewLines(t *testing.T) {
	var file memoryFile
	s, now := newStream("node", file.appendLines, Refusals, discardLogger), time.Unix(1, 0)
	for index := range 10000 {
		s.addRecord(now, &Record{Caller: Caller{Credential: strconv.Itoa(index)}, Key: strings.Repeat("k", 2*maxTextLength)})
		s.writeBatch(s.takeBatch(now, index == 9999))
	}
	records, total := parseLines(t, file.content), 0
	for _, record := range records {
		total += max(record.Count, 1)
		require.LessOrEqual(t, len(record.Key), maxTextLength+len("..."))
	}
	require.Equal(t, 10000, total)
	require.LessOrEqual(t, len(records), maxRefusals+2*(maxLossCount+1))
}

func TestRecordsLostToTheDiskAreCountedOnceItWorks(t *testing.T) {
	const recordCount = maxQueuedBytes / maxTextLength
	file := memoryFile{err: syscall.ENOSPC}
	s, now, key := newStream("node", file.appendLines, Changes, discardLogger), time.Unix(1, 0), strings.Repeat("k", maxTextLength)
	for range recordCount {
		s.addRecord(now, &Record{Key: key})
	}
	queuedCount := len(s.queue)
	require.Less(t, queuedCount, recordCount)
	for attempt := range 3 {
		if attempt == 2 {
			file.err = nil
		}
		require.Len(t, s.hasWork, 1, "attempt %d", attempt)
		<-s.hasWork
		s.writeBatch(s.takeBatch(now.Add(time.Duration(attempt)*lossInterval), false))
	}
	require.Equal(t, map[string]int{causeFailedWrite: queuedCount, causeFullQueue: recordCount - queuedCount}, file.countRecords(t))
	require.EqualValues(t, recordCount, s.lostTotal.Load())
}

func TestFilesStayWithinMaxSize(t *testing.T) {
	file := rotatingFile{path: filepath.Join(t.TempDir(), "audit", "changes.log"), maxSize: 1000}
	for index := range 500 {
		require.NoError(t, file.appendLines(fmt.Appendf(nil, "%09d\n", index), false))
	}
	var content []byte
	for _, suffix := range []string{".3", ".2", ".1", ""} {
		part, err := os.ReadFile(file.path + suffix)
		require.NoError(t, err)
		content = append(content, part...)
	}
	require.NoFileExists(t, file.path+".4")
	require.LessOrEqual(t, len(content), 1000)
	lines := strings.Fields(string(content))
	for index, line := range lines {
		require.Equal(t, fmt.Sprintf("%09d", 500-len(lines)+index), line)
	}
}

func TestPartialLineOfCrashDoesNotSpoilTheNext(t *testing.T) {
	file := rotatingFile{path: filepath.Join(t.TempDir(), "administration.log"), maxSize: minMaxSize}
	require.NoError(t, os.WriteFile(file.path, []byte(`{"ti`), 0o600))
	require.NoError(t, file.appendLines([]byte("{}\n"), true))
	content, err := os.ReadFile(file.path)
	require.NoError(t, err)
	require.Equal(t, "{\"ti\n{}\n", string(content))
}

func TestEachCategoryHasItsFile(t *testing.T) {
	directory := t.TempDir()
	log := Open(Config{}, directory, "node", discardLogger)
	for category := range CategoryCount {
		log.Add(category, Record{Action: category.String()})
	}
	log.Close()
	log.Wait()
	for name, expected := range map[string][]string{"administration": {"start", "administration", "stop"}, "refusals": {"refusals"}} {
		content, err := os.ReadFile(filepath.Join(directory, name+".log"))
		require.NoError(t, err)
		var actions []string
		for _, record := range parseLines(t, content) {
			actions = append(actions, record.Action)
		}
		require.Equal(t, expected, actions)
	}
	require.NoFileExists(t, filepath.Join(directory, "changes.log"))
}

func BenchmarkAdd(b *testing.B) {
	record := Record{Caller: Caller{"bookings", "5f1e0c7d9a3b4c2d8e6f7a1b2c3d4e5f", "10.0.0.7"}, Action: "put", Key: "bookings/2027/B17", Result: "ok", Version: 1 << 58}
	for _, category := range []Category{Refusals, Changes} {
		b.Run(category.String(), func(b *testing.B) {
			file := rotatingFile{path: filepath.Join(b.TempDir(), "log"), maxSize: defaultMaxSize}
			s := newStream("node", file.appendLines, category, discardLogger)
			for index := 0; b.Loop(); index++ {
				if s.addRecord(time.Now(), &record); index%1000 == 0 {
					s.writeBatch(s.takeBatch(time.Now(), false))
				}
			}
		})
	}
}
