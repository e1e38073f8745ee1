package writebehind

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

func TestPendingDirectoryTimesNeedNoRead(t *testing.T) {
	// The client has no store, so a read would panic.
	c, inFlight := Client{Queue: NewQueue(Config{})}, newBatch(nil)
	inFlight.startedAt += time.Hour
	c.Queue.batches = []*batch{inFlight}
	changed := shownTime{wallTime: 7, outcome: inFlight.outcome}
	c.Queue.times["created/"] = shownTimes{modified: shownTime{wallTime: 5, outcome: inFlight.outcome}, changed: changed}
	c.Queue.times["chmod/"] = shownTimes{modified: shownTime{wallTime: 5, outcome: &outcome{version: 1}}, changed: changed}

	times, err := c.GetDirectoryTimes(t.Context(), "created/")
	require.NoError(t, err)
	var actual clientcore.Attributes
	times[0].ApplyTo(&actual)
	require.Equal(t, clientcore.Attributes{ModifyTime: 5, ChangeTime: 7}, actual)

	_, isFound := c.Queue.findPendingTimes("chmod/")
	require.False(t, isFound, "another writer may have changed the ModifyTime")
	inFlight.startedAt -= 2 * time.Hour
	_, isFound = c.Queue.findPendingTimes("created/")
	require.False(t, isFound, "a late batch must not hide an outage")
}
