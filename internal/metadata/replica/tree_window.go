package replica

import (
	"math/bits"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
)

// Each peer has its own pace, and the peers of a returning site would together take several times the log's rate of
// their source's link. So the transfers to all that no commit waits for share a window of unacknowledged bytes. They then
// get what the current entries leave of the link, and the first peers finish first. See journal/bug-return-fills-voters-links.md.
const (
	// The window holds the log's growth in sharedWindowDuration, which exceeds a round trip, and at least minSharedWindow bytes.
	sharedWindowDuration, minSharedWindow = 125 * time.Millisecond, 2 << 20
	// guaranteedWindow is what one transfer may have unacknowledged however much a slow peer holds.
	guaranteedWindow = 64 << 10
)

// transferKind says how old entries reach a peer.
type transferKind int

const (
	bySubscription transferKind = iota
	byAppend
	transferKindCount
)

// sentRange holds the entries after index after through index through, of which the last was sent at sentAt.
type sentRange struct {
	after, through uint64
	sentAt         time.Duration
}

// getUnacknowledgedSize returns the bytes of old entries that are on their way to p. After catchUpAge they count as lost.
func (t *relayTree) getUnacknowledgedSize(p *peer, index int, kind transferKind) int64 {
	sent, feed := &p.catchUps[index].sent[kind], t.log.feeds[index]
	if sent.sentAt == 0 || t.now-sent.sentAt > catchUpAge {
		return 0
	}
	if kind == byAppend {
		return max(0, feed.GetSize(max(sent.after, t.consensus.groups[index].GetMatchIndex(p.disk.ID)), sent.through))
	}
	s := &p.subscribers[index]
	size := max(0, feed.GetSize(max(sent.after, s.After, s.LastIndex), sent.through))
	return size * int64(bits.OnesCount64(uint64(s.Slots))) / int64(bits.OnesCount64(uint64(cluster.AllSlots)))
}

// hasSharedRoom reports whether more old entries may be sent to p. An acknowledgement or a heartbeat ends a refusal.
func (t *relayTree) hasSharedRoom(p *peer, index int, kind transferKind) bool {
	if t.getUnacknowledgedSize(p, index, kind) < guaranteedWindow {
		return true
	}
	var size int64
	for _, other := range t.detector.peers {
		for stream := range streamCount {
			size += t.getUnacknowledgedSize(other, stream, bySubscription) + t.getUnacknowledgedSize(other, stream, byAppend)
		}
	}
	return size < max(minSharedWindow, t.log.peakRate/int64(time.Second/sharedWindowDuration))
}

// recordSentRange counts the entries after index after through index through as unacknowledged.
func (t *relayTree) recordSentRange(p *peer, index int, kind transferKind, after, through uint64) {
	sent := &p.catchUps[index].sent[kind]
	if after != sent.through || t.now-sent.sentAt > catchUpAge {
		sent.after = after
	}
	sent.through, sent.sentAt = through, t.now
}
