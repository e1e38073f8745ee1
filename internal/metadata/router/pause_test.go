package router

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	metadata "tierstore.example/tierstore/internal/metadata/service"
)

func TestReadsContinueAfterPauseOfAllNodes(t *testing.T) {
	services, routers := startServices(t, metadata.Tuning{Partitions: 1})
	r := routers[0]
	applyToKeys(t, r, object.Mutation{}, "key")
	// A replica notes its first lease at its next heartbeat, and only then expects it back after a pause.
	for _, service := range services {
		waitUntil(t, "a heartbeat has seen the lease", service.GetReplica().ExpectsLease)
	}
	// The pause exceeds timeouts.RosterLease plus timeouts.LeaseLapse.
	pause := exec.Command("sh", "-c", "kill -STOP $PPID; until grep -q stopped /proc/$PPID/status; do :; done; sleep 0.8; kill -CONT $PPID; sleep 0.3")
	done, isServingAtResumption := make(chan error, 1), make(chan bool, 1)
	go func(polledAt time.Time) {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			previous := polledAt
			if polledAt = time.Now(); polledAt.Sub(previous) > timeouts.RosterLease+timeouts.LeaseLapse {
				isServingAtResumption <- r.IsServing()
				return
			}
		}
	}(time.Now())
	go func() { done <- pause.Run() }()
	for len(done) == 0 {
		require.Equal(t, [][]string{{"key"}}, listPages(t, r, object.ListRequest{Prefix: "key", Limit: 1}))
		_, err := r.List(t.Context(), object.ListRequest{Limit: 1, At: r.GetLogTime().Add(time.Minute)})
		require.ErrorIs(t, err, object.ErrInvalid)
	}
	require.NoError(t, <-done)
	waitUntil(t, "the pause is noticed", func() bool { return len(isServingAtResumption) > 0 })
	require.True(t, <-isServingAtResumption)
}
