package topology

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/rpc/clientconfig"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/server/config"
)

// The names of the generated files.
const (
	authorityFileName      = "ca.pem"
	trustFileName          = "ca.crt"
	secretFileName         = "secret"
	membersFileName        = "members.yaml"
	nodeCredentialFileName = "node.pem"
	clientName             = "client"
	adminName              = "admin"
)

const maxParallelWrites = 32

// Deployment is the directory that holds a cluster's generated files. It holds
// the certificate authority's key, so it belongs on an administrator's machine.
type Deployment struct {
	Directory string
	Members   *config.Members
	authority *security.Authority
}

// Open reads the deployment that Generate wrote to directory.
func Open(directory string) (*Deployment, error) {
	members, err := config.LoadMembers(filepath.Join(directory, membersFileName))
	if err != nil {
		return nil, fmt.Errorf("open deployment directory: %w", err)
	}
	authority, err := security.LoadAuthority(filepath.Join(directory, authorityFileName))
	if err != nil {
		return nil, err
	}
	authority.Trusted, err = os.ReadFile(filepath.Join(directory, trustFileName))
	return &Deployment{Directory: directory, Members: members, authority: authority}, err
}

// GetNodeDirectory returns the directory to copy to the host of a node.
func (d *Deployment) GetNodeDirectory(name string) string { return d.getPath("nodes", name) }

// GetNodeConfigPath returns the configuration file of a node.
func (d *Deployment) GetNodeConfigPath(name string) string {
	return d.getPath("nodes", name, "node.yaml")
}

// GetClientConfigPath returns the configuration of a read-write client in site,
// which fails over to the other sites.
func (d *Deployment) GetClientConfigPath(site int) string {
	return d.getPath(fmt.Sprintf("%s-%d.yaml", clientName, site))
}

// GetAdminConfigPath returns the configuration of the administrator.
func (d *Deployment) GetAdminConfigPath() string { return d.getPath(adminName + ".yaml") }

// GetAdminCredentialPath returns the credential of the administrator.
func (d *Deployment) GetAdminCredentialPath() string { return d.getPath(adminName + ".pem") }

func (d *Deployment) getPath(elements ...string) string {
	return filepath.Join(d.Directory, filepath.Join(elements...))
}

// GetNodes returns the nodes that the topology currently lists.
func (d *Deployment) GetNodes() []cluster.Node {
	return d.Members.BuildMap(func(member *config.Member) bool { return !member.Removed }).Nodes
}

// Generate writes the files of topology to directory, and for a new deployment a bootstrap token. If directory already
// holds a deployment, its nodes keep their IDs and certificates, and further
// nodes are configured to join the running cluster. It refuses to drop a node that has not been removed.
func Generate(topology *Topology, directory string) (*Deployment, error) {
	nodes, err := topology.resolve()
	if err != nil {
		return nil, err
	}
	d, err := openOrCreate(topology.Name, directory)
	if err != nil {
		return nil, err
	}
	isNew := len(d.Members.Nodes) == 0
	if err := d.assignIDs(nodes); err != nil {
		return nil, err
	}
	// The IDs are recorded before any certificate names one.
	if err := yamlfile.Save(d.getPath(membersFileName), d.Members); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(maxParallelWrites)
	for _, node := range nodes {
		group.Go(func() error { return d.writeNodeFiles(node) })
	}
	group.Go(d.writeClientFiles)
	if err := group.Wait(); err != nil || !isNew {
		return d, err
	}
	return d, d.IssueBootstrapToken()
}

func isMissing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func writePrivateFile(path string, data []byte) error { return renameio.WriteFile(path, data, 0o600) }

func openOrCreate(clusterName, directory string) (*Deployment, error) {
	d := &Deployment{Directory: directory, Members: &config.Members{Version: config.MembersVersion, ClusterID: rand.Text()}}
	if !isMissing(d.getPath(membersFileName)) || !isMissing(d.getPath(authorityFileName)) {
		return Open(directory)
	}
	var err error
	d.authority, err = security.NewAuthority(clusterName)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	return d, errors.Join(
		writePrivateFile(d.getPath(authorityFileName), d.authority.Bundle),
		writePrivateFile(d.getPath(trustFileName), d.authority.GetCertificatePEM()),
		writePrivateFile(d.getPath(secretFileName), security.GenerateSecret()),
	)
}

// assignIDs sets the Member of each node, and updates d.Members.
func (d *Deployment) assignIDs(nodes []resolvedNode) error {
	isExisting := len(d.Members.Nodes) > 0
	previous := make(map[string]config.Member)
	for _, member := range d.Members.Nodes {
		// Release 2ecec51 marked every node that a topology omitted. One with a certificate may still run, and can return.
		member.Removed = member.Removed && isMissing(d.getCredentialPath(member.Name))
		previous[member.Name] = member
	}
	if err := d.checkOmittedNodes(nodes); err != nil {
		return err
	}
	for index := range nodes {
		node := &nodes[index]
		member, isKnown := previous[node.Name]
		if isKnown && node.hasDefaultRole && node.hardware.Rack != "" {
			// Naming the racks of a running cluster must not change its roles.
			node.Metadata = member.Metadata
		}
		switch {
		case !isKnown && len(d.Members.Nodes) == math.MaxUint16:
			return fmt.Errorf("node %s: all %d node IDs are used: %w", node.Name, math.MaxUint16, object.ErrTooLarge)
		case !isKnown && (node.Name == clientName || node.Name == adminName || !isMissing(d.getPath(issuedDirectoryName, node.Name))):
			return fmt.Errorf("node %s has the name of a credential: %w", node.Name, object.ErrInvalid)
		case !isKnown:
			node.ID, node.Joined = cluster.NodeID(len(d.Members.Nodes)+1), isExisting
			d.Members.Nodes = append(d.Members.Nodes, node.Member)
		case member.Removed:
			return fmt.Errorf("node %s has been removed; delete it from the topology, or give its successor another name: %w", node.Name, object.ErrInvalid)
		case member.Site != node.Site || member.Address != node.Address || member.Metadata != node.Metadata:
			return fmt.Errorf("node %s has site %d, address %s and metadata %t, which cannot change to site %d, address %s and metadata %t: %w",
				node.Name, member.Site, member.Address, member.Metadata, node.Site, node.Address, node.Metadata, object.ErrInvalid)
		default:
			node.Member, d.Members.Nodes[member.ID-1] = member, member
		}
	}
	return nil
}

