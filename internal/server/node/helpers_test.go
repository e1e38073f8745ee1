package node_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/test/polltest"
)

var waitUntil = polltest.Poller{Timeout: time.Minute, Interval: 100 * time.Millisecond}.WaitUntilSuccess

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

// tryCommand runs the tierstore binary and returns its combined output.
func tryCommand(t *testing.T, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, localclustertest.GetBinary(t), arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("tierstore %s: %w\n%s", strings.Join(arguments, " "), err, output)
	}
	return strings.TrimSpace(string(output)), err
}

func runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := tryCommand(t, arguments...)
	require.NoError(t, err)
	return output
}

func waitUntilRedundant(t *testing.T, c *localcluster.Cluster) {
	t.Helper()
	waitUntil(t, "the cluster survives a site plus a node", func() error {
		_, err := tryCommand(t, "status", "--check", "--config", c.GetAdminConfigPath())
		return err
	})
}

func openClient(t *testing.T, configPath string) *clientcore.Client {
	t.Helper()
	opened, err := clientcore.Open(configPath)
	require.NoError(t, err)
	t.Cleanup(func() { opened.Close() })
	return opened
}

// buildValue returns a value that identifies index. Every tenth is stored in blocks.
func buildValue(index int) []byte {
	repeatCount := 10
	if index%10 == 0 {
		repeatCount = 30000
	}
	return bytes.Repeat(fmt.Appendf(nil, "%08d", index), repeatCount)
}

func writeObjects(t *testing.T, writer *clientcore.Client, prefix string, count int) {
	t.Helper()
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() {
			if _, err := writer.PutBytes(t.Context(), fmt.Sprint(prefix, index), buildValue(index)); err != nil {
				t.Errorf("PutBytes(%s%d) = %v", prefix, index, err)
			}
		})
	}
	group.Wait()
}

func checkObject(ctx context.Context, reader *clientcore.Client, prefix string, index int) error {
	actual, err := reader.Get(ctx, fmt.Sprint(prefix, index))
	if expected := buildValue(index); err != nil || !bytes.Equal(actual.Data, expected) {
		return fmt.Errorf("Get(%s%d) = %d bytes, error %w, expected the %d written", prefix, index, len(actual.Data), err, len(expected))
	}
	return nil
}

func checkObjects(t *testing.T, reader *clientcore.Client, prefix string, count int) {
	t.Helper()
	for index := range count {
		require.NoError(t, checkObject(t.Context(), reader, prefix, index))
	}
}

// startLoad writes and reads back objects from each site, and fails the test on
// any error. The returned function stops it and logs the longest write.
func startLoad(t *testing.T, c *localcluster.Cluster) (stop func()) {
	stopped, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for site := range 3 {
		siteClient, prefix := openClient(t, c.GetClientConfigPath(site)), fmt.Sprintf("load/%d/", site)
		group.Go(func() {
			var longest time.Duration
			index := 0
			for ; stopped.Err() == nil; index++ {
				start := time.Now()
				_, err := siteClient.PutBytes(context.Background(), fmt.Sprint(prefix, index), buildValue(index))
				longest = max(longest, time.Since(start))
				if err == nil {
					err = checkObject(context.Background(), siteClient, prefix, index)
				}
				if err != nil {
					t.Errorf("site %d, write %d at %s: %v", site, index, time.Now().Format(time.StampMilli), err)
					return
				}
				time.Sleep(10 * time.Millisecond)
			}
			t.Logf("site %d: %d writes, the longest %v", site, index, longest)
		})
	}
	stop = func() { cancel(); group.Wait() }
	t.Cleanup(stop)
	return stop
}
