package objectserver

import (
	"time"

	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// fairness shares one key between sites that exchange no messages about it. The
// earliest submission after a commit wins, and the site with the shortest round
// trips is always earliest. So a site that has just won delays its submission.
type fairness struct {
	// winCount is the number of wins since the last loss.
	winCount int
	// isShared says that another site has competed recently.
	isShared   bool
	commitTime time.Duration
}

const (
	// probePeriod is the number of wins after which a site delays once although it
	// has seen no competitor: a site that always wins sees no conflict.
	probePeriod = 6
	// maxCommitTime keeps a write stall from inflating the delays.
	maxCommitTime = 150 * time.Millisecond
)

func (f *fairness) recordResult(result clientwire.AttemptResult, commitTime time.Duration) {
	switch result {
	case clientwire.AttemptCommitted:
		f.winCount++
		f.isShared = f.isShared && f.winCount < 3
	case clientwire.AttemptConflicted:
		f.winCount, f.isShared = 0, true
	default:
		return
	}
	f.commitTime = max(0, min(commitTime, maxCommitTime))
}

// getCommitDelay returns the time between the next holder's reads and its commit.
func (f *fairness) getCommitDelay() time.Duration {
	if f.winCount > 0 && (f.isShared || f.winCount%probePeriod == 0) {
		return f.commitTime * 3 / 4
	}
	return 0
}
