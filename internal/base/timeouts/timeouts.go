// Package timeouts holds the lease, election and hedge timeouts, which depend on each
// other. Its test states the inequalities between them. See journal/failover.md.
package timeouts

import "time"

// Failure detection. A starved cluster adds its tolerance to each silence.
const (
	// Heartbeat is the interval at which a metadata process reports to all others and renews its lease.
	Heartbeat = 100 * time.Millisecond
	// Suspicion is the silence after which a link counts as doubtful.
	Suspicion = 250 * time.Millisecond
	// SiteLoss replaces Eviction and Election when all voters of a site are silent, which
	// the pauses of single processes almost never cause.
	SiteLoss = 280 * time.Millisecond
	// Eviction is the silence after which one end of a link is evicted.
	Eviction = 500 * time.Millisecond
	// Failover is the silence by which a voter has been evicted and has lost its leaderships.
	Failover = time.Second
	// FailoverPoll is the interval at which a voter checks its timers while a site is being lost.
	FailoverPoll = 4 * time.Millisecond
	// RosterLease is the nominal length of a roster lease.
	RosterLease = 400 * time.Millisecond
	// LeaseLapse is the time for which a process whose lease has ended still accepts
	// transactions, and delays reads instead of refusing them.
	LeaseLapse = 200 * time.Millisecond
	// GateMargin is the part of a gate's lease that depends on neither the batch interval nor the round trip.
	GateMargin = 12 * time.Millisecond
	// MaxGateStretch bounds what late grants add to a gate's lease. Heartbeats then suffice to renew it.
	MaxGateStretch = 500 * time.Millisecond
	// Relay is the time for which a voter may lack an entry and gain none before the leader stops relying on
	// its parent. A relay that is merely slow is kept, because sending everything twice would slow it further.
	Relay = 250 * time.Millisecond
	// StableStall is the time without progress of the stable timestamp after which a replica stops serving.
	StableStall = 3 * time.Second
	// RouterHeartbeat is the interval at which a node's router reports to the metadata service.
	RouterHeartbeat = 300 * time.Millisecond
	// RouterValidity is how long a successful heartbeat keeps a router serving.
	RouterValidity = 1500 * time.Millisecond
)

// Short leases of voters. Late answers and timers add slack to each. See journal/short-leases.md.
const (
	// SiblingRenewal and RemoteRenewal are the ages at which a voter asks for a new grant from its own site and from another.
	SiblingRenewal = 20 * time.Millisecond
	RemoteRenewal  = 60 * time.Millisecond
	// ShortAnswer is the time beyond the round trip after which it also asks another voter.
	ShortAnswer = 15 * time.Millisecond
	// ShortSilence is the time beyond the round trip after which it suspects the one that has not answered.
	ShortSilence = 35 * time.Millisecond
	// ShortLeaseMargin is what remains of a grant when the other voter's has arrived.
	ShortLeaseMargin = 30 * time.Millisecond
)

// Progress of disks, links and the log.
const (
	// DiskProbe is the longest time for which a metadata process does not sync its log.
	DiskProbe = time.Second
	// DiskStall is the duration of a sync, far above the peers', at which a process leaves the roster and its leaderships.
	DiskStall = 3 * time.Second
	// DiskFailure is the duration of such a sync at which the replica stops until its disk returns.
	DiskFailure = 5 * time.Second
	// LinkProbe is the interval at which a leader whose entries reach no quorum tests its links with a large message.
	LinkProbe = time.Second
	// SendStall is the time after which such a leader steps down, if those messages reach no quorum either.
	SendStall = 3 * time.Second
	// BlackHole is the time without a commit after which a stream's leader sends a small and a large probe,
	// and the time after the answers to the small one at which it steps down unless the large one is answered too.
	BlackHole = 90 * time.Millisecond
	// SendBacklog is the age of the oldest entry without a quorum at which, after as long again, only one site's leader steps down.
	SendBacklog = time.Second
	// Finality is the log time after its timestamp by which a batch is visible to every read, or can never commit.
	Finality = 4 * time.Second
	// UnknownOutcome is the documented time after an unknown outcome from which a successful read is final.
	UnknownOutcome = 20 * time.Second
)

// Elections.
const (
	// Leader is the silence after which a voter supports other candidates.
	Leader = 350 * time.Millisecond
	// Election is the silence after which the first candidate campaigns.
	Election = 500 * time.Millisecond
	// CandidateSpacing separates candidates of successive ranks.
	CandidateSpacing = 150 * time.Millisecond
	// Campaign is the least time between two campaigns of one voter.
	Campaign = 300 * time.Millisecond
	// TransferProbation is how long a voter must be eligible before a healthy leader hands a group to it.
	TransferProbation = 500 * time.Millisecond
	// LeaderHandover is how long a replaced leader postpones its own removal.
	LeaderHandover = time.Second
)

// Requests to the metadata service.
const (
	// ReadHedge is the delay after which a read also goes to another replica.
	ReadHedge = 100 * time.Millisecond
	// PackWrite is the wait for a pack, after which its transactions enter the log with their values.
	PackWrite = 600 * time.Millisecond
	// SlowHedge is ReadHedge for calls that wait for consensus, and for the local replica.
	SlowHedge = 700 * time.Millisecond
	// Request bounds a call with all its hedges.
	Request = 3 * time.Second
	// CoordinatorProbe is the silence after which a coordinator of slow commits seems lost.
	CoordinatorProbe = 300 * time.Millisecond
	// Resend is how far the log may pass a submission before it is presumed lost. It
	// doubles each time, or copies would add to the congestion that delays them.
	Resend = 300 * time.Millisecond
	// SubmitQueue bounds a transaction's wait in its coordinator's queue.
	SubmitQueue = 2 * time.Second
	// ScanPageHedge is ReadHedge for a page of a scan.
	ScanPageHedge = 2 * time.Second
	// ScanPage is Request for a page of a scan.
	ScanPage = 20 * time.Second
)

// Leases of caches and file locks.
const (
	// CacheLease is the lease of cached records on a fast network, by which a silent holder delays a write.
	CacheLease = 4 * time.Millisecond
	// MaxCacheLease bounds that lease, which lasts three round trips on a slow network or at a busy executor.
	MaxCacheLease = 24 * time.Millisecond
	// ClientCacheLease is CacheLease for a client, which acknowledges invalidations.
	ClientCacheLease = 4 * time.Millisecond
	// ClientLeaseCall bounds a client's renewal or watch, and so ends the watch of one that has stopped reading.
	ClientLeaseCall = time.Second
	// CacheWatch bounds a node's wait for invalidations.
	CacheWatch = 20 * time.Second
	// LockSessionLease is how long a mount's lock session must stay unchanged before another
	// mount deletes it, which frees its locks and fences its writes.
	LockSessionLease = 4 * time.Second
	// LockSessionRenewal is the interval at which a mount renews its lock session.
	LockSessionRenewal = time.Second
)

// Reads of blocks.
const (
	// BlockHedge is the delay after which a read in the reader's site is hedged. The hedge crosses
	// the WAN, so it pays only once the replica has taken about a round trip between sites.
	BlockHedge = 20 * time.Millisecond
	// RemoteBlockHedge is BlockHedge for a read from another site, or one for which no client waits.
	RemoteBlockHedge = 150 * time.Millisecond
	// BlockRead bounds the wait for one replica.
	BlockRead = 5 * time.Second
	// RetentionRenewal is the interval at which a client names the blocks of its open readers.
	RetentionRenewal = 10 * time.Second
	// Retention is the time for which a collection then keeps those blocks.
	Retention = 90 * time.Second
)
