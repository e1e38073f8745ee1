package topology

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/server/config"
)

const bootstrapTokenFileName = "bootstrap-token"

// GetBootstrapNode returns the node that creates the cluster: the first metadata node of site 0 that has not been removed.
func (d *Deployment) GetBootstrapNode() config.Member {
	isCandidate := func(member config.Member) bool { return member.Metadata && member.Site == 0 && !member.Removed }
	return d.Members.Nodes[max(0, slices.IndexFunc(d.Members.Nodes, isCandidate))]
}

// IssueBootstrapToken permits one bootstrap to a bootstrap node that next starts on this host.
func (d *Deployment) IssueBootstrapToken() error {
	token, err := config.CreateBootstrapToken(d.getPath(bootstrapTokenFileName))
	if err != nil {
		return err
	}
	return yamlfile.Save(d.getPath("nodes", d.GetBootstrapNode().Name, config.BootstrapFileName), token)
}

// RevokeBootstrapToken deletes the token, if it has not been used.
func (d *Deployment) RevokeBootstrapToken() error {
	if err := os.Remove(d.getPath(bootstrapTokenFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
