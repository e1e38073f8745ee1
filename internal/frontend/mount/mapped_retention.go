package mount

import (
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
)

// mappedRetentionInterval is far below the time for which the nodes keep a replaced version's blocks.
const mappedRetentionInterval = 2 * time.Second

// runMappedRetention keeps a reader open on each version that a mapping shows, so that
// its blocks outlast a rewrite. A descriptor's own reader is dropped when memory is short.
func (fs *fileSystem) runMappedRetention() {
	type versionID struct {
		fileID  uint64
		version clientcore.Version
	}
	v := fs.volume
	var readers map[versionID]*clientcore.Reader
	for clock.Sleep(v.store.Context, mappedRetentionInterval) == nil {
		needed := make(map[versionID]*clientcore.Reader)
		for _, open := range fs.nodes.getOpenFiles() {
			mapped := open.node.getMappedVersion()
			if mapped == nil || mapped.IsComplete() || !mapped.HasContent() {
				continue
			}
			id := versionID{mapped.FileID, mapped.Version}
			if readers[id] != nil {
				needed[id] = readers[id]
			} else if needed[id] == nil {
				needed[id] = v.store.Client.NewReader(v.store.Context, *mapped.GetObject())
			}
		}
		for id, reader := range readers {
			if needed[id] == nil {
				_ = reader.Close() // Close always returns nil.
			}
		}
		readers = needed
		for _, reader := range readers {
			// After a failure, the page fault that needs the layout reports it.
			_ = reader.ShareLayout(v.store.Context)
		}
	}
}
