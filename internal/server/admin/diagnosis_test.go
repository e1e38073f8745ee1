package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/hotspot"
	"tierstore.example/tierstore/internal/base/slowlog"
)

const specialKey = "<script>\x1b[2J\n\t\u202e\xffé"

// newDiagnosedStatus returns the status of nodeCount nodes as a client decodes it. The last node has the slowest disk.
func newDiagnosedStatus(t *testing.T, nodeCount int) (decoded *ClusterStatus) {
	// The first node does not answer, and the second is of an earlier release.
	status := ClusterStatus{Nodes: []NodeReport{{}, {Status: new(NodeStatus)}}}
	for index := range nodeCount {
		item, duration := hotspot.Item{Name: specialKey, Usage: hotspot.Usage{Reads: 10}}, time.Duration(index+1)*time.Millisecond
		disk := DiskLatency{Directory: "/data"}
		disk.Calls[diskio.OperationSync] = DiskCalls{Count: 4, Mean: duration, P99: 2 * duration}
		diagnosis := NewDiagnosis("n"+duration.String(),
			hotspot.Report{Keys: []hotspot.Item{item}, Prefixes: []hotspot.Item{item}, Clients: []hotspot.Item{item}},
			[]slowlog.Entry{{Operation: "read", Duration: duration, Key: specialKey, Client: specialKey}}, []DiskLatency{disk, {Directory: "/idle"}})
		status.Nodes = append(status.Nodes, NodeReport{Status: &NodeStatus{Diagnosis: diagnosis}})
	}
	status.MergeDiagnoses()
	encoded, err := json.Marshal(status)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	return decoded
}

func TestMergedDiagnosisHasTheWorstOfAllNodes(t *testing.T) {
	status := newDiagnosedStatus(t, 50)
	require.Nil(t, status.Nodes[2].Status.Diagnosis)
	require.Len(t, status.Diagnosis.SlowRequests, MaxRowCount)
	require.Len(t, status.Diagnosis.Disks, MaxRowCount)
	tables := status.Diagnosis.BuildTables()
	require.Equal(t, "n50ms", tables[0].Rows[0][1])
	require.Equal(t, []string{"n50ms", "-", "-", "50.00/100.00", "4", "/data"}, tables[1].Rows[0])
	require.Equal(t, "500", tables[2].Rows[0][0])
}

func TestOneSlowCallRanksBelowASlowDisk(t *testing.T) {
	outlier := DiskLatency{Calls: [...]DiskCalls{{Count: 5, Mean: 8 * time.Millisecond}, {Count: 1, Mean: 124 * time.Millisecond}, {}}}
	slowSyncs := DiskLatency{Calls: [...]DiskCalls{{Count: 1e6, Mean: time.Microsecond}, {}, {Count: 50, Mean: 60 * time.Millisecond}}}
	require.Greater(t, slowSyncs.getRank(), outlier.getRank())
}

func TestNamesStayTextInTheTerminalAndOnThePage(t *testing.T) {
	const escaped = `\x1b[2J\n\t\u202e\xffé`
	status := newDiagnosedStatus(t, 1)
	var text strings.Builder
	require.NoError(t, status.Diagnosis.WriteText(&text, 1))
	require.Equal(t, 5, strings.Count(text.String(), "<script>"+escaped), text.String())
	response := httptest.NewRecorder()
	NewStatusPage(func(context.Context, StatusRequest) (*ClusterStatus, error) { return status, nil }).
		ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	require.Equal(t, 5, strings.Count(response.Body.String(), "&lt;script&gt;"+escaped), response.Body.String())
	require.Contains(t, response.Body.String(), "</html>")
}

func TestWithheldKeysLeaveTheRestAndANote(t *testing.T) {
	diagnosis := newDiagnosedStatus(t, 1).Diagnosis
	diagnosis.WithholdKeys()
	var text strings.Builder
	require.NoError(t, diagnosis.WriteText(&text, 1))
	require.Equal(t, 2, strings.Count(text.String(), "<script>"), "only the clients' names remain:\n%s", text.String())
	require.Contains(t, text.String(), "show no keys")
}

func TestActivityHasTheQuantilesOfEachCommitStage(t *testing.T) {
	var text strings.Builder
	sampleSet{
		commitStageMetric + `_bucket{le="0.004", stage="sync"}`: 100, commitStageMetric + `_bucket{le="+Inf", stage="sync"}`: 100,
		commitStageMetric + `_bucket{le="+Inf", stage="pack"}`: 0,
	}.writeCommitStages(&text)
	require.Equal(t, "\nStages of the log, as p50/p99: sync 2.00/3.96\n", text.String())
}
