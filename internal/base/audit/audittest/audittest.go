// Package audittest reads audit logs in tests.
package audittest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/audit"
	"tierstore.example/tierstore/internal/test/polltest"
)

// Open returns a log that the test's cleanup closes, and its directory.
func Open(t *testing.T, config audit.Config) (*audit.Log, string) {
	directory := t.TempDir()
	log := audit.Open(config, directory, "node", slog.New(slog.DiscardHandler))
	t.Cleanup(func() {
		log.Close()
		log.Wait()
	})
	return log, directory
}

// ReadRecords returns the complete records of category in directory, each as the given fields joined by "|".
func ReadRecords(t *testing.T, directory string, category audit.Category, fields ...string) (records []string) {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(directory, category.String()+".log"))
	if !errors.Is(err, fs.ErrNotExist) {
		require.NoError(t, err)
	}
	for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
		var record map[string]any
		require.NoError(t, json.Unmarshal(line, &record), "%q", line)
		texts := make([]string, len(fields))
		for index, field := range fields {
			texts[index], _ = record[field].(string)
		}
		records = append(records, strings.Join(texts, "|"))
	}
	return records
}

// AwaitRecords waits until the records of ReadRecords are expected, in any order. A retry may repeat one.
func AwaitRecords(t *testing.T, directory string, category audit.Category, fields []string, expected ...string) {
	t.Helper()
	polltest.Poller{Timeout: time.Minute, Interval: 10 * time.Millisecond}.WaitUntilSuccess(t, category.String()+" has the expected records", func() error {
		actual := slices.Compact(slices.Sorted(slices.Values(ReadRecords(t, directory, category, fields...))))
		if !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
			return fmt.Errorf("records are %q, expected %q", actual, expected)
		}
		return nil
	})
}