func (d *Deployment) checkOmittedNodes(nodes []resolvedNode) error {
	isListed := make(map[string]bool)
	for _, node := range nodes {
		isListed[node.Name] = true
	}
	var omitted []string
	for _, node := range d.GetNodes() {
		if !isListed[node.Name] {
			omitted = append(omitted, node.Name)
		}
	}
	if len(omitted) == 0 {
		return nil
	}
	return fmt.Errorf("topology omits %d nodes of the deployment, among them %s; list them again, or first run `tierstore cluster drain` and "+
		"`tierstore cluster remove`. If the cluster has never formed, delete %s and the nodes' data directories instead: %w",
		len(omitted), strings.Join(omitted[:min(len(omitted), maxReportedProblems)], ", "), d.Directory, object.ErrInvalid)
}

// AddsNodes reports whether topology lists a node that the deployment does not know.
func (d *Deployment) AddsNodes(topology *Topology) bool {
	nodes, _ := topology.resolve() // Generate reports the error.
	return slices.ContainsFunc(nodes, func(node resolvedNode) bool { return !d.IsNode(node.Name) })
}

// CheckKnown returns an error unless the deployment has given node its ID. It would otherwise give that ID again.
func (d *Deployment) CheckKnown(node cluster.Node) error {
	if node.ID > 0 && int(node.ID) <= len(d.Members.Nodes) && d.Members.Nodes[node.ID-1].Name == node.Name {
		return nil
	}
	return fmt.Errorf("the cluster has node %s with ID %d, which %s lacks; use the current deployment directory, not an old copy: %w",
		node.Name, node.ID, d.getPath(membersFileName), object.ErrConflict)
}

// MarkRemoved records that node id has left the cluster, so that it is never
// given another certificate, and drops it from the client configurations.
func (d *Deployment) MarkRemoved(id cluster.NodeID) error {
	if id == 0 || int(id) > len(d.Members.Nodes) {
		return fmt.Errorf("node %d in %s: %w", id, d.getPath(membersFileName), object.ErrNotFound)
	}
	d.Members.Nodes[id-1].Removed = true
	return errors.Join(yamlfile.Save(d.getPath(membersFileName), d.Members), d.writeClientFiles())
}

// IsRemoved reports whether the node called name has been removed.
func (d *Deployment) IsRemoved(name string) bool {
	return d.Members != nil && slices.ContainsFunc(d.Members.Nodes, func(member config.Member) bool { return member.Name == name && member.Removed })
}

func (d *Deployment) writeNodeFiles(node resolvedNode) error {
	directory := d.GetNodeDirectory(node.Name)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for _, name := range []string{secretFileName, membersFileName} {
		data, err := os.ReadFile(d.getPath(name))
		if err != nil {
			return err
		}
		if err := writePrivateFile(filepath.Join(directory, name), data); err != nil {
			return err
		}
	}
	if isMissing(filepath.Join(directory, nodeCredentialFileName)) {
		if err := d.issueNodeCredential(node.GetNode()); err != nil {
			return err
		}
	}
	return yamlfile.Save(d.GetNodeConfigPath(node.Name), &config.Node{
		Listen: formatAddress(node.listenHost, node.port), HTTPListen: formatAddress(node.listenHost, node.port+httpPortOffset), DataDirectory: node.dataDirectory,
		CredentialFile: nodeCredentialFileName, SecretFile: secretFileName, MembersFile: membersFileName,
		Settings: node.settings, Hardware: node.hardware,
	})
}

func (d *Deployment) writeClientFiles() error {
	for _, credential := range []security.Credential{{Name: clientName}, {Name: adminName, Admin: true}} {
		if path := d.getPath(credential.Name + ".pem"); isMissing(path) {
			if err := d.writeCredential(path, credential, security.DefaultValidity); err != nil {
				return err
			}
		}
	}
	problems := []error{yamlfile.Save(d.GetAdminConfigPath(), d.BuildClientConfig(0, adminName+".pem")), d.refreshCreatedConfigs(), d.writeMonitoringTargets()}
	for site := range cluster.SiteCount {
		problems = append(problems, yamlfile.Save(d.GetClientConfigPath(site), d.BuildClientConfig(site, clientName+".pem")))
	}
	return errors.Join(problems...)
}

// BuildClientConfig returns the configuration of a client in site that lists every node.
func (d *Deployment) BuildClientConfig(site int, credentialFile string) *clientconfig.File {
	file := &clientconfig.File{Site: site, CredentialFile: credentialFile}
	for _, node := range d.GetNodes() {
		file.Nodes = append(file.Nodes, clientconfig.Node{Name: node.Name, Site: node.Site, Address: node.Address})
	}
	return file
}

// WriteSiteOnlyConfig writes the configuration of a client that never leaves site.
func (d *Deployment) WriteSiteOnlyConfig(path string, site int) error {
	file := d.BuildClientConfig(site, clientName+".pem")
	file.Nodes = slices.DeleteFunc(file.Nodes, func(node clientconfig.Node) bool { return node.Site != site })
	return yamlfile.Save(path, file)
}
