package admin

import (
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// SecretRetirementDelay is how long every node must have signed with the new secret before the previous one is
// retired. A client cannot renew the capability of an upload, and renews those of its readers far sooner.
const SecretRetirementDelay = clientwire.UploadLifetime

// SecretStatus describes the secrets of a node. It is empty for a release before protocol.V6.
type SecretStatus struct {
	// Fingerprints identifies the secrets that the node accepts. It signs with the first.
	Fingerprints []string `json:"fingerprints"`
	// SigningSeconds is how long the process has done so.
	SigningSeconds float64 `json:"signing_seconds"`
}

func (r *NodeReport) getFingerprints() []string {
	if r.Status == nil {
		return nil
	}
	return r.Status.Secrets.Fingerprints
}

func (s *ClusterStatus) assessSecrets() {
	signing := make(map[string]bool)
	for index := range s.Nodes {
		if fingerprints := s.Nodes[index].getFingerprints(); len(fingerprints) > 0 {
			signing[fingerprints[0]] = true
		}
	}
	s.addFinding(&s.Warnings, "accept two secrets, until `credential rotate --secret retire`", func(r *NodeReport) bool { return len(r.getFingerprints()) > 1 })
	s.addFinding(&s.Warnings, "refuse a secret that another node signs with, which fails large reads and writes; install the current secret file on every node", func(r *NodeReport) bool {
		for fingerprint := range signing {
			if accepted := r.getFingerprints(); len(accepted) > 0 && !slices.Contains(accepted, fingerprint) {
				return true
			}
		}
		return false
	})
}

// CheckSecrets returns an error unless the cluster can rotate its secret and every node, except the silent ones that
// maySkip selects, has exactly the secrets of expectedFingerprints. signingTime is the least time that one has signed with the first.
func (s *ClusterStatus) CheckSecrets(expectedFingerprints []string, maySkip func(name string) bool) (signingTime time.Duration, _ error) {
	if s.Upgrade.ClusterVersion < protocol.V6 {
		return 0, object.NewNotFinalizedError("rotation of the secret", protocol.V6, s.Upgrade.ClusterVersion)
	}
	signingTime = SecretRetirementDelay
	for index := range s.Nodes {
		switch node := &s.Nodes[index]; {
		case node.Status == nil && maySkip(node.Name):
		case node.Status == nil:
			return 0, fmt.Errorf("node %s does not answer, and may have an older secret; wait for it, or pass --offline: %w", node.Name, object.ErrUnavailable)
		case !slices.Equal(node.getFingerprints(), expectedFingerprints):
			return 0, fmt.Errorf("node %s has the secrets %v, expected %v; install nodes/%s/secret of the current deployment directory on its host, or see its log: %w",
				node.Name, node.getFingerprints(), expectedFingerprints, node.Name, object.ErrConflict)
		default:
			signingTime = min(signingTime, time.Duration(node.Status.Secrets.SigningSeconds*float64(time.Second)))
		}
	}
	return signingTime, nil
}
