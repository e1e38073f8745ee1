package faulttest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/dev/localcluster"
)

var roundsFlag = flag.Int("rounds", 3, "rounds of TestRandomFaults")

// Each round puts one random fault on a site and another on a node elsewhere.
func TestRandomFaults(t *testing.T) {
	s := startScenario(t, localcluster.Options{Settings: diskBoundSettings})
	s.offerTrees(probeInterval)
	random := rand.New(rand.NewPCG(*seedFlag, 0))
	actions := []string{
		localcluster.ActionKill, localcluster.ActionStop, localcluster.ActionWipe, localcluster.ActionPause, localcluster.ActionPartition,
		localcluster.ActionPartitionOneWay, localcluster.ActionSlowDisk, localcluster.ActionFullDisk, localcluster.ActionCorrupt,
	}
	sleep := func() { time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond) }
	for range *roundsFlag {
		site := random.IntN(cluster.SiteCount)
		targets := []string{fmt.Sprint("site:", site), fmt.Sprintf("node:s%dn%d", (site+1+random.IntN(2))%cluster.SiteCount, random.IntN(*nodesPerSiteFlag))}
		var faults []localcluster.Fault
		for _, index := range random.Perm(len(targets)) {
			faults = append(faults, s.injectFault(actions[random.IntN(len(actions))], targets[index]))
			sleep()
		}
		s.waitForService(faults...)
		for _, index := range random.Perm(len(faults)) {
			s.healFault(faults[index])
			sleep()
		}
		s.waitForService()
		s.waitUntilRedundant()
	}
	s.auditKeys()
}
