package transport

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// Each connection bounds its own queue of replies, and this file bounds their sum over all clients.
// A request that has arrived in part counts with its size, but only against clients that have stopped inside a request.
// Otherwise healthy uploads would disconnect slow readers, whose progress is visible only at long intervals.
const (
	// minUnreadBytes is the queue length from which a connection counts.
	minUnreadBytes = 16 << 10
	// A client has stopped reading after maxStalledChecks without progress. Checks are
	// counted rather than timed, so that a pause of this process closes no connection.
	unreadCheckInterval, maxStalledChecks = 100 * time.Millisecond, 10
)

// unreadReplies closes the connections of clients that have stopped reading while
// the queued replies exceed Config.MaxUnreadBytes. Such a client dials again when it resumes.
type unreadReplies struct {
	network    *Network
	isChecking atomic.Bool
}

// recordReply follows the queueing of a reply on c, or the start of a large request.
func (u *unreadReplies) recordReply(c *connection) {
	if hasUnreadReplies(c) && !u.isChecking.Load() {
		u.startChecks()
	}
}

func getUnreadBytes(c *connection) int64 { return c.queuedBytes.Load() + c.incomingBytes.Load() }

func hasUnreadReplies(c *connection) bool {
	// A connection that has queued or read something has its credential.
	return getUnreadBytes(c) >= minUnreadBytes && c.credential.Node == 0
}

func (u *unreadReplies) startChecks() {
	if u.network.config.MaxUnreadBytes > 0 && !u.isChecking.Swap(true) {
		go u.runChecks()
	}
}

func (u *unreadReplies) listConnections() (connections []*connection) {
	u.network.mutex.Lock()
	defer u.network.mutex.Unlock()
	for c := range u.network.accepted {
		if hasUnreadReplies(c) {
			connections = append(connections, c)
		}
	}
	return connections
}

// runChecks returns once no connection has a queue.
func (u *unreadReplies) runChecks() {
	var stalledCounts map[*connection]int
	for isFirst := true; isFirst || len(stalledCounts) > 0; isFirst = false {
		time.Sleep(unreadCheckInterval)
		stalledCounts = u.checkConnections(stalledCounts)
	}
	u.isChecking.Store(false)
	// recordReply may have seen the flag since the last check.
	if len(u.listConnections()) > 0 {
		u.startChecks()
	}
}

// checkConnections takes and returns the number of successive checks at which each queue had not moved.
func (u *unreadReplies) checkConnections(previousCounts map[*connection]int) map[*connection]int {
	connections, counts := u.listConnections(), make(map[*connection]int)
	var totalReplyBytes, totalRequestBytes int64
	for _, c := range connections {
		totalReplyBytes += c.queuedBytes.Load()
		totalRequestBytes += c.incomingBytes.Load()
		counts[c] = previousCounts[c] + 1
		if c.socket.hasProgressed.Swap(false) {
			counts[c] = 0
		}
	}
	slices.SortFunc(connections, func(a, b *connection) int { return cmp.Compare(counts[b], counts[a]) })
	for _, c := range connections {
		limitBytes, replyBytes, requestBytes := u.network.config.MaxUnreadBytes, c.queuedBytes.Load(), c.incomingBytes.Load()
		totalBytes := totalReplyBytes
		if requestBytes > 0 {
			totalBytes += totalRequestBytes
		}
		if totalBytes <= limitBytes || counts[c] < maxStalledChecks {
			continue
		}
		err := fmt.Errorf("client %s has stopped with %d bytes of unread replies and unfinished requests, and those of all clients exceed %d", c.credential.Name, replyBytes+requestBytes, limitBytes)
		u.network.config.Logger.Warn("closing connection", "error", err)
		c.close(err)
		totalReplyBytes -= replyBytes
		totalRequestBytes -= requestBytes
	}
	return counts
}
