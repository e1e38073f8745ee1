package cachelease

import (
	"context"
	"sync"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// With push the lease is so long that a write which did not wait for it would
// certainly be followed by a stale read.
func TestWokenHolderNeverServesOldVersion(t *testing.T) {
	for _, coherence := range []string{"pull", "push"} {
		t.Run(coherence, func(t *testing.T) {
			c := startCluster(t, coherence, 2)
			c.writeKey(0, 0)
			for round, action := range []string{"pause", "pause", "kill"} {
				start := time.Now()
				for _, h := range c.holders {
					c.bindKey(h, 0)
					localclustertest.InjectFault(t, c.Cluster, action, "node:"+h.name)
				}
				// The write must finish although no holder can answer.
				c.writeKey(1, 0)
				var readers sync.WaitGroup
				for index := 0; action == "pause" && index < len(c.holders); index++ {
					// This read is waiting in the socket when the node wakes.
					readers.Go(func() { c.readWokenKey(c.holders[index], 0, start) })
				}
				if round == 1 {
					time.Sleep(timeouts.RouterValidity)
				}
				if err := c.Heal(t.Context()); err != nil {
					t.Error(err)
				}
				readers.Wait()
				for _, h := range c.holders {
					c.readWokenKey(h, 0, time.Now())
				}
			}
		})
	}
}

func TestBusyHoldersSeeEveryWrite(t *testing.T) {
	c := startCluster(t, "pull", 1)
	c.writeKey(0, 0)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for _, h := range c.holders {
		readers.Go(func() { repeatAtRate(ctx, 2000, func() { c.readKey(h, 0) }) })
	}
	for index := range 12 {
		c.bindKey(c.holders[index%len(c.holders)], 0)
		c.writeKey(index/4, 0)
		time.Sleep(10 * time.Millisecond)
	}
	counters := c.sumCounters(isMetadataNode)
	lookupCount, invalidationCount := counters["tierstore_directory_bindings_total"], counters["tierstore_directory_invalidations_total"]
	if invalidationCount == 0 || invalidationCount > lookupCount {
		t.Errorf("%v lookups led to %v invalidations, expected some and no more than the lookups", lookupCount, invalidationCount)
	}
}
