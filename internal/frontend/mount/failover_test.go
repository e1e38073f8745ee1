package mount

import (
	"fmt"
	"math"
	"os"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

func TestFailedOverMountReadsAPathAtOnceAndIsNeverStale(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{})
	m := startMount(t, localclustertest.WriteDelayedConfig(t, cluster, 1))
	store := must(clientcore.Open(cluster.GetSiteOnlyConfigPath(0)))
	defer store.Close()
	m.runShell("mkdir d e; ln -s ../e/link d/link")
	const maxRoundCount, nameFormat = 50, "d/%d/deep/f"
	var puts []clientcore.Mutation
	for round := range maxRoundCount {
		puts = append(puts, clientcore.Put(fmt.Sprintf(nameFormat, round), clientcore.Bytes([]byte("old"))))
	}
	must(store.Commit(t.Context(), clientcore.Transaction{Mutations: puts}))
	localclustertest.InjectFault(t, cluster, localcluster.ActionKill, "site:1")
	// The minimum excludes the rounds that outlast a validity.
	readCount := math.MaxInt
	for round := 0; round < 5 || round < maxRoundCount && readCount > 1; round++ {
		name := fmt.Sprintf(nameFormat, round)
		before := m.getStatistics().Reads
		m.expectContent(name, "old")
		readCount = min(readCount, m.getStatistics().Reads-before)
		must(store.PutBytes(t.Context(), name, []byte("new")))
		m.expectContent(name, "new")
	}
	if readCount > 1 {
		t.Errorf("a get of an uncached path took %d round trips, expected 1", readCount)
	}
	m.write("d/link", "through the link")
	m.expectContent("e/link", "through the link")
	var group sync.WaitGroup
	for index := range 32 {
		group.Go(func() {
			name := fmt.Sprint("d/new", index)
			expectErrno(t, "open "+name, getError(os.Open(m.getPath(name))), unix.ENOENT)
			err := os.WriteFile(m.getPath(name), []byte(name), 0o644)
			if err != nil {
				t.Error(err)
			}
			m.expectContent(name, name)
		})
	}
	group.Wait()
}
