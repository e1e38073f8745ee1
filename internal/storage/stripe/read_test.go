package stripe

import (
	"testing"

	"tierstore.example/tierstore/internal/base/cluster"
)

// readTrace describes a simulated read. A wave is the fetches that start together.
type readTrace struct {
	isComplete                        bool
	remoteWaveCount, remoteShardCount int
}

// simulateRead runs r from site. A shard is found from scope scopes[index] on, and those of down fail without a request.
func simulateRead(r *Read, site int, scopes *[IndexCount]Scope, down Set) (trace readTrace) {
	for selected := r.SelectFetches(); !r.IsComplete() && selected != 0; selected = r.SelectFetches() {
		if selected&down != 0 {
			selected &= down
		} else if selected&^r.code.GetRow(site) != 0 {
			trace.remoteWaveCount++
		}
		for index := range selected.Iterate() {
			isFound := !down.Contains(index) && r.GetScope(index) >= scopes[index]
			if !isFound && !down.Contains(index) {
				r.MarkDenied(index)
			}
			if r.FinishFetch(index, isFound); isFound && index.GetSite() != site {
				trace.remoteShardCount++
			}
		}
	}
	trace.isComplete = r.IsComplete()
	return trace
}

func TestReadTakesOneWANRoundTripWithASiteAndANodeDown(t *testing.T) {
	for _, code := range testCodes {
		for site := range cluster.SiteCount {
			for _, downSite := range []int{(site + 1) % cluster.SiteCount, (site + 2) % cluster.SiteCount} {
				for downShard := range code.GetAll().Iterate() {
					down := code.GetRow(downSite) | NewSet(downShard)
					for requested := range code.GetAll().Iterate() {
						trace := simulateRead(NewRead(code, requested, site, false), site, new([IndexCount]Scope), down)
						if !trace.isComplete || trace.remoteWaveCount > 1 || down == code.GetRow(downSite) && trace.remoteShardCount > 1 {
							t.Fatalf("%v read of shard %d from site %d without %#x: %+v, expected one round trip, with one shard unless a node is down too",
								code, requested, site, down, trace)
						}
					}
				}
			}
		}
	}
}

func TestReadOfMovingShardsSendsOneOverTheWAN(t *testing.T) {
	var scopes [IndexCount]Scope
	for index := range scopes {
		scopes[index] = ScopeNearby
	}
	for requested := range Wide.GetAll().Iterate() {
		if trace := simulateRead(NewRead(Wide, requested, 0, false), 0, &scopes, Wide.GetRow(1)); !trace.isComplete || trace.remoteShardCount > 1 {
			t.Errorf("read of shard %d from site 0 without site 1: %+v, expected at most one remote shard", requested, trace)
		}
	}
}

func TestRepairStaysInItsSiteWhileOtherShardsMove(t *testing.T) {
	for seed := range uint64(500) {
		random, code := newRandom(seed), testCodes[seed%2]
		var scopes [IndexCount]Scope
		for index := range scopes {
			scopes[index] = Scope(random.IntN(int(ScopeSite)))
		}
		positions := random.Perm(code.GetWidth())[:code.getParityCount()]
		for _, position := range positions {
			scopes[NewIndex(1, position)] = scopeCount
		}
		if trace := simulateRead(NewRead(code, NewIndex(1, positions[0]), 1, true), 1, &scopes, 0); !trace.isComplete || trace.remoteWaveCount > 0 {
			t.Fatalf("seed %d: repair of positions %v of a %v row: %+v, expected no request to another site", seed, positions, code, trace)
		}
	}
}

// Fetches end in any order, some are late, and the shards are anywhere in their sites.
func TestReadCompletesExactlyIfTheShardIsRecoverable(t *testing.T) {
	for seed := range uint64(3000) {
		random, code := newRandom(seed), testCodes[seed%2]
		existing := drawSubset(random, code)
		var scopes [IndexCount]Scope
		for index := range scopes {
			scopes[index] = Scope(random.IntN(int(scopeCount)))
		}
		requested := NewIndex(random.IntN(cluster.SiteCount), random.IntN(code.GetWidth()))
		r := NewRead(code, requested, random.IntN(cluster.SiteCount), random.IntN(2) == 0)
		for !r.IsComplete() {
			for index := range r.SelectFetches().Iterate() {
				r.StartFetch(index)
			}
			if r.GetPending() == 0 {
				break
			}
			for index := range r.GetPending().Iterate() {
				if action := random.IntN(4); action == 0 {
					r.MarkLate(index)
				} else if action == 2 {
					r.MarkDenied(index)
				} else if action == 1 {
					r.FinishFetch(index, existing.Contains(index) && r.GetScope(index) >= scopes[index])
				}
			}
		}
		if expected := code.GetRecoverable(existing).Contains(requested); r.IsComplete() != expected {
			t.Fatalf("seed %d: %v read of shard %d from %#x is complete = %t, expected %t", seed, code, requested, existing, r.IsComplete(), expected)
		}
	}
}
