package topology

import (
	"fmt"
	"os"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/security"
)

// The steps that replace the certificate authority. The files of one step must
// reach every node and client before the next step.
const (
	// AuthorityAdd makes every credential trust a new authority too.
	AuthorityAdd = "add"
	// AuthoritySwitch issues every credential from the new authority.
	AuthoritySwitch = "switch"
	// AuthorityRetire ends the trust in the previous authority.
	AuthorityRetire = "retire"
)

// Rotate gives every credential a new key and certificate with its previous
// permissions and lifetime, after authorityStep unless that is empty. It returns
// the rewritten files.
func (d *Deployment) Rotate(authorityStep string) ([]string, error) {
	credentials, err := d.ListCredentials()
	if err != nil {
		return nil, err
	}
	revokedSerials, err := d.readSerials(revokedNodesFileName)
	if err != nil {
		return nil, err
	}
	if authorityStep == AuthoritySwitch || authorityStep == AuthorityRetire {
		if err := d.checkStepFinished(credentials); err != nil {
			return nil, err
		}
	}
	if err := d.advanceAuthority(authorityStep); err != nil {
		return nil, err
	}
	var paths []string
	nodes := d.GetNodes()
	for _, issued := range credentials {
		nodeIndex := slices.IndexFunc(nodes, func(node cluster.Node) bool { return node.Name == issued.Name })
		// The file of a node is also absent if it has been moved to its host.
		isUnrevoked := func(serial string) bool { return !slices.Contains(revokedSerials, serial) }
		switch path, current := d.getCredentialPath(issued.Name), issued.Current; {
		case nodeIndex >= 0 && (current != nil || slices.ContainsFunc(issued.Serials, isUnrevoked)):
			paths, err = append(paths, path), d.issueNodeCredential(nodes[nodeIndex])
		case current != nil && current.Node == 0:
			paths, err = append(paths, path), d.writeCredential(path, *current, current.Validity)
		}
		if err != nil {
			return nil, err
		}
	}
	return paths, nil
}

// checkStepFinished returns an error if the last step, which is recorded first, has not rewritten one of the files of credentials.
func (d *Deployment) checkStepFinished(credentials []IssuedCredential) error {
	nodes := d.GetNodes()
	for _, issued := range credentials {
		isMember := slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.Name == issued.Name })
		if issued.Current == nil || issued.Current.Node != 0 && !isMember {
			continue
		}
		path := d.getCredentialPath(issued.Name)
		bundle, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if !d.authority.IsCurrent(issued.Current, bundle) {
			return fmt.Errorf("%s is from before the last authority step; run `tierstore credential rotate` without --authority, and distribute the files: %w",
				path, object.ErrConflict)
		}
	}
	return nil
}

func (d *Deployment) advanceAuthority(step string) error {
	nextPath := d.getPath(nextAuthorityFileName)
	trusted := d.authority.Trusted
	trustsTwo := !slices.Equal(trusted, d.authority.GetCertificatePEM())
	isAdded, isSwitched := trustsTwo && !isMissing(nextPath), trustsTwo && isMissing(nextPath)
	switch {
	case step == "":
		return nil
	case step == AuthorityAdd && !trustsTwo:
		next, err := security.NewAuthority(d.Members.ClusterID + " " + time.Now().UTC().Format(time.DateOnly))
		if err != nil {
			return err
		}
		if err := writePrivateFile(nextPath, next.Bundle); err != nil {
			return err
		}
		trusted = slices.Concat(trusted, next.GetCertificatePEM())
	case step == AuthoritySwitch && isAdded:
		next, err := security.LoadAuthority(nextPath)
		if err != nil {
			return err
		}
		if err := os.Rename(nextPath, d.getPath(authorityFileName)); err != nil {
			return err
		}
		d.authority = next
	case step == AuthorityRetire && isSwitched:
		trusted = d.authority.GetCertificatePEM()
	default:
		return fmt.Errorf("authority step %q is not the next of %s, %s, %s: %w", step, AuthorityAdd, AuthoritySwitch, AuthorityRetire, object.ErrInvalid)
	}
	d.authority.Trusted = trusted
	return writePrivateFile(d.getPath(trustFileName), trusted)
}
