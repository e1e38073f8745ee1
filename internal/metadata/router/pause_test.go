package router

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	metadata "tierstore.example/tierstore/internal/metadata/service"
)

func TestReadsContinueAfterPauseOfAllNodes(t *testing.T) {
	_, routers := startServices(t, metadata.Tuning{Partitions: 1})
	r := routers[0]
	applyToKeys(t, r, object.Mutation{}, "key")
	// The pause exceeds timeouts.RosterLease plus timeouts.LeaseLapse.
	pause := exec.Command("sh", "-c", "kill -STOP $PPID; sleep 0.7; kill -CONT $PPID; sleep 0.3")
	done := make(chan error, 1)
	go func() { done <- pause.Run() }()
	for len(done) == 0 {
		require.True(t, r.IsServing())
		require.Equal(t, [][]string{{"key"}}, listPages(t, r, object.ListRequest{Prefix: "key", Limit: 1}))
		_, err := r.List(t.Context(), object.ListRequest{Limit: 1, At: r.GetLogTime().Add(time.Minute)})
		require.ErrorIs(t, err, object.ErrInvalid)
	}
	require.NoError(t, <-done)
}
