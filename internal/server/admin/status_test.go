package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
)

// buildCluster returns three voters and one storage node per site, all healthy.
func buildCluster() (*cluster.Map, []NodeReport) {
	clusterMap := &cluster.Map{Version: 1, Partitions: [][]cluster.NodeID{{1, 2, 5, 6, 9, 10}}}
	var reports []NodeReport
	for index := range 12 {
		node := cluster.Node{ID: cluster.NodeID(index + 1), Name: fmt.Sprintf("s%dn%d", index/4, index%4), Site: index / 4, Metadata: index%4 < 3}
		clusterMap.Nodes = append(clusterMap.Nodes, node)
		if node.Metadata {
			clusterMap.Voters, clusterMap.Roster = append(clusterMap.Voters, node.ID), append(clusterMap.Roster, cluster.Member{Node: node.ID})
		}
		reports = append(reports, NodeReport{Status: &NodeStatus{
			IsServing: true, IsReady: true, IsRedundancyFull: true, DiskFreeBytes: 1 << 40, CertificateExpiry: time.Now().AddDate(1, 0, 0), UptimeSeconds: 10,
			MapVersion: clusterMap.Version,
		}})
	}
	return clusterMap, reports
}

func TestAssessmentNamesEachRisk(t *testing.T) {
	for _, testCase := range []struct {
		name         string
		change       func(*cluster.Map, []NodeReport)
		expectedRisk string
	}{
		{"healthy", func(*cluster.Map, []NodeReport) {}, ""},
		{"voter down", func(_ *cluster.Map, r []NodeReport) { r[0].Status = nil }, "2+3+3 voters"},
		{"voter catching up", func(_ *cluster.Map, r []NodeReport) { r[4].Status.IsReady = false }, "3+2+3 voters"},
		{"2+1 executors", func(m *cluster.Map, _ []NodeReport) { m.Partitions[0] = []cluster.NodeID{1, 2, 5} }, "1 of 1 partitions"},
		{"repair pending", func(_ *cluster.Map, r []NodeReport) { r[3].Status.IsRedundancyFull = false }, "s0n3"},
		{"storage node down", func(_ *cluster.Map, r []NodeReport) { r[7].Status = nil }, "s1n3"},
		{"storage node rebuilt", func(m *cluster.Map, r []NodeReport) {
			r[7].Status, m.Nodes[7].State = nil, cluster.NodeOut
			r[0].Status.References.Cleared = []LostDisk{{Node: 8, IsAbsent: true}}
		}, ""},
	} {
		clusterMap, reports := buildCluster()
		testCase.change(clusterMap, reports)
		status := Assess(clusterMap, reports, time.Now())
		if !status.IsServing || status.SurvivesSitePlusNode != (testCase.expectedRisk == "") || !strings.Contains(strings.Join(status.Risks, "\n"), testCase.expectedRisk) {
			t.Errorf("%s: serving %t, survives %t, risks %q, expected risk %q", testCase.name, status.IsServing, status.SurvivesSitePlusNode, status.Risks, testCase.expectedRisk)
		}
	}
}

func TestAssessmentNamesAStallOnce(t *testing.T) {
	clusterMap, reports := buildCluster()
	for _, report := range reports {
		report.Status.IsServing, report.Status.IsReady, report.Status.Stall = false, false, "no progress"
	}
	status := Assess(clusterMap, reports, time.Now())
	risks, condition := strings.Join(status.Risks, "\n"), status.Nodes[0].Condition
	if strings.Count(risks, "no progress") != 1 || strings.Contains(risks, "voters") || condition != "stalled" {
		t.Errorf("risks %q and condition %q, expected the stall once and no risk for the voters", risks, condition)
	}
}

func TestAssessmentExplainsAClusterThatHasNotFormed(t *testing.T) {
	clusterMap, reports := buildCluster()
	for index := range reports {
		reports[index].Status = &NodeStatus{}
	}
	if risks := Assess(&cluster.Map{Nodes: clusterMap.Nodes}, reports, time.Now()).Risks; !strings.Contains(risks[0], "tierstore cluster bootstrap") {
		t.Errorf("risks are %q, expected the first to name the bootstrap command", risks)
	}
}

