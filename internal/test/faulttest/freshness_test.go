package faulttest

import (
	"errors"
	"flag"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/dev/localcluster"
	metadata "tierstore.example/tierstore/internal/metadata/service"
	"tierstore.example/tierstore/internal/server/config"
)

var stepClockFlag = flag.Bool("step-clock", false, "let tests step the wall clock of this machine, which needs root and disturbs other programs")

// The load keeps sending to the paused nodes while the others overwrite the
// keys, so a node resumes with reads in its sockets that its state cannot answer.
func TestPausedNodesNeverAnswerStale(t *testing.T) {
	for _, target := range []string{"node:s0n0", "site:1"} {
		t.Run(target, func(t *testing.T) {
			s := startScenario(t, localcluster.Options{})
			s.offerHotReads(s.getSessions("s0n0", "s1n0", "mount-1")...)
			s.waitForService()
			fault := s.injectFault(localcluster.ActionPause, target)
			s.waitForService(fault)
			s.healFault(fault)
			s.waitForService()
			s.auditKeys()
		})
	}
}

// The pauses end before, around and after the end of the 400 ms roster lease.
func TestPausesAroundLeaseExpiryNeverAnswerStale(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	for _, milliseconds := range []time.Duration{300, 400, 550, 700, 1000} {
		fault := s.injectFault(localcluster.ActionPause, "node:any")
		time.Sleep(milliseconds * time.Millisecond)
		s.healFault(fault)
		s.waitForProgress(s.failover...)
	}
	s.waitForService()
	s.auditKeys()
}

// A node without the metadata role caches records under leases from its executors.
func TestCacheNodesNeverAnswerStale(t *testing.T) {
	s := startScenario(t, localcluster.Options{NodesPerSite: 4})
	s.offerHotReads(s.getSessions("s0n3", "s1n3", "s2n3")...)
	s.waitForService()
	paused := s.injectFault(localcluster.ActionPause, "node:s0n3")
	cutOff := s.injectFault(localcluster.ActionPartition, "node:s1n3")
	s.waitForService(paused, cutOff)
	s.healFault(paused)
	s.healFault(cutOff)
	s.waitForService()
	s.auditKeys()
}

// pauseProcess stops a node or a mount for duration. Unlike injectFault it is
// quick enough for pauses of a millisecond.
func pauseProcess(pid int, duration time.Duration) {
	_ = syscall.Kill(pid, syscall.SIGSTOP)
	time.Sleep(duration)
	_ = syscall.Kill(pid, syscall.SIGCONT)
}

var cacheLeaseOptions = map[string]localcluster.Options{
	"distant sites": {NodesPerSite: 4, RoundTrips: localcluster.DefaultRoundTrips},
	// Between distant sites a commit outlasts any cache lease, even one that it does not wait for.
	"adjacent sites": {
		NodesPerSite: 4, RoundTrips: [3]time.Duration{1, 1, 1}, Settings: config.Settings{Metadata: metadata.Tuning{BatchInterval: time.Millisecond}},
	},
}

// Each process holds a cache lease on probedKey when it is paused. The key is
// overwritten during the pause, and reads wait in the process's sockets, or in
// the kernel, until it resumes.
func TestPausesAroundCacheLeaseExpiryNeverAnswerStale(t *testing.T) {
	for name, options := range cacheLeaseOptions {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, options)
			// A write that waits for another holder's lease would hide one that does not wait for these.
			s.busyLoad.stop()
			readers := s.getSessions("s0n3", "s1n0", "s3-s1n0", "mount-2")
			s.offerHotReads(readers...)
			for _, milliseconds := range []time.Duration{1, 2, 4, 6, 10, 20, 50, 120, 250} {
				for _, reader := range readers {
					for range 2 {
						s.startProbe(s.failover[reader.site], readers)
						time.Sleep(options.RoundTrips[2] + 25*time.Millisecond)
					}
					s.startProbe(s.failover[reader.site], readers)
					// The pause starts at any time from the write's call to its return.
					time.Sleep(time.Duration(s.cluster.Random.Int64N(int64(options.RoundTrips[2] + 5*time.Millisecond))))
					pauseProcess(s.getPID(strings.TrimPrefix(reader.name, "s3-")), milliseconds*time.Millisecond)
				}
			}
			s.waitForService()
			s.auditKeys()
		})
	}
}

