package clientwire

import (
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// ScanIdleTimeout ends a scan whose client has sent no request for that long.
const ScanIdleTimeout = 30 * time.Second

// ScanAction selects what a ScanRequest does.
type ScanAction uint8

// The actions. ScanNext consumes a page, so it must never be retried. ScanKeepAlive and ScanStop
// may also go to a node that does not run the scan, which then renews or ends its hold on garbage collection.
const (
	ScanStart ScanAction = iota
	ScanNext
	ScanKeepAlive
	ScanStop
)

// ScanRequest drives a scan of one snapshot on one node.
type ScanRequest struct {
	ID     uint64
	Prefix string
	Action ScanAction
}

// Code implements codec.Message.
func (r *ScanRequest) Code(c *codec.Coder) {
	codec.Fixed64(c, &r.ID)
	codec.String(c, &r.Prefix)
	codec.Uint(c, &r.Action)
}

// ScanEntry is one object of a scan.
type ScanEntry struct {
	Key    string
	Info   object.Info
	Layout Value
}

// Code implements codec.Message.
func (e *ScanEntry) Code(c *codec.Coder) {
	codec.String(c, &e.Key)
	e.Info.Code(c)
	e.Layout.Code(c)
}

// ScanReply is a page, possibly empty, or the end of the scan with its snapshot.
type ScanReply struct {
	Entries    []ScanEntry
	IsComplete bool
	At         object.Timestamp
}

// Code implements codec.Message.
func (r *ScanReply) Code(c *codec.Coder) {
	codec.Messages(c, &r.Entries)
	codec.Bool(c, &r.IsComplete)
	codec.Uint(c, &r.At)
}
