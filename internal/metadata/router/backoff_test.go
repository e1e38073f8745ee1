package router

import (
	"errors"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestRejectedBytesAreBoundedWhateverTheNodeCount(t *testing.T) {
	const byteCount, duration = 64 << 10, 20 * time.Second
	for _, nodeCount := range []int{9, 90, 600} {
		var backoff submitBackoff
		wastedBytes := 0
		for now := time.Second; now < time.Second+duration; now += time.Millisecond {
			if err := backoff.check(now, byteCount); err == nil {
				backoff.recordRejectedBytes(now, byteCount, nodeCount)
				wastedBytes += byteCount * nodeCount
			} else if !errors.Is(err, object.ErrOverloaded) || backoff.check(now, admission.MinLargeCommitSize-1) != nil {
				t.Fatalf("check = %v, expected ErrOverloaded for large transactions only", err)
			}
		}
		if share := float64(wastedBytes) / duration.Seconds() / maxWastedBytesPerSecond; share < 0.8 || share > 1.2 {
			t.Errorf("%d nodes wasted %.2f times the limit, expected about 1", nodeCount, share)
		}
	}
}

func TestSubmitBackoffEnds(t *testing.T) {
	var backoff submitBackoff
	for range 100 {
		backoff.recordRejectedBytes(time.Second, object.MaxTransactionSize, 900)
	}
	if err := backoff.check(time.Second+maxSubmitBackoff, object.MaxTransactionSize); err != nil {
		t.Errorf("check after %v = %v, expected nil", maxSubmitBackoff, err)
	}
}

func TestOnlyARefusalInTheSiteIsAvoidedBriefly(t *testing.T) {
	const neighbor, remote = 2, 11
	for _, testCase := range []struct {
		node    cluster.NodeID
		err     error
		isBrief bool
	}{
		{neighbor, object.ErrUnavailable, true}, {remote, object.ErrUnavailable, false},
		{neighbor, transport.ErrNoReply, false}, {neighbor, transport.ErrNotSent, false}, {neighbor, object.ErrCorrupt, false},
	} {
		r := &Router{config: Config{Self: 1}}
		r.clusterMap.Store(&newLargeState(t, 10).Map)
		duration := r.recordFailure(testCase.node, testCase.err)
		if isBrief := duration < avoidanceDuration; isBrief != testCase.isBrief || duration <= 0 {
			t.Errorf("node %d is avoided for %v after %v, expected brief=%t", testCase.node, duration, testCase.err,
				testCase.isBrief)
		}
	}
}
