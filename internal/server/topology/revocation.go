package topology

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/rpc/security"
)

// These files hold one serial per line.
const (
	// revokedNodesFileName lists the revoked node certificates, which every client credential refuses.
	revokedNodesFileName = "revoked-nodes"
	// revokedFileName lists all revoked certificates. The credentials of nodes and administrators
	// carry them, so that a cluster which is bootstrapped again under the same authority learns of them.
	revokedFileName = "revoked"
)

func (d *Deployment) readSerials(fileName string) ([]string, error) {
	content, err := os.ReadFile(d.getPath(fileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(content)), err
}

func mergeSerials(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func (d *Deployment) addSerials(fileName string, serials []string) error {
	existing, err := d.readSerials(fileName)
	if err != nil {
		return err
	}
	return writePrivateFile(d.getPath(fileName), []byte(strings.Join(mergeSerials(existing, serials), "\n")))
}

// writeBundle writes bundle to path with the revoked serials that its holder needs.
func (d *Deployment) writeBundle(path string, bundle []byte) error {
	identity, err := security.ParseIdentity(bundle)
	if err != nil {
		return err
	}
	serials, err := d.readSerials(revokedNodesFileName)
	if err == nil && identity.GetCredential().Admin {
		var all []string
		all, err = d.readSerials(revokedFileName)
		serials = mergeSerials(serials, all)
	}
	if err != nil {
		return err
	}
	return writePrivateFile(path, security.EmbedRevokedSerials(bundle, serials))
}

// rewriteBundles updates the revoked serials in the credential files of all clients, and of nodeNames.
func (d *Deployment) rewriteBundles(nodeNames ...string) error {
	paths, err := d.listCreatedFiles(".pem")
	if err != nil {
		return err
	}
	for _, name := range append(nodeNames, clientName, adminName) {
		paths = append(paths, d.getCredentialPath(name))
	}
	var group errgroup.Group
	group.SetLimit(maxParallelWrites)
	for _, path := range slices.DeleteFunc(paths, isMissing) {
		group.Go(func() error {
			bundle, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			return d.writeBundle(path, bundle)
		})
	}
	return group.Wait()
}

// RecordRevocation updates the files after the cluster has revoked issued.Serials.
// If they are a node's, every client credential is rewritten to refuse them.
// A file whose own certificate is revoked is deleted, so that Rotate skips it.
func (d *Deployment) RecordRevocation(issued IssuedCredential) error {
	if d.IsNode(issued.Name) {
		if err := d.addSerials(revokedNodesFileName, issued.Serials); err != nil {
			return err
		}
		if err := d.rewriteBundles(); err != nil {
			return err
		}
	}
	if issued.Current == nil || !slices.Contains(issued.Serials, issued.Current.Serial) {
		return nil
	}
	return os.Remove(d.getCredentialPath(issued.Name))
}

// RecordRevokedSerials puts the cluster's list of revoked certificates into the credentials of nodes and administrators.
func (d *Deployment) RecordRevokedSerials(serials []string) error {
	if err := d.addSerials(revokedFileName, serials); err != nil {
		return err
	}
	var names []string
	for _, node := range d.GetNodes() {
		names = append(names, node.Name)
	}
	return d.rewriteBundles(names...)
}
