package blockstore

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
)

// A node is named by its site, A to C, and its rank for the block. The first holder plans the repair.
func TestRepairPlans(t *testing.T) {
	for _, testCase := range []struct {
		name, out, draining, silent, holders string
		isAwaited                            bool
		urgency                              urgency
		expected                             string
	}{
		{name: "wiped node", holders: "B0 C0", urgency: urgencyRestore, expected: "A0>A1"},
		{name: "helper has the copy", holders: "B0 C0 A1", urgency: urgencyMove, expected: "A0"},
		{name: "drain", draining: "A0", holders: "B0 C0 A0", urgency: urgencyMove, expected: "A1"},
		{name: "site out for long", out: "A0 A1 A2", holders: "B0 C0", urgency: urgencyRestore, expected: "B1 C1"},
		{name: "site awaited", out: "A0 A1 A2", isAwaited: true, holders: "B0 C0", urgency: urgencyRestore},
		{name: "and a silent node", out: "A0 A1 A2", isAwaited: true, silent: "C0", holders: "B0", urgency: urgencyLastCopy},
		{name: "and a wiped node", out: "A0 A1 A2", isAwaited: true, holders: "B0", urgency: urgencyLastCopy, expected: "C0>C1"},
		{name: "and a node out", out: "A0 A1 A2 C0", isAwaited: true, holders: "B0", urgency: urgencyLastCopy, expected: "C1>C2"},
		{name: "and both copies in one site", out: "A0 A1 A2", isAwaited: true, holders: "B0 B1", urgency: urgencyRestore, expected: "C0>C1"},
		{name: "first node returns", out: "A0 A1", isAwaited: true, holders: "B0 C0", urgency: urgencyRestore},
		{name: "and takes a last copy", out: "A0 A1", isAwaited: true, holders: "B0", urgency: urgencyLastCopy, expected: "A2 C0>C1"},
	} {
		m, names := buildMap(3), make(map[*cluster.Node]string)
		var holder *cluster.Node
		for site := range cluster.SiteCount {
			for rank, node := range RankNodes(m, site, GetGroupHash(testBlock.ID), isPlaceable) {
				names[node] = fmt.Sprintf("%c%d", 'A'+site, rank)
				node.Draining = strings.Contains(testCase.draining, names[node])
				if strings.Contains(testCase.out, names[node]) {
					node.State = cluster.NodeOut
				}
				if strings.HasPrefix(testCase.holders, names[node]) {
					holder = node
				}
			}
		}
		layout, answers := newLayout(m), newSurvey(testBlock)
		layout.isAwaited[0] = testCase.isAwaited
		for nodes := layout.selectQueries(answers, true); len(nodes) > 0; nodes = layout.selectQueries(answers, true) {
			for _, node := range nodes {
				answers.asked = append(answers.asked, node)
				if !strings.Contains(testCase.silent, names[node]) {
					recordAnswers([]*survey{answers}, node, checkReply{isHeld: []bool{strings.Contains(testCase.holders, names[node])}}, 0)
				}
			}
		}
		plan := layout.planRepair(answers, holder)
		var steps []string
		for _, step := range plan.steps {
			steps = append(steps, strings.TrimSuffix(names[step.node]+">"+names[step.helper], ">"))
		}
		slices.Sort(steps)
		require.Equal(t, testCase.expected, strings.Join(steps, " "), testCase.name)
		require.Equal(t, testCase.urgency, plan.urgency, testCase.name)
	}
}
