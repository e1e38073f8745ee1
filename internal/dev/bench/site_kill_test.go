package bench

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/bench/load"
	"tierstore.example/tierstore/internal/dev/bench/report"
)

func TestClientsOfSeparateGeneratorsLeaveSiteAtItsKill(t *testing.T) {
	const workloadText = `
name: kill
rate: 150
interface: sdk
datasets: [{name: rows, prefix: rows/, count: 100, size: {distribution: fixed, median: 16B}}]
operations: [{type: put, weight: 1, dataset: rows, keys: {distribution: uniform}}]
`
	var mutex sync.Mutex
	var lines []string
	runFor := func(suffix string) *report.Report {
		target := startTarget(t)
		links := startGenerators(t, target.connect, load.Role{Site: 0, Weight: 1}, load.Role{Site: 1, Weight: 1}, load.Role{Site: 2, Weight: 1})
		result, err := Run(t.Context(), target, links, Options{WorkloadText: []byte(workloadText + suffix), LogProgress: func(format string, arguments ...any) {
			mutex.Lock()
			defer mutex.Unlock()
			lines = append(lines, fmt.Sprintf(format, arguments...))
		}})
		require.NoError(t, err)
		require.Zero(t, result.Violations)
		return result
	}
	beforeKill := runFor("warmup: 0s\nduration: 5s\n")
	acrossKill := runFor("warmup: 0s\nduration: 6s\nfaults: [{at: 5s, action: kill, target: 'site:1'}]\n")
	require.Equal(t, beforeKill.Sites[1].Offered, acrossKill.Sites[1].Offered)
	require.True(t, slices.ContainsFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "the first write after kill site:1 took half of the generators")
	}), "progress: %q", lines)
}
