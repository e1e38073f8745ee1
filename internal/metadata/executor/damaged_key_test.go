package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestKeyDamagedInMemoryIsDetected(t *testing.T) {
	for name, run := range map[string]func(*harness) error{
		"lookup": func(h *harness) error {
			_, err := h.executors[0].Peek("seat0")
			return err
		},
		"listing": func(h *harness) error {
			_, err := h.listPage(0, object.ListRequest{Limit: 10})
			return err
		},
		"checkpoint": func(h *harness) error {
			h.executors[0].RequireDurable(h.closed)
			return h.executors[0].Maintain(h.now+time.Minute, h.closed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, mutation := range []object.Mutation{newPut("seat0", "sold"), newDelete("seat0")} {
				h := newHarness(t, 1)
				h.applyMutations(newPut("seat0", "free"))
				h.checkpointAll()
				h.applyMutations(mutation)
				h.executors[0].DamageKey("seat0")
				require.ErrorContains(t, run(h), object.ErrMemoryDamaged.Error())
			}
		})
	}
}

func TestNewKeyDamagedInMemoryIsNotReportedAbsent(t *testing.T) {
	h := newHarness(t, 1)
	// A read of an absent key makes the next Maintain build the key filter.
	h.requireContent("first", absent)
	h.checkpoint(0, true, h.closed)
	h.applyMutations(newPut("seat0", "sold"))
	e := h.executors[0]
	_, isAnswered := e.TryLookup("other", h.closed)
	require.True(t, isAnswered, "the key filter must answer for an absent key")
	e.DamageKey("seat0")
	_, isAnswered = e.TryLookup("seat0", h.closed)
	require.False(t, isAnswered)
	require.ErrorIs(t, e.GetReadFailure(), object.ErrMemoryDamaged)
}

func TestListingDoesNotOmitKeyDamagedInMemory(t *testing.T) {
	h := newHarness(t, 1)
	h.applyMutations(newPut("seat1", "sold"))
	h.executors[0].DamageKey("seat1")
	page, err := h.listPage(0, object.ListRequest{After: "seat0", Limit: 10})
	expectedfailure.Run(t, "A listing omits a key that is damaged in memory", func(t require.TestingT) {
		require.True(t, err != nil || len(page.Entries) == 1, "the listing succeeded without the key")
	})
}
