package faulttest

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/config"
	"tierstore.example/tierstore/internal/localcluster"
	"tierstore.example/tierstore/internal/objectserver"
)

func TestOverloadRejectsExplicitly(t *testing.T) {
	const maxCommits, writerCount, writeCount = 8, 64, 8
	s := startScenario(t, localcluster.Options{Settings: config.Settings{Limits: objectserver.Limits{MaxCommits: maxCommits}}})
	// Each writer has its own client, so that the node rejects and not a client's window.
	var burst sync.WaitGroup
	var writers []*session
	for range writerCount {
		writers = append(writers, s.openClient("burst", 0, "s0n0"))
	}
	for _, writer := range writers {
		burst.Go(func() {
			for range writeCount {
				_ = s.putKey(t.Context(), writer, s.allocateKey())
			}
		})
	}
	burst.Wait()
	failures := s.selectResponses(func(r response) bool { return r.err != nil && slices.Contains(writers, r.session) })
	if len(failures) == 0 || len(failures) == writerCount*writeCount {
		t.Errorf("%d of %d writes failed with max_commits=%d, expected some but not all", len(failures), writerCount*writeCount, maxCommits)
	}
	s.reportResponses("an error other than ErrOverloaded", func(r response) bool {
		return r.err != nil && slices.Contains(writers, r.session) && !errors.Is(r.err, client.ErrOverloaded)
	})
	s.waitForService()
	s.auditKeys()
}

// The limits make the cluster's capacity small, so that the overload does not
// depend on the speed of the machine.
func TestSustainedOverloadAnswersEveryInterfaceCorrectly(t *testing.T) {
	const rateMultiplier = 10
	s := startScenario(t, localcluster.Options{Settings: config.Settings{Limits: objectserver.Limits{MaxCommits: 4, MaxReads: 8}}})
	overload := newLoad(t.Context(), s.recorder)
	defer overload.stop()
	for index, target := range s.pinned {
		overload.offerMix(target, requestInterval/rateMultiplier, rand.New(rand.NewPCG(*seedFlag+1, uint64(index))))
	}
	time.Sleep(3 * time.Second)
	s.waitForService()
	overload.stop()
	if len(s.selectResponses(func(r response) bool { return errors.Is(r.err, client.ErrOverloaded) })) == 0 {
		t.Errorf("no request was rejected at %d times the load, expected ErrOverloaded", rateMultiplier)
	}
	s.waitForService()
	s.auditKeys()
}
