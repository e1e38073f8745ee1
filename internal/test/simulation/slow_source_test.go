package simulation

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/metadata/replica"
)

func TestCopyMovesToAnotherSiteIfItsSourceSendsNoPage(t *testing.T) {
	runScenario(t, 2, 3, useOnePartition, func(s scenario) {
		wiped := s.getExecutorNode(0)
		s.commitWrite(wiped, 0)
		s.runFor(5 * time.Second)
		s.stallTrafficClasses(s.getSiteNodes(wiped.Site), []*node{wiped}, 20*time.Second, replica.ClassBulk)
		s.wipeDisks([]*node{wiped}, time.Second)
		s.waitUntil(15*time.Second, "the wiped node has copied its partition", func() bool { return s.counts["log: copied a partition"] > 0 })
	})
}
