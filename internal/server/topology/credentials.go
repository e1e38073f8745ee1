package topology

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/rpc/clientconfig"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/server/config"
)

const (
	// issuedDirectoryName holds an empty file NAME/SERIAL for each certificate ever issued.
	issuedDirectoryName   = "issued"
	nextAuthorityFileName = "ca-next.pem"
)

func (d *Deployment) writeCredential(path string, credential security.Credential, validity time.Duration, hosts ...string) error {
	bundle, err := d.authority.Issue(credential, validity, hosts...)
	if err != nil {
		return err
	}
	identity, err := security.ParseIdentity(bundle)
	if err != nil {
		return err
	}
	// The serial is recorded first, so that every certificate in use can be revoked.
	ledger := d.getPath(issuedDirectoryName, credential.Name)
	if err := os.MkdirAll(ledger, 0o700); err != nil {
		return err
	}
	if err := writePrivateFile(filepath.Join(ledger, identity.GetCredential().Serial), nil); err != nil {
		return err
	}
	return d.writeBundle(path, bundle)
}

// listCreatedFiles returns the files with extension that CreateCredential wrote.
func (d *Deployment) listCreatedFiles(extension string) ([]string, error) {
	paths, err := fs.Glob(os.DirFS(d.Directory), "credentials/*"+extension)
	for index, path := range paths {
		paths[index] = d.getPath(path)
	}
	return paths, err
}

// refreshCreatedConfigs replaces the nodes in each configuration that CreateCredential wrote.
func (d *Deployment) refreshCreatedConfigs() error {
	paths, err := d.listCreatedFiles(".yaml")
	for index := 0; err == nil && index < len(paths); index++ {
		var file clientconfig.File
		err = yamlfile.Load(paths[index], &file)
		if err == nil {
			err = yamlfile.Save(paths[index], d.BuildClientConfig(file.Site, file.CredentialFile))
		}
	}
	return err
}

// IsNode reports whether name is or was the name of a node.
func (d *Deployment) IsNode(name string) bool {
	return slices.ContainsFunc(d.Members.Nodes, func(member config.Member) bool { return member.Name == name })
}

func (d *Deployment) issueNodeCredential(node cluster.Node) error {
	host, _, err := net.SplitHostPort(node.Address)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(d.GetNodeDirectory(node.Name), 0o700); err != nil {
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
	case !isMissing(credentialPath) || d.getCredentialPath(credential.Name) != credentialPath:
		return "", fmt.Errorf("name %q is taken by %s: %w", credential.Name, d.getCredentialPath(credential.Name), object.ErrConflict)
	}
	if err := os.MkdirAll(filepath.Dir(credentialPath), 0o700); err != nil {
		return "", err
	}
	return configPath, errors.Join(
		d.writeCredential(credentialPath, credential, validity),
		yamlfile.Save(configPath, d.BuildClientConfig(site, filepath.Base(credentialPath))),
	)
}

func (d *Deployment) getCredentialPath(name string) string {
	switch {
	case name == clientName || name == adminName:
		return d.getPath(name + ".pem")
	case d.IsNode(name):
		return filepath.Join(d.GetNodeDirectory(name), nodeCredentialFileName)
	}
	return d.getPath("credentials", name+".pem")
}

// IssuedCredential is a name and the certificates issued to it.
type IssuedCredential struct {
	Name string
	// Current is the certificate in the credential's file, or nil if it was deleted.
	Current *security.Credential
	// Serials includes that of Current.
	Serials []string
}

// GetCredential returns what has been issued to name, a client or a node.
func (d *Deployment) GetCredential(name string) (IssuedCredential, error) {
	issued := IssuedCredential{Name: name}
	if ValidateName(name) != nil || isMissing(d.getPath(issuedDirectoryName, name)) {
		return issued, fmt.Errorf("credential %q in %s: %w", name, d.Directory, object.ErrNotFound)
	}
	entries, err := os.ReadDir(d.getPath(issuedDirectoryName, name))
	for _, entry := range entries {
		// An interrupted write leaves a hidden temporary file.
		if !strings.HasPrefix(entry.Name(), ".") {
			issued.Serials = append(issued.Serials, entry.Name())
		}
	}
	if path := d.getCredentialPath(name); err == nil && !isMissing(path) {
		identity, err := security.LoadIdentity(path)
		if err != nil {
			return issued, err
		}
		issued.Current = identity.GetCredential()
	}
	return issued, err
}

// ListCredentials returns every credential ever issued, by name.
func (d *Deployment) ListCredentials() ([]IssuedCredential, error) {
	entries, err := os.ReadDir(d.getPath(issuedDirectoryName))
	credentials := make([]IssuedCredential, len(entries))
	for index := 0; err == nil && index < len(entries); index++ {
		credentials[index], err = d.GetCredential(entries[index].Name())
	}
	return credentials, err
}
