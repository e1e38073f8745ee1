package topology

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/security"
	"tierstore.example/tierstore/internal/yamlfile"
)

func (d *Deployment) writeCredential(path string, credential security.Credential, validity time.Duration, hosts ...string) error {
	bundle, err := d.authority.Issue(credential, validity, hosts...)
	if err != nil {
		return err
	}
	return writePrivateFile(path, bundle)
}

func (d *Deployment) issueNodeCredential(node cluster.Node) error {
	host, _, err := net.SplitHostPort(node.Address)
	if err != nil {
		return err
	}
	path := filepath.Join(d.GetNodeDirectory(node.Name), nodeCredentialFileName)
	return d.writeCredential(path, security.Credential{Name: node.Name, Node: node.ID, Site: node.Site}, security.DefaultValidity, host)
}

// CreateCredential writes a client credential and a configuration that uses it
// from site, and returns the path of the configuration.
func (d *Deployment) CreateCredential(credential security.Credential, site int, validity time.Duration) (string, error) {
	if err := ValidateName(credential.Name); err != nil {
		return "", err
	}
	credentialPath, configPath := d.getPath("credentials", credential.Name+".pem"), d.getPath("credentials", credential.Name+".yaml")
	switch {
	case site < 0 || site >= cluster.SiteCount:
		return "", fmt.Errorf("site is %d, expected 0, 1 or 2: %w", site, object.ErrInvalid)
	case validity <= 0:
		return "", fmt.Errorf("validity is %v, expected a positive duration: %w", validity, object.ErrInvalid)
	case credential.Admin && (credential.ReadOnly || credential.Prefix != ""):
		return "", fmt.Errorf("an administrator's credential cannot be read-only or limited to a prefix: %w", object.ErrInvalid)
	case !isMissing(credentialPath):
		return "", fmt.Errorf("credential %s already exists: %w", credentialPath, object.ErrConflict)
	}
	if err := os.MkdirAll(filepath.Dir(credentialPath), 0o700); err != nil {
		return "", err
	}
	return configPath, errors.Join(
		d.writeCredential(credentialPath, credential, validity),
		yamlfile.Save(configPath, d.BuildClientConfig(site, filepath.Base(credentialPath))),
	)
}
