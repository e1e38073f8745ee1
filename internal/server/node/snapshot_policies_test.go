package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// The schedule and the window go on when the node that follows them dies.
func TestScheduleAndWindowOutlastTheirNode(t *testing.T) {
	t.Parallel()
	const keepCount = 2
	c := localclustertest.Start(t, localcluster.Options{})
	store, ctx := openClient(t, c.GetAdminConfigPath()), t.Context()
	require.NoError(t, store.SetHistoryWindow(ctx, clientcore.HistoryWindow{Prefix: "window/", Duration: time.Hour}))
	_, err := store.CreateSnapshot(ctx, "often@manual", "scheduled/")
	require.NoError(t, err)
	_, err = store.PutPolicy(ctx, "often", object.Policy{Kind: object.PolicySchedule, Prefix: "scheduled/", Duration: time.Second, Count: keepCount})
	require.NoError(t, err)
	_, err = store.PutBytes(ctx, "window/key", []byte("old"))
	require.NoError(t, err)
	time.Sleep(5 * object.MaxClockDrift)
	between := time.Now()
	time.Sleep(5 * object.MaxClockDrift)
	_, err = store.PutBytes(ctx, "window/key", []byte("new"))
	require.NoError(t, err)

	localclustertest.InjectFault(t, c, localcluster.ActionKill, "site:0")
	names := make(map[string]bool)
	waitUntil(t, "the schedule has deleted its first snapshots", func() error {
		infos, err := store.ListSnapshots(ctx)
		if err != nil {
			return err
		}
		require.Equal(t, "often@manual", infos[0].Name)
		require.LessOrEqual(t, len(infos)-1, keepCount+1)
		for _, info := range infos[1:] {
			names[info.Name] = true
		}
		// That also takes longer than the executors' short history.
		if len(names) < 8 {
			return fmt.Errorf("the schedule has taken %v", names)
		}
		require.GreaterOrEqual(t, len(infos)-1, keepCount)
		return nil
	})
	require.NoError(t, store.DeletePolicy(ctx, object.PolicySchedule, "often"))
	for wallTime, expected := range map[time.Time]string{between: "old", time.Now(): "new"} {
		past, err := store.OpenTime(ctx, wallTime)
		require.NoError(t, err)
		read, err := past.Get(ctx, "window/key")
		require.NoError(t, err)
		require.Equal(t, expected, string(read.Data))
	}

	// This version leaves the shorter window while the log is idle.
	require.NoError(t, store.SetHistoryWindow(ctx, clientcore.HistoryWindow{Prefix: "window/", Duration: time.Second}))
	_, err = store.Delete(ctx, "window/key")
	require.NoError(t, err)
	waitUntil(t, "the window has released its versions", func() error {
		page, err := store.List(ctx, clientcore.ListRequest{Prefix: object.RetainedPrefix})
		if len(page.Entries) > 0 {
			return fmt.Errorf("%d versions are retained", len(page.Entries))
		}
		return err
	})
	_, err = store.OpenTime(ctx, between)
	require.ErrorIs(t, err, clientcore.ErrExpired)
}
