package timeouts

import (
	"testing"
	"time"
)

func TestTimeoutsAreOrdered(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	for _, rule := range []struct {
		name            string
		shorter, longer time.Duration
	}{
		{"one lost heartbeat raises no suspicion", 2 * Heartbeat, Suspicion},
		{"a lease outlasts two lost renewals", 3*Heartbeat + roundTrip, RosterLease - RosterLease/100},
		{"reports of suspicion arrive before a site counts as lost", Suspicion + FailoverPoll + roundTrip/2, SiteLoss},
		{"a site is evicted sooner than a single node", SiteLoss + Heartbeat, min(Eviction, Election)},
		{"both ends report a link before one is evicted", Suspicion + Heartbeat + roundTrip, Eviction},
		{"a silent node's lease does not delay its removal", RosterLease + RosterLease/100, Eviction},
		{"a pause that evicts nobody refuses nothing", Eviction + roundTrip, RosterLease + LeaseLapse},
		{"voters forget a leader before the first campaign", Leader + Heartbeat, Election},
		{"a candidate wins before the next one campaigns", 3 * roundTrip, CandidateSpacing},
		{"the next candidate precedes a repeated campaign", CandidateSpacing + Heartbeat, Campaign},
		{"a failover has the time for a second campaign", max(Eviction, Election) + Campaign + Heartbeat, Failover},
		{"a read avoids a node before it is suspected", ReadHedge + roundTrip, Suspicion},
		{"the stall of a site's loss causes no hedge", RosterLease + 3*roundTrip, SlowHedge},
		{"a failed pack causes no hedge", PackWrite + 2*roundTrip, SlowHedge},
		{"a hedge has the time for a failover", SlowHedge + Election + Campaign + RosterLease, Request},
		{"a stretched gate's lease outlasts three lost heartbeats", 4*Heartbeat + roundTrip, MaxGateStretch},
		{"a stalled relay is bypassed before its children resend", Relay + roundTrip, Resend},
		{"peers report a common stall of the disks before one counts as stalled", 2*DiskProbe + Suspicion, DiskStall},
		{"a process hands its groups over before its disk counts as failed", DiskStall + LeaderHandover, DiskFailure},
		{"a leader probes its links twice before it steps down", 2*LinkProbe + Suspicion, SendStall},
		{"two failovers in a row refuse no read", 2 * (Failover + RosterLease), Finality},
		{"a voter asks another grantor before it suspects one", ShortAnswer, ShortSilence},
		{"a short lease ends before a site is evicted", RemoteRenewal + 2*roundTrip + ShortAnswer + ShortLeaseMargin, SiteLoss},
		{"a large probe has the time for TCP's slow start", 2 * roundTrip, BlackHole},
		{"a failover does not count as a stall", Failover + RosterLease, StableStall},
		{"a router keeps serving through a failover", RouterHeartbeat + Failover + roundTrip, RouterValidity},
		{"a voter that falls silent is suspected during its probation", Suspicion + Heartbeat, TransferProbation},
		{"a successor ends its probation during a handover", TransferProbation + 3*roundTrip, LeaderHandover},
		{"a coordinator resends before the router hedges", Resend + 3*roundTrip, SlowHedge},
		{"a normal commit causes no probe", 3 * roundTrip, SlowHedge - CoordinatorProbe},
		{"a queued transaction outlasts a failover", Failover, SubmitQueue},
		{"a queued transaction has the time for its commit", SubmitQueue + SlowHedge, Request},
		{"a page can be hedged at both other sites", 3*ScanPageHedge + Request, ScanPage},
		{"cache leases are within their bound", max(CacheLease, ClientCacheLease), MaxCacheLease},
		{"a silent cache causes no hedge", MaxCacheLease + roundTrip, ReadHedge},
		{"a lock session outlasts a renewal lost in a failover", 2*LockSessionRenewal + Failover, LockSessionLease},
		{"a remote block read is hedged later by a round trip", BlockHedge + roundTrip, RemoteBlockHedge},
		{"a block read is hedged before it times out", RemoteBlockHedge + roundTrip, BlockRead},
	} {
		if rule.shorter > rule.longer {
			t.Errorf("%s: %v exceeds %v", rule.name, rule.shorter, rule.longer)
		}
	}
}
