package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/frontend/mount"
)

const siteLossWorkload = `
warmup: 1s
duration: 9s
rate: 200
limits: {inline: 0.1, memory_cache: 0.25, disk_cache: 1.0}
datasets:
  - {name: seat_maps, prefix: seatmaps/, count: 3000, size: {median: 2KiB}}
  - {name: bookings, prefix: bookings/, count: 0, size: {median: 256B}}
operations:
  - {type: get, weight: 8, dataset: seat_maps, keys: {distribution: zipf}}
  - {type: put, dataset: seat_maps}
  - {type: transaction, updates: [{dataset: seat_maps}], creates: [{dataset: bookings}]}
faults:
  - {at: 1s, action: kill, target: "site:1"}
`

func TestBenchCommitsThroughASiteLoss(t *testing.T) {
	path := filepath.Join(t.TempDir(), "workload.yaml")
	if err := os.WriteFile(path, []byte(siteLossWorkload), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, interfaceName := range []string{"sdk", "mount", "s3"} {
		t.Run(interfaceName, func(t *testing.T) {
			if err := mount.CheckAvailable(); err != nil && interfaceName == "mount" {
				t.Skipf("FUSE is unavailable: %v", err)
			}
			var progress bytes.Buffer
			command := exec.Command(localclustertest.GetBinary(t), "bench", path, "--interface", interfaceName, "--json")
			command.Env, command.Stderr = append(os.Environ(), "TMPDIR="+localclustertest.GetParentDirectory()), &progress
			output, err := command.Output()
			var result report.Report
			if err != nil || json.Unmarshal(output, &result) != nil {
				t.Fatalf("bench: %v\n%s\n%.2000s", err, &progress, output)
			}
			if result.Offered != 1800 || len(result.Check.AuditedSites) != 2 || result.CPUSeconds.Cluster <= 0 || result.TierReads["durable"] == 0 {
				t.Errorf("counts = %v, check = %+v, cpu_seconds = %+v, tier_reads = %v, expected 1800 offered, 2 audited sites, CPU time and durable reads",
					result.Counts, result.Check, result.CPUSeconds, result.TierReads)
			}
			for _, site := range []int{0, 2} {
				if result.Timeline[8].Commits == 0 || result.Sites[site].LatencyMs["transaction"].Count == 0 {
					t.Errorf("site %d committed no transaction after the loss; errors = %v, notes = %q", site, result.Errors, result.Notes)
				}
			}
		})
	}
}
