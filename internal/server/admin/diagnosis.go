package admin

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/hotspot"
	"tierstore.example/tierstore/internal/base/slowlog"
)

const (
	// MaxRowCount bounds each list of a cluster's Diagnosis.
	MaxRowCount = 10
	// MaxNodeItemCount bounds a node's hot spots. It is higher because a prefix also lists its parents.
	MaxNodeItemCount = 4 * MaxRowCount
)

// DiskCalls summarizes the recent calls of one diskio.Operation.
type DiskCalls struct {
	Count uint64        `json:"count"`
	Mean  time.Duration `json:"mean_ns"`
	P99   time.Duration `json:"p99_ns"`
}

// DiskLatency describes one directory of a node.
type DiskLatency struct {
	Node      string `json:"node"`
	Directory string `json:"directory"`
	// Calls has the reads, the writes and the syncs.
	Calls [diskio.OperationCount]DiskCalls `json:"calls"`
}

// getRank adds the means, so that many cached reads do not hide slow syncs. A mean of few calls counts less, since healthy disks have outliers.
func (d DiskLatency) getRank() (rank float64) {
	for _, calls := range d.Calls {
		rank += calls.Mean.Seconds() * float64(calls.Count) / float64(calls.Count+2)
	}
	return rank
}

// Diagnosis says what has recently been slow or busy on a node, or in the cluster. Users' names in it are escaped.
type Diagnosis struct {
	hotspot.Report
	SlowRequests []slowlog.Entry `json:"slow_requests"`
	Disks        []DiskLatency   `json:"disks"`
	// HasWithheldKeys says that a node has left out its keys, because it could not check for revoked credentials.
	HasWithheldKeys bool `json:"withheld_keys,omitempty"`
}

// escapeName returns name as in a Go string literal, so that it is valid UTF-8 and has no control character.
func escapeName(name string) string {
	quoted := strconv.Quote(name)
	return quoted[1 : len(quoted)-1]
}

// NewDiagnosis returns the diagnosis of one node, and takes its arguments.
func NewDiagnosis(node string, report hotspot.Report, slowRequests []slowlog.Entry, disks []DiskLatency) *Diagnosis {
	for _, items := range [][]hotspot.Item{report.Keys, report.Prefixes, report.Clients} {
		for index := range items {
			items[index].Name = escapeName(items[index].Name)
		}
	}
	for index := range slowRequests {
		entry := &slowRequests[index]
		entry.Node, entry.Key, entry.Client = node, escapeName(entry.Key), escapeName(entry.Client)
	}
	for index := range disks {
		disks[index].Node = node
	}
	return &Diagnosis{Report: report, SlowRequests: slowRequests, Disks: disks}
}

// WithholdKeys removes every key and prefix.
func (d *Diagnosis) WithholdKeys() {
	d.Keys, d.Prefixes, d.HasWithheldKeys = nil, nil, true
	for index := range d.SlowRequests {
		d.SlowRequests[index].Key = ""
	}
}

// MergeDiagnoses replaces the nodes' diagnoses with one of the cluster, whose size does not depend on their number.
func (s *ClusterStatus) MergeDiagnoses() {
	merged := new(Diagnosis)
	var reports []hotspot.Report
	for _, node := range s.Nodes {
		if node.Status == nil || node.Status.Diagnosis == nil {
			continue
		}
		own := node.Status.Diagnosis
		node.Status.Diagnosis, reports = nil, append(reports, own.Report)
		merged.SlowRequests, merged.Disks = append(merged.SlowRequests, own.SlowRequests...), append(merged.Disks, own.Disks...)
		merged.HasWithheldKeys = merged.HasWithheldKeys || own.HasWithheldKeys
	}
	merged.Report, merged.SlowRequests = hotspot.MergeReports(reports, MaxRowCount), slowlog.SelectSlowest(merged.SlowRequests, MaxRowCount)
	merged.Disks = slices.DeleteFunc(merged.Disks, func(disk DiskLatency) bool { return disk.getRank() == 0 })
	slices.SortStableFunc(merged.Disks, func(a, b DiskLatency) int { return cmp.Compare(b.getRank(), a.getRank()) })
	merged.Disks = merged.Disks[:min(len(merged.Disks), MaxRowCount)]
	s.Diagnosis = merged
}
