package simulation

import (
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// holder is a node that only caches. It runs a cachelease.Cache as router and client do,
// and has its own faults: pauses, crashes, evictions, and lost or late messages.
// Every answer that depends on a lease goes into the history.
type holder struct {
	id    cluster.NodeID
	site  int
	drift float64
	cache *cachelease.Cache[*object.Record]
	table entryTable
	// grantors holds the node that the holder asks for each key.
	grantors    [keyCount]*node
	pausedUntil time.Duration
}

// getSender makes every second holder a client.
func (h *holder) getSender() cluster.NodeID {
	if h.id%2 == 0 {
		return cachelease.Client
	}
	return h.id
}

type recordEntry = cachelease.Entry[*object.Record]

// entryTable implements cachelease.Table.
type entryTable map[string]recordEntry

func (t entryTable) GetIfPresent(key string) (recordEntry, bool) {
	entry, found := t[key]
	return entry, found
}

func (t entryTable) Set(key string, entry recordEntry) { t[key] = entry }

func (t entryTable) Invalidate(key string) { delete(t, key) }

// drawBindingConfig makes leases long compared with a commit, so that a write
// which does not wait for one is seen.
func (s *simulator) drawBindingConfig() cachelease.Config {
	lease := chooseOne(s, 4*time.Millisecond, 40*time.Millisecond, 40*time.Millisecond, 100*time.Millisecond)
	config := cachelease.Config{
		LeaseDuration: lease, ClientLeaseDuration: lease,
		IsPushed:  s.drawBool(0.25),
		Validity:  chooseOne(s, 0, object.DefaultValidity, 30*time.Millisecond),
		MaxSize:   chooseOne(s, 1<<10, 1<<20),
		SlotCount: chooseOne(s, 4, 1024),
		MaxDelay:  chooseOne(s, 0, lease, 3*lease, 3*lease),
	}
	config.MaxLeaseDuration = config.MaxDelay
	return config
}

func (s *simulator) startHolders() {
	const firstHolderID = 1000
	for index := range cluster.SiteCount + s.random.IntN(3) {
		h := &holder{id: cluster.NodeID(firstHolderID + index), site: index % cluster.SiteCount, drift: s.drawDrift()}
		s.holders = append(s.holders, h)
		s.restartHolder(h)
	}
	s.runHolders()
}

func (s *simulator) restartHolder(h *holder) {
	h.table = make(entryTable)
	environment := &holderEnvironment{simulator: s, holder: h}
	h.cache = cachelease.NewCache(s.random.Uint64()|1, h.table, environment)
	environment.cache = h.cache
}

func (s *simulator) getHolderTime(h *holder) time.Duration {
	return time.Hour + s.now + time.Duration(float64(s.now)*h.drift)
}

// runHolders makes one holder read or fail, and schedules the next.
func (s *simulator) runHolders() {
	if s.clients.isStopped {
		return
	}
	s.schedule(s.drawDuration(0, 6*time.Millisecond), s.runHolders)
	// Every fourth key is held, some of which are deleted too.
	h, key := chooseOne(s, s.holders...), 4*s.random.IntN(keyCount/4)
	switch {
	case s.drawBool(0.01):
		s.counts["holder pause"]++
		h.pausedUntil = max(h.pausedUntil, s.now+s.drawDuration(0, 300*time.Millisecond))
		// A read is the first thing that the woken holder does.
		s.schedule(h.pausedUntil-s.now, func() { s.readAtHolder(h, key) })
	case s.drawBool(0.002):
		s.counts["holder crash"]++
		s.restartHolder(h)
	case s.drawBool(0.005):
		h.table.Invalidate(formatKey(history.Key(key)))
	default:
		s.readAtHolder(h, key)
	}
}

// probeHolders reads key from every binding just after a write is acknowledged.
// A paused holder takes part, because it could wake at this moment.
func (s *simulator) probeHolders(key int) {
	for _, h := range s.holders {
		s.readBinding(h, key, 0)
	}
}

func (s *simulator) readBinding(h *holder, key int, requestedValidity time.Duration) cachelease.Hit[*object.Record] {
	hit := h.cache.Get(s.getHolderTime(h), formatKey(history.Key(key)), requestedValidity)
	if hit.IsFresh {
		s.recordLeasedRead("binding hit", h, key, hit.Record)
		s.useValidity(h, key, hit.Record, s.now, hit.Validity)
	}
	return hit
}

func (s *simulator) recordLeasedRead(source string, h *holder, key int, record *object.Record) {
	s.counts[source]++
	s.clients.history.Record(history.Operation{Site: h.site, Call: s.now, Return: s.now, Accesses: []history.Access{s.newReadAccess(key, record)}})
}

// useValidity reads record at the last moment that a client with the slowest clock may.
func (s *simulator) useValidity(h *holder, key int, record *object.Record, sentAt, validity time.Duration) {
	if delay := sentAt + time.Duration(float64(validity)/(1-maxDrift)) - s.now; delay > 0 {
		s.schedule(delay, func() { s.recordLeasedRead("read under validity", h, key, record) })
	}
}

func (s *simulator) readAtHolder(h *holder, key int) {
	if s.now < h.pausedUntil {
		return
	}
	requestedValidity, sentAt := time.Duration(0), s.now
	if s.drawBool(0.3) {
		// The key decides, so that the seeds' other draws do not depend on the length.
		requestedValidity = [...]time.Duration{30 * time.Millisecond, object.DefaultValidity}[key%2]
	}
	hit := s.readBinding(h, key, requestedValidity)
	if hit.IsFresh {
		return
	}
	if grantor := h.grantors[key]; grantor == nil || grantor.process == nil || !s.runsKey(grantor, key) || s.drawBool(0.02) {
		h.grantors[key] = chooseOne(s, s.nodes...)
	}
	grantor := h.grantors[key]
	call := new(h.cache.NewCall(s.getHolderTime(h), grantor.ID))
	s.callGrantor(h, grantor, func(p *process, reply func(func())) {
		lookup := &replica.Lookup{From: h.getSender(), Key: formatKey(history.Key(key)), Request: call.Request}
		lookup.RequestedValidity = requestedValidity
		finish := func(record *object.Record, granted cachelease.Reply, err error) {
			if err != nil {
				s.checkError("holder lookup", err)
				return
			}
			reply(func() {
				if h.getSender() != cachelease.Client {
					h.cache.RecordRoundTrip(call, &granted)
				}
				h.cache.AcceptLookup(call, &granted, lookup.Key, hit.Record, record)
				s.useValidity(h, key, record, sentAt, granted.Validity)
			})
		}
		record, granted, ok := p.replica.TryLookup(lookup)
		if ok {
			finish(record, granted, nil)
		} else if err := p.replica.StartLookup(lookup, finish); err != nil {
			finish(nil, granted, err)
		}
	})
}

// holderEnvironment implements cachelease.Environment for one start of a holder.
type holderEnvironment struct {
	simulator *simulator
	holder    *holder
	cache     *cachelease.Cache[*object.Record]
}

func (e *holderEnvironment) Now() time.Duration { return e.simulator.getHolderTime(e.holder) }

func (e *holderEnvironment) AfterFunc(delay time.Duration, run func()) {
	e.simulator.schedule(time.Duration(float64(delay)/(1-maxDrift)), func() {
		e.simulator.runOnHolder(e.holder, e.cache, run)
	})
}

func (e *holderEnvironment) SendRenewal(call *cachelease.Call, done func(cachelease.Grant)) {
	e.sendCall(call, 20*time.Millisecond, done, func(p *process, reply func(cachelease.Grant)) {
		reply(p.replica.GetDirectory().Renew(p.Now(), e.holder.getSender(), &call.Renewal))
	})
}

func (e *holderEnvironment) SendWatch(call *cachelease.Call, done func(cachelease.Grant)) {
	e.sendCall(call, time.Second, done, func(p *process, reply func(cachelease.Grant)) {
		p.replica.GetDirectory().Watch(p.Now(), e.holder.getSender(), &call.Renewal, func(grant cachelease.Grant) {
			e.simulator.counts["pushed invalidation"] += len(grant.Invalidated)
			reply(grant)
		})
	})
}

// sendCall calls done once. A reply after the timeout still reaches the Holder, which must
// be safe with replies in any order.
func (e *holderEnvironment) sendCall(
	call *cachelease.Call, timeout time.Duration, done func(cachelease.Grant), serve func(*process, func(cachelease.Grant)),
) {
	isDone := false
	finish := func(grant cachelease.Grant) {
		if isDone {
			e.cache.AcceptGrant(call, &grant)
			return
		}
		isDone = true
		done(grant)
	}
	e.AfterFunc(timeout, func() { finish(cachelease.Grant{}) })
	e.simulator.callGrantor(e.holder, e.simulator.getNode(call.Grantor), func(p *process, reply func(func())) {
		serve(p, func(grant cachelease.Grant) { reply(func() { finish(grant) }) })
	})
}

// runOnHolder calls run once h is not paused, unless it has crashed since it had cache.
func (s *simulator) runOnHolder(h *holder, cache *cachelease.Cache[*object.Record], run func()) {
	s.schedule(max(0, h.pausedUntil-s.now), func() {
		if h.cache == cache {
			run()
		}
	})
}

// callGrantor runs serve on grantor's process. The function that serve passes to
// reply runs on the holder, unless that has crashed since the call.
func (s *simulator) callGrantor(h *holder, grantor *node, serve func(p *process, reply func(func()))) {
	cache, p := h.cache, grantor.process
	reply := func(accept func()) {
		s.sendHolderMessage(nil, func() { s.runOnHolder(h, cache, accept) })
	}
	if p != nil {
		s.sendHolderMessage(p, func() { serve(p, reply) })
	}
}

func (s *simulator) sendHolderMessage(to *process, deliver func()) {
	switch {
	case s.drawBool(0.03):
	case s.drawBool(0.05):
		s.scheduleOn(to, s.drawDuration(0, maxReorderDelay), deliver)
	default:
		s.scheduleOn(to, s.drawDuration(50*time.Microsecond, 400*time.Microsecond), deliver)
	}
}
