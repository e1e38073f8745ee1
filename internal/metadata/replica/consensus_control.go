package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// maxCommandCount bounds the commands that await the next plan.
const maxCommandCount = 1024

// controller is this process's part in the control group.
type controller struct {
	planner      control.Planner
	encodedState []byte
	commands     []control.Command
	// failoverPollAt is the earliest time of the next step of pollFailover.
	failoverPollAt time.Duration
	// votedAt is the last heartbeat at which the map had this process as a voter.
	votedAt time.Duration
	// coveredAt is the last heartbeat at which no connected voter reported a higher coverage.
	coveredAt time.Duration
}

// planState proposes the next control state. With one proposal at a time, each
// committed state follows from the one before.
func (c *consensus) planState() {
	group := c.groups[controlGroup]
	var output stream.Output
	group.Truncate(group.GetCommitIndex(), &output)
	c.queueUpdates(output.Updates)
	c.controller.planner.TrackQuorum(c.now, c.state)
	if !group.IsSettled() {
		return
	}
	if next := c.controller.planner.Plan(c.now, c.state, c.controller.commands); next != nil {
		group.Propose(next.Encode())
	}
	c.controller.commands = nil
}

// isReconfigured reports whether every group has applied the map's voters, and
// those of them that answer have caught up and applied that too.
func (c *consensus) isReconfigured() bool {
	expected := slices.Sorted(slices.Values(c.state.VoterIDs))
	for index, group := range c.groups {
		base := group.GetBase()
		if len(base.OutgoingVoters) > 0 || !slices.Equal(slices.Sorted(slices.Values(base.Voters)), expected) {
			return false
		}
		if len(c.detector.findNearest(func(p *peer) bool {
			report := &p.report.Groups[index]
			return slices.Contains(expected, p.disk.ID) && (!report.IsCaughtUp || report.Configuration.Index < base.ConfigurationIndex)
		})) > 0 {
			return false
		}
	}
	return true
}

func (c *consensus) queueCommand(command *control.Command) {
	if c.groups[controlGroup].IsLeader() && len(c.controller.commands) < maxCommandCount {
		c.controller.commands = append(c.controller.commands, *command)
	}
}
