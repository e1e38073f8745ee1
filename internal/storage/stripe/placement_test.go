package stripe

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/protocol"
)

func newTestMap(nodesPerSite int) *cluster.Map {
	m := &cluster.Map{Version: 1, ClusterVersion: protocol.V6}
	for number := range cluster.SiteCount * nodesPerSite {
		node := cluster.Node{ID: cluster.NodeID(number + 1), Site: number / nodesPerSite, Metadata: number%nodesPerSite < 3}
		if m.Nodes = append(m.Nodes, node); node.Metadata {
			m.Voters = append(m.Voters, node.ID)
		}
	}
	return m
}

func listTargetIDs(m *cluster.Map, code Code, group uint64) (ids []cluster.NodeID) {
	for _, node := range PlaceRow(m, NewID(code, 1, 1, group), 0).Targets {
		ids = append(ids, node.ID)
	}
	return ids
}

func TestSelectCode(t *testing.T) {
	for _, testCase := range []struct {
		name         string
		nodesPerSite int
		edit         func(*cluster.Map)
		expected     string
	}{
		{"smallest cluster", 3, func(*cluster.Map) {}, "2+1"},
		{"no spare for a wide row", 14, func(*cluster.Map) {}, "2+1"},
		{"15 nodes", 15, func(*cluster.Map) {}, "12+2"},
		{"one of 15 drains", 15, func(m *cluster.Map) { m.Nodes[20].Draining = true }, "2+1"},
		{"one of 15 is out", 15, func(m *cluster.Map) { m.Nodes[20].State = cluster.NodeOut }, "12+2"},
		{"one of 3 is down", 3, func(m *cluster.Map) { m.Nodes[4].State = cluster.NodeDown }, "site 1 has 2"},
		{"upgrade not finalized", 3, func(m *cluster.Map) { m.ClusterVersion = protocol.V5 }, "cluster finalize"},
	} {
		m := newTestMap(testCase.nodesPerSite)
		testCase.edit(m)
		code, err := SelectCode(m)
		if err == nil && code.String() != testCase.expected || err != nil && (!strings.Contains(err.Error(), testCase.expected) || strings.Contains(testCase.expected, "+")) {
			t.Errorf("%s: SelectCode = %d, %v; expected %q", testCase.name, code, err, testCase.expected)
		}
	}
}

func TestRowsHaveDistinctNodesAndAvoidVotersAndRacks(t *testing.T) {
	for nodesPerSite, expectedVoterCount := range map[int]int{15: 2, 17: 0, 60: 0} {
		m := newTestMap(nodesPerSite)
		for number := range m.Nodes {
			m.Nodes[number].Rack = fmt.Sprint("rack", number%10)
		}
		for group := range uint64(200) {
			row := PlaceRow(m, NewID(Wide, 1, 1, group), 1)
			nodes, rackCounts, voterCount := make(map[*cluster.Node]bool), make(map[string]int), 0
			for _, node := range row.Targets {
				nodes[node] = true
				rackCounts[node.Rack]++
				if node.Metadata {
					voterCount++
				}
				if node.Site != 1 || rackCounts[node.Rack] > 2 {
					t.Fatalf("group %d on %d nodes: node %+v is in another site, or the third of its rack", group, nodesPerSite, node)
				}
			}
			hasTargetAsHelper := slices.ContainsFunc(row.ListHelpers(), func(helper *cluster.Node) bool { return helper == nil || nodes[helper] })
			if len(nodes) != Wide.GetWidth() || voterCount != expectedVoterCount || hasTargetAsHelper {
				t.Fatalf("group %d on %d nodes has %d distinct targets with %d voters, expected 14 with %d; a helper is a target or nil: %t",
					group, nodesPerSite, len(nodes), voterCount, expectedVoterCount, hasTargetAsHelper)
			}
		}
	}
}

func TestLossOfANodeMovesFewOtherShards(t *testing.T) {
	for _, testCase := range []struct {
		code         Code
		nodesPerSite int
		maxRatio     float64
	}{{Wide, 300, 1.1}, {Wide, 15, 4}, {Narrow, 6, 1.5}, {Narrow, 3, 0}} {
		before, after := newTestMap(testCase.nodesPerSite), newTestMap(testCase.nodesPerSite)
		lost := &after.Nodes[testCase.nodesPerSite-1]
		lost.State = cluster.NodeOut
		lostCount, movedCount := 0, 0
		for group := range uint64(1500) {
			newTargets := listTargetIDs(after, testCase.code, group)
			for position, target := range listTargetIDs(before, testCase.code, group) {
				if target == lost.ID {
					lostCount++
				}
				if target != newTargets[position] {
					movedCount++
				}
			}
		}
		ratio := float64(movedCount) / float64(lostCount)
		t.Logf("%v on %d nodes: %.2f shards move for each lost one", testCase.code, testCase.nodesPerSite, ratio)
		if ratio > testCase.maxRatio {
			t.Errorf("the ratio is %.2f, expected at most %.2f", ratio, testCase.maxRatio)
		}
	}
}
