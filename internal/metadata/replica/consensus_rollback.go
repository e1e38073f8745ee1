package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// logTransfer is a step in the adoption of a better log (H21). One of Request and Suffix is set.
type logTransfer struct {
	Group   uint8
	Request *stream.LogRequest
	Suffix  *stream.LogSuffix
}

func (t *logTransfer) Code(c *codec.Coder) {
	codec.Uint(c, &t.Group)
	codec.Optional(c, &t.Request)
	codec.Optional(c, &t.Suffix)
}

func (c *consensus) requestBetterLog(group int) {
	if source, request := c.groups[group].RequestLog(c.now); request != nil {
		c.sendLater(control.GetNodeID(source), ClassControl, &message{Transfer: &logTransfer{Group: uint8(group), Request: request}})
	}
}

func (c *consensus) handleLogTransfer(p *peer, transfer *logTransfer) {
	if transfer.Group >= groupCount || !c.detector.isLive(p) {
		return
	}
	if group := c.groups[transfer.Group]; transfer.Suffix != nil {
		group.AdoptLog(transfer.Suffix)
	} else if transfer.Request != nil {
		suffix := group.ReadLog(transfer.Request)
		if suffix == nil {
			return
		}
		// The voter asks again for the entries that are still being read.
		entries := suffix.Raft.GetEntries()
		suffix.Raft.Entries = entries[:c.spiller.loadEntries(int(transfer.Group), entries)]
		if len(entries) == 0 || len(suffix.Raft.GetEntries()) > 0 {
			c.sendLater(p.id, ClassLog, &message{Transfer: &logTransfer{Group: transfer.Group, Suffix: suffix}})
		}
	}
}

// checkMessage returns the error with which the replica must stop instead of passing m from p to a group.
func (c *consensus) checkMessage(p *peer, group int, m *raftpb.Message) error {
	if c.groups[group].HasLostEntries(m) {
		return fmt.Errorf("node %d has an acknowledgement of entry %d of group %d: %w", p.id, m.GetCommit(), group, ErrRolledBack)
	}
	if other, found := c.groups[group].FindDivergence(m); found {
		return fmt.Errorf("node %d has committed entry %d of group %d in term %d, which contradicts the committed entries through %d in %s: %w",
			p.id, other.Index, group, other.Term, c.groups[group].GetCommitIndex(), c.config.LogDirectory, ErrDiverged)
	}
	return nil
}

// verifyCopiedLog ends the restrictions on a copied log once the process, which serves, has caught up in all its groups.
func (c *consensus) verifyCopiedLog() {
	isVoter := slices.Contains(c.state.VoterIDs, c.detector.self.disk.ID)
	if !c.disk.isCopied || isVoter && slices.ContainsFunc(c.groups[:], func(group *stream.Group) bool { return !group.IsCaughtUp() }) {
		return
	}
	c.config.Logger.Info("the copied metadata log has caught up")
	c.disk.isCopied, c.disk.isWriteDue = false, true
	for _, group := range c.groups {
		group.MarkVerified()
	}
}