// A metadata node that does not vote holds a short lease from a gate, which is a
// voter of its site. Every voter of site 0 is paused and then killed, so the gate is too.
func TestGatedNodesNeverAnswerStale(t *testing.T) {
	s := startScenario(t, localcluster.Options{NodesPerSite: 5, MetadataNodesPerSite: 5})
	readers := s.getSessions("s0n3", "s0n4")
	s.offerHotReads(readers[0])
	for _, name := range []string{"s0n3", "s0n4", "s0n0", "s0n1", "s0n2"} {
		for _, milliseconds := range []time.Duration{20, 40, 100, 1000} {
			s.startProbe(s.failover[1], readers)
			pauseProcess(s.getPID(name), milliseconds*time.Millisecond)
			time.Sleep(probeInterval / 2)
		}
	}
	for _, testCase := range []struct{ action, target string }{
		{localcluster.ActionKill, "node:s0n0"}, {localcluster.ActionKill, "node:s0n1"}, {localcluster.ActionKill, "node:s0n2"},
		{localcluster.ActionPartition, "node:s0n3"}, {localcluster.ActionPartition, "site:0"},
	} {
		fault := s.injectFault(testCase.action, testCase.target)
		s.waitForService(fault)
		s.healFault(fault)
	}
	s.waitForService()
	s.auditKeys()
}

// The pauses end before and after the 4 s lease of the mount's locks. A holder
// that has lost its lock must not overwrite the update of the next one.
func TestPausedMountLosesNoLockedUpdate(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	mounts := s.selectSessions((*session).isOrdinaryMount)
	if len(mounts) == 0 {
		t.Skip("FUSE is unavailable")
	}
	s.repeat(time.Millisecond, func() { _ = s.runOperation(s.ctx, mounts[2], lockedUpdate) })
	slowUpdate := lockedUpdate
	slowUpdate.kind = kindSlowLockedUpdate
	waitForUpdate := func(mount *session) {
		start := s.getTime()
		s.waitUntil(time.Now().Add(recoveryTimeout), func() error {
			if len(s.selectResponses(func(r response) bool {
				return r.session == mount && r.kind == kindLockedUpdate && r.err == nil && r.returnTime > start
			})) == 0 {
				return fmt.Errorf("%s completed no update under a lock in %v", mount.name, recoveryTimeout)
			}
			return nil
		})
	}
	for index, duration := range []time.Duration{time.Second, 6 * time.Second} {
		waitForUpdate(mounts[index])
		s.requests.Go(func() {
			for errors.Is(s.runOperation(s.ctx, mounts[index], slowUpdate), errSkipped) {
				time.Sleep(time.Millisecond)
			}
		})
		// The pause starts between that update's read and its write.
		time.Sleep(lockHoldTime * 3 / 4)
		pauseProcess(s.getPID(mounts[index].name), duration)
		s.logEvent("paused %s for %v", mounts[index].name, duration)
		waitForUpdate(mounts[index])
	}
	s.waitForService()
	s.auditKeys()
}

func stepWallClock(t *testing.T, step time.Duration) {
	now := unix.NsecToTimespec(time.Now().Add(step).UnixNano())
	if err := unix.ClockSettime(unix.CLOCK_REALTIME, &now); err != nil {
		t.Fatalf("step the wall clock by %v: %v", step, err)
	}
}

// Every step is followed by a restart, so that elections, new connections and
// recovery from disk also see it.
func TestWallClockStepsChangeNoAnswer(t *testing.T) {
	if !*stepClockFlag {
		t.Skip("needs -step-clock")
	}
	s := startScenario(t, localcluster.Options{})
	s.expectedErrors = append(s.expectedErrors, errClockSkew)
	var offset time.Duration
	defer func() { stepWallClock(t, -offset) }()
	for index, next := range []time.Duration{time.Second, -time.Second, 30 * 24 * time.Hour, -30 * time.Minute, 0} {
		stepWallClock(t, next-offset)
		offset = next
		s.logEvent("the wall clock is off by %v", offset)
		s.waitForService()
		s.healFault(s.injectFault(localcluster.ActionKill, []string{"site:0", "node:s1n0", "all"}[index%3]))
		s.waitForService()
	}
	s.auditKeys()
}
