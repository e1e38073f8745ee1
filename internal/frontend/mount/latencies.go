package mount

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/client_golang/prometheus"

	"tierstore.example/tierstore/internal/base/latency"
	"tierstore.example/tierstore/internal/base/slowlog"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// latenciesAttribute reads as Latencies in JSON, on any file. It is not part of
// statisticsAttribute, for which earlier releases have a buffer of 4 KiB.
const latenciesAttribute = "tierstore.latencies"

// Latencies has the durations of the kernel's requests since the serving process started, by operation.
type Latencies map[string]latency.Snapshot

func (fs *sharedState) encodeLatencies() []byte {
	encoded, _ := json.Marshal(fs.server.GetLatencies())
	return encoded
}

// ReadLatencies asks the mount that contains path.
func ReadLatencies(path string) (result Latencies, _ error) {
	const maxAttributeSize = 64 << 10
	err := readJSONAttribute(path, latenciesAttribute, maxAttributeSize, &result)
	return result, err
}

// SendMetrics sends a histogram for each operation.
func (l Latencies) SendMetrics(output chan<- prometheus.Metric, mountLabels prometheus.Labels) {
	description := prometheus.NewDesc("tierstore_mount_request_seconds",
		"Duration of the kernel's requests. Those that wait for nothing are sampled.", []string{"operation"}, mountLabels)
	for operation, snapshot := range l {
		output <- prometheus.MustNewConstHistogram(description, snapshot.GetCount(), snapshot.Sum.Seconds(), snapshot.GetCumulativeCounts(), operation)
	}
}

// describeSlowRequest keeps the key of the longest call if r has no file, as a direct call has not.
func (fs *fileSystem) describeSlowRequest(r *request, entry *slowlog.Entry) {
	entry.Client = fmt.Sprintf("uid:%d,thread:%d", r.Uid, r.Pid)
	if _, address, err := fs.nodes.GetNode(0, r.NodeId); err == nil {
		entry.Key = address.Key + string(getEntryName(r))
	}
}

// getEntryName returns the name that r has in the directory r.NodeId, or nil.
func getEntryName(r *request) []byte {
	var payload []byte
	switch r.Opcode {
	case fusedevice.OpLookup, fusedevice.OpUnlink, fusedevice.OpRmdir, fusedevice.OpSymlink:
		payload = fusedevice.GetPayload[fuse.InHeader](r)
	case fusedevice.OpCreate:
		payload = fusedevice.GetPayload[fuse.CreateIn](r)
	case fusedevice.OpMkdir:
		payload = fusedevice.GetPayload[fuse.MkdirIn](r)
	case fusedevice.OpRename:
		payload = fusedevice.GetPayload[fusedevice.RenameInput](r)
	case fusedevice.OpRename2:
		payload = fusedevice.GetPayload[fuse.RenameIn](r)
	}
	name, _, _ := bytes.Cut(payload, []byte{0})
	return name
}
