package mount

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
)

func TestH14EarlierReadAnswersOnlyUnderItsLease(t *testing.T) {
	const startedAt = time.Second
	for _, testCase := range []struct {
		sentAt, validUntil time.Duration
		expectedCount      int
	}{
		{startedAt, 0, 1},
		{startedAt - 1, 0, 0},
		{startedAt - 1, startedAt, 0},
		{startedAt - 1, startedAt + 1, 1},
	} {
		state := backend.Suspension{StartedAt: startedAt}
		state.AddResults([]clientcore.Object{{ValidUntil: testCase.validUntil}}, testCase.sentAt)
		if len(state.Results) != testCase.expectedCount {
			t.Errorf("%+v: the request has %d results", testCase, len(state.Results))
		}
	}
}