func TestTextShowsGatesSplitsAndRepair(t *testing.T) {
	clusterMap, reports := buildCluster()
	clusterMap.Nodes[3].Metadata, clusterMap.Roster = true, append(clusterMap.Roster, cluster.Member{Node: 4, IsGated: true})
	clusterMap.NextPartitions = make([][]cluster.NodeID, 4)
	clusterMap.Nodes[7].Draining, clusterMap.Nodes[11].Draining = true, true
	reports[0].Status.IsReady, reports[0].Status.LoadingPartitionCount = false, 2
	reports[11].Status.BlockCount, reports[11].Status.MisplacedBlocks, reports[1].Status.DamagedBlocks = 7, 7, 1
	var output strings.Builder
	if err := Assess(clusterMap, reports, time.Now()).WriteText(&output, false); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"1 partitions with at least 5 ready copies each, splitting into 4; 2 copies are loading", "7 to move, 1 damaged",
		"s0n0 0 voter catching up", "s0n3 0 gated serving", "s1n3 1 storage drained", "s2n3 2 storage draining",
	} {
		if !strings.Contains(strings.Join(strings.Fields(output.String()), " "), expected) {
			t.Errorf("status lacks %q:\n%s", expected, &output)
		}
	}
}

func TestLastVotersOfASiteCannotBeSpared(t *testing.T) {
	clusterMap, reports := buildCluster()
	status := Assess(clusterMap, reports, time.Now())
	for pattern, expected := range map[string]bool{"s?n3": true, "s1n0": false} {
		nodes, err := status.SelectNodes([]string{pattern})
		if err != nil {
			t.Fatal(err)
		}
		if err := status.CheckCanSpare(nodes); (err == nil) != expected || nodes[0].CheckDrained() == nil {
			t.Errorf("CheckCanSpare(%s) = %v, expected success %t and a node that is not drained", pattern, err, expected)
		}
	}
}

func TestNodeWithAnyRoleIsNotDrained(t *testing.T) {
	for expected, change := range map[string]func(*cluster.Map){
		"<nil>":        func(*cluster.Map) {},
		"vote":         func(m *cluster.Map) { m.OutgoingVoters = []cluster.NodeID{4} },
		"2 partitions": func(m *cluster.Map) { m.NextPartitions = [][]cluster.NodeID{{4}, {1, 4}} },
		"roster":       func(m *cluster.Map) { m.Roster = append(m.Roster, cluster.Member{Node: 4, RevokedAt: 1}) },
	} {
		clusterMap, reports := buildCluster()
		clusterMap.Nodes[3].Draining = true
		change(clusterMap)
		if err := Assess(clusterMap, reports, time.Now()).Nodes[3].CheckDrained(); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("CheckDrained = %v, expected %q", err, expected)
		}
	}
}

func TestSilentNodeIsDrainedOnlyOnceItsBlocksAreRebuilt(t *testing.T) {
	for _, isRedundancyFull := range []bool{false, true} {
		clusterMap, reports := buildCluster()
		reports[3].Status, reports[7].Status.IsRedundancyFull = nil, isRedundancyFull
		reports[0].Status.References.Cleared = []LostDisk{{Node: 4, IsAbsent: true}}
		status := Assess(clusterMap, reports, time.Now())
		if err := status.CheckRebuilt(&status.Nodes[3]); (err == nil) != isRedundancyFull {
			t.Errorf("CheckRebuilt with full redundancy %t = %v", isRedundancyFull, err)
		}
	}
}

func TestActivityShowsRatesAndQuantiles(t *testing.T) {
	clusterMap, before := buildCluster()
	_, after := buildCluster()
	after[0].Status.UptimeSeconds = 12
	after[0].Status.Samples = map[string]float64{
		`tierstore_client_reads_total{tier="memory"}`: 160, `tierstore_client_reads_total{tier="durable"}`: 40,
		`tierstore_client_read_seconds_bucket{le="0.001"}`: 100, `tierstore_client_read_seconds_bucket{le="0.002"}`: 200,
		`tierstore_client_read_seconds_bucket{le="+Inf"}`: 200,
	}
	var output strings.Builder
	if err := WriteActivity(&output, Assess(clusterMap, before, time.Now()), Assess(clusterMap, after, time.Now()), false); err != nil {
		t.Fatal(err)
	}
	_, row, _ := strings.Cut(output.String(), "total")
	if expected := strings.Fields("100 1.00 1.98 80 0 0 0 20 0 - -"); !slices.Equal(strings.Fields(row)[:len(expected)], expected) {
		t.Errorf("output:\n%s\nexpected the total to start with %v", &output, expected)
	}
}

func TestPageEscapesText(t *testing.T) {
	clusterMap, reports := buildCluster()
	clusterMap.Nodes[0].Name, reports[0] = "<script>name", NodeReport{Error: `"><script>error`}
	recorder := httptest.NewRecorder()
	NewStatusPage(func(context.Context, StatusRequest) (*ClusterStatus, error) {
		return Assess(clusterMap, reports, time.Now()), nil
	}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/", nil))
	if body := recorder.Body.String(); strings.Contains(body, "<script>") || !strings.Contains(body, "&lt;script&gt;name") || !strings.Contains(body, "</html>") {
		t.Errorf("page is incomplete or has unescaped text:\n%s", body)
	}
}
