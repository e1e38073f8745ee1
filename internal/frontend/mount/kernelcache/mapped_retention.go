package kernelcache

import (
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
)

// mappedRetentionInterval is far below the time for which the nodes keep a replaced version's blocks.
const mappedRetentionInterval = 2 * time.Second

// RunMappedRetention keeps a reader open on each version that a mapping shows, so that
// its blocks outlast a rewrite. A descriptor's own reader is dropped when memory is short.
func (c *Cache) RunMappedRetention() {
	type versionID struct {
		fileID  uint64
		version clientcore.Version
	}
	var readers map[versionID]*clientcore.Reader
	for clock.Sleep(c.config.Context, mappedRetentionInterval) == nil {
		needed := make(map[versionID]*clientcore.Reader)
		for _, open := range c.nodes.GetOpenFiles() {
			mapped := open.Node.GetMappedVersion()
			if mapped == nil || mapped.IsComplete() || !mapped.HasContent() {
				continue
			}
			id := versionID{mapped.FileID, mapped.Version}
			if readers[id] != nil {
				needed[id] = readers[id]
			} else if needed[id] == nil {
				needed[id] = c.config.Client.NewReader(c.config.Context, *mapped.GetObject())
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
			_ = reader.ShareLayout(c.config.Context)
		}
	}
}
