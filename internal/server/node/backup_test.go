package node_test

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// One writer in each site puts sequence number N to key N mod keyCount, in order,
// so any snapshot holds a run of consecutive numbers from each writer.
func TestBackupDuringWritesRestoresOneSnapshot(t *testing.T) {
	const keyCount, backupCount = 40, 5
	c := localclustertest.Start(t, localcluster.Options{})
	formatKey := func(site, sequence int) string { return fmt.Sprintf("ring/%d/%d", site, sequence%keyCount) }
	stopped, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	var acknowledged [3]atomic.Int64
	for site := range acknowledged {
		writer := openClient(t, c.GetClientConfigPath(site))
		writers.Go(func() {
			for sequence := 0; stopped.Err() == nil; sequence++ {
				if _, err := writer.Apply(t.Context(), clientcore.Put(formatKey(site, sequence), clientcore.Bytes(buildValue(sequence)))); err != nil {
					t.Errorf("site %d, write %d: %v", site, sequence, err)
					return
				}
				acknowledged[site].Store(int64(sequence))
			}
		})
	}
	directory := t.TempDir()
	var minSequences [backupCount][3]int
	for index := range backupCount {
		for site := range acknowledged {
			waitUntil(t, "the writer has advanced", func() error {
				minSequences[index][site] = int(acknowledged[site].Load())
				if minSequences[index][site] < keyCount*(index+1) {
					return fmt.Errorf("site %d is at %d", site, minSequences[index][site])
				}
				return nil
			})
		}
		runCommand(t, "backup", filepath.Join(directory, strconv.Itoa(index)), "--config", c.GetClientConfigPath(index%3))
	}
	stop()
	writers.Wait()

	reader := openClient(t, c.GetClientConfigPath(1))
	for index := range backupCount {
		runCommand(t, "rm", "-r", "ring/", "--config", c.GetAdminConfigPath())
		runCommand(t, "restore", filepath.Join(directory, strconv.Itoa(index)), "--config", c.GetAdminConfigPath())
		for site := range acknowledged {
			var sequences []int
			for key := range keyCount {
				restored, err := reader.Get(t.Context(), formatKey(site, key))
				require.NoError(t, err)
				sequence, err := strconv.Atoi(string(restored.Data[:8]))
				if err != nil || sequence%keyCount != key || !bytes.Equal(restored.Data, buildValue(sequence)) {
					t.Fatalf("backup %d has %.20q in %s, which was never written there", index, restored.Data, restored.Key)
				}
				sequences = append(sequences, sequence)
			}
			if last := slices.Max(sequences); last-slices.Min(sequences) != keyCount-1 || last < minSequences[index][site] {
				t.Errorf("backup %d has the writes %v of site %d, expected consecutive ones that reach %d", index, sequences, site, minSequences[index][site])
			}
		}
	}
}
