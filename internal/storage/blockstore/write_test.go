package blockstore

import (
	"errors"
	"testing"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

func TestWriteLacksSpaceOnlyIfNoRetryCouldSucceed(t *testing.T) {
	for failedSite, expected := range map[int]error{1: object.ErrUnavailable, 2: object.ErrNoSpace} {
		write := replication{copyCounts: [cluster.SiteCount]int{0, 1, 2}}
		write.recordFailure(reply{Peer: &cluster.Node{Site: 0}, Err: object.ErrNoSpace})
		write.recordFailure(reply{Peer: &cluster.Node{Site: failedSite}, Err: object.ErrUnavailable})
		if actual := write.getFailure(); !errors.Is(actual, expected) {
			t.Errorf("site 0 is full and a node of site %d failed: error %v, expected %v", failedSite, actual, expected)
		}
	}
}
