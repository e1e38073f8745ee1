package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// stageMeans averages the stages of commits, over all seeds that run at the same time.
type stageMeans struct {
	mutex  sync.Mutex
	sums   map[replica.Stage]time.Duration
	counts map[replica.Stage]int
}

func (m *stageMeans) addSample(stage replica.Stage, duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sums == nil {
		m.sums, m.counts = make(map[replica.Stage]time.Duration), make(map[replica.Stage]int)
	}
	m.sums[stage] += duration
	m.counts[stage]++
}

// takeSummary describes the samples since its last call.
func (m *stageMeans) takeSummary() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var parts []string
	for _, stage := range slices.Sorted(maps.Keys(m.sums)) {
		parts = append(parts, fmt.Sprint(stage, " ", (m.sums[stage]/time.Duration(m.counts[stage])).Round(time.Millisecond)))
	}
	m.sums = nil
	return strings.Join(parts, ", ")
}

// startPauses pauses each of nodes at random, for share of the time, as a busy host does.
func (l *bookingLoad) startPauses(nodes []*node, share float64, maxPause time.Duration) {
	if share == 0 {
		return
	}
	maxRun := time.Duration(float64(maxPause) * (1 - share) / share)
	for _, n := range nodes {
		var pauseNode func()
		pauseNode = func() {
			if !l.isStopped {
				pause := l.drawDuration(0, maxPause)
				l.pauseNodes([]*node{n}, pause)
				l.schedule(pause+l.drawDuration(0, maxRun), pauseNode)
			}
		}
		l.schedule(l.drawDuration(0, maxRun), pauseNode)
	}
}

// getRelay returns a voter of site that does not lead its stream.
func (s scenario) getRelay(site int) *node {
	nodes := s.getSiteNodes(site)
	return nodes[slices.IndexFunc(nodes, func(n *node) bool { return slices.Contains(s.getNewestMap().Voters, n.ID) && n != s.getLeader(site) })]
}

// lateHolders stands for the slowest cache of each executor: it keeps its lease, and acknowledges
// an invalidation only when that lease has passed. A nil one does nothing.
type lateHolders struct {
	load     *bookingLoad
	lease    time.Duration
	renewals map[*replica.Replica]*cachelease.Renewal
}

func (l *bookingLoad) startLateHolders(lease time.Duration) *lateHolders {
	if lease == 0 {
		return nil
	}
	return &lateHolders{l, lease, make(map[*replica.Replica]*cachelease.Renewal)}
}

// bindKey binds one key in twenty at all of its executors, which also renews their leases.
func (h *lateHolders) bindKey(key string) {
	const holderID = 1000
	if h == nil || !h.load.drawBool(0.05) {
		return
	}
	for _, site := range h.load.sites {
		for _, grantor := range h.load.getExecutors(site, key) {
			if h.renewals[grantor] == nil {
				h.renewals[grantor] = &cachelease.Renewal{Holder: 1}
			}
			renewal := h.renewals[grantor]
			lookup := &replica.Lookup{From: holderID, Key: key, Request: cachelease.Request{Renewal: *renewal}}
			// A refused lookup binds nothing.
			_ = grantor.StartLookup(lookup, func(_ *object.Record, reply cachelease.Reply, err error) {
				if err == nil && reply.Epoch != 0 {
					renewal.Epoch, renewal.Processed = reply.Epoch, reply.Sequence
					h.load.schedule(h.lease, func() { renewal.Acknowledged = reply.Sequence })
				}
			})
		}
	}
}
