package objectserver

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func TestOnlyAWinnerDelaysItsCommit(t *testing.T) {
	results := map[rune]clientwire.AttemptResult{
		'W': clientwire.AttemptCommitted, 'L': clientwire.AttemptConflicted, 'A': clientwire.AttemptAbandoned,
	}
	for history, expected := range map[string]bool{
		"": false, "W": false, "L": false, "LW": true, "LWA": true, "LWL": false,
		"LWWW": false, "WWWWW": false, "WWWWWW": true,
	} {
		var state fairness
		for _, letter := range history {
			state.recordResult(results[letter], time.Hour)
		}
		if delay := state.getCommitDelay(); (delay > 0) != expected || delay > maxCommitTime {
			t.Errorf("delay after %q = %v, expected a bounded delay: %t", history, delay, expected)
		}
	}
}
