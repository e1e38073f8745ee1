package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// Heartbeats need no disk, so a process judges its own by the duration of its syncs. It compares that
// with its peers', because leaving helps only if they can go on.

// ErrDiskStalled means that a sync of the write-ahead log has not returned while those of the
// peers have. The process must close the replica, which waits for the disk, and open it again.
var ErrDiskStalled = errors.New("disk is stalled")

// slowSyncFactor is the ratio to the peers' sync delay above which a disk counts as slow.
const slowSyncFactor = 4

// getSyncDelay returns the duration of the last write, or that of the write in progress if it is longer.
func (d *diskState) getSyncDelay(now time.Duration) time.Duration {
	if d.isWriting {
		return max(d.writeDuration, now-d.writeStartedAt)
	}
	return d.writeDuration
}

// getPeerSyncDelay returns the sync delay that a quorum of the other voters, and most of the other
// processes, do not exceed. hasQuorum is false if fewer voters than that are connected.
func (d *failureDetector) getPeerSyncDelay() (delay time.Duration, hasQuorum bool) {
	var delays, voterDelays []time.Duration
	for _, p := range d.peers {
		if p != d.self && d.isConnected(p) {
			delays = append(delays, p.report.Health.SyncDelay)
			if slices.Contains(d.state.VoterIDs, p.disk.ID) {
				voterDelays = append(voterDelays, p.report.Health.SyncDelay)
			}
		}
	}
	if len(voterDelays) < stream.Quorum {
		return 0, false
	}
	slices.Sort(delays)
	slices.Sort(voterDelays)
	return max(voterDelays[stream.Quorum-1], delays[len(delays)/2]), true
}

// checkDiskProgress runs at each heartbeat. It sets isStalled, and stops the replica if a write still does not return.
func (c *consensus) checkDiskProgress() {
	d := &c.disk
	delay := d.getSyncDelay(c.now)
	peerDelay, hasQuorum := c.detector.getPeerSyncDelay()
	if !hasQuorum || delay <= max(timeouts.DiskProbe, slowSyncFactor*peerDelay) {
		d.keptUpAt = c.now
	}
	// Disks that stalled together do not all resume at once, so the time before keptUpAt counts as one DiskProbe.
	excess := min(delay, c.now-d.keptUpAt+timeouts.DiskProbe) - c.detector.tolerance
	wasStalled := d.isStalled
	d.isStalled = excess >= timeouts.DiskStall
	if d.isStalled && !wasStalled {
		c.config.Logger.Warn("leaving the roster because the disk is stalled", "sync_delay", delay, "peer_sync_delay", peerDelay)
	}
	if d.isWriting && min(excess, c.now-d.writeStartedAt) >= timeouts.DiskFailure {
		c.stop(fmt.Errorf("a write to %s has not returned for over %v: %w", c.config.LogDirectory, timeouts.DiskFailure, ErrDiskStalled))
		c.config.Logger.Error("stopping the metadata replica until its disk returns", "error", c.err)
	}
}
