// Package topology turns a description of sites and hosts into the
// configuration files and certificates of a cluster.
package topology

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/config"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/yamlfile"
)

const (
	// VotersPerSite is the number of metadata nodes that a site needs.
	VotersPerSite        = 3
	defaultPort          = 7400
	defaultDataDirectory = "/var/lib/tierstore"
)

// Topology is the file that `tierstore init` reads.
type Topology struct {
	// Name labels the cluster's certificate authority.
	Name string `yaml:"name,omitempty"`
	// DataDirectory and Port are defaults for the nodes.
	DataDirectory string `yaml:"data_directory,omitempty"`
	Port          int    `yaml:"port,omitempty"`
	// AllowSharedHosts accepts several nodes on one host. The loss of that host
	// is then the loss of several nodes, so it is for tests only.
	AllowSharedHosts bool            `yaml:"allow_shared_hosts,omitempty"`
	Settings         config.Settings `yaml:"settings,omitempty"`
	Sites            []Site          `yaml:"sites"`
	// FaultTable is config.Node.FaultTable. A topology file cannot set it.
	FaultTable string `yaml:"-"`
}

// Site lists the nodes of one site.
type Site struct {
	Nodes []Node `yaml:"nodes"`
}

// Node describes one node. Only Host is required.
type Node struct {
	Host string `yaml:"host"`
	// Name defaults to the host, followed by the port if the node sets one.
	Name string `yaml:"name,omitempty"`
	// Port serves nodes and clients, and the next port serves HTTPS.
	Port          int    `yaml:"port,omitempty"`
	DataDirectory string `yaml:"data_directory,omitempty"`
	// Metadata defaults to true for the first three nodes of a site.
	Metadata *bool `yaml:"metadata,omitempty"`
	// Settings replaces the topology's settings for this node.
	Settings *config.Settings `yaml:"settings,omitempty"`
}

// Load reads the topology file at path.
func Load(path string) (*Topology, error) {
	topology := new(Topology)
	if err := yamlfile.Load(path, topology); err != nil {
		return nil, fmt.Errorf("load topology: %w", err)
	}
	return topology, nil
}

// resolvedNode is a Node with its defaults applied.
type resolvedNode struct {
	config.Member
	host          string
	port          int
	dataDirectory string
	settings      config.Settings
}

func formatAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

func (t *Topology) resolveNode(site, index int) resolvedNode {
	node := t.Sites[site].Nodes[index]
	resolved := resolvedNode{
		host:          strings.ToLower(strings.TrimSpace(node.Host)),
		port:          cmp.Or(node.Port, t.Port, defaultPort),
		dataDirectory: cmp.Or(node.DataDirectory, t.DataDirectory, defaultDataDirectory),
		settings:      *cmp.Or(node.Settings, &t.Settings),
	}
	defaultName := strings.ReplaceAll(resolved.host, ":", "_")
	if node.Port != 0 {
		defaultName += "-" + strconv.Itoa(node.Port)
	}
	resolved.Member = config.Member{
		Name: cmp.Or(node.Name, defaultName), Site: site, Address: formatAddress(resolved.host, resolved.port),
		Metadata: *cmp.Or(node.Metadata, new(index < VotersPerSite)),
	}
	return resolved
}

// namePattern keeps a name usable as a file name and a metric label.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]{0,127}$`)

// ValidateName checks the name of a node or a credential.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name %q must be 1 to 128 letters, digits, '.', '_' or '-', and not start with '.' or '-': %w", name, object.ErrInvalid)
	}
	return nil
}

func (n *resolvedNode) validate() error {
	if net.ParseIP(n.host) == nil && !namePattern.MatchString(n.host) {
		return fmt.Errorf("host %q is not a host name or an IP address; set a port with the key port", n.host)
	}
	if n.port < 1 || n.port > 65534 {
		return fmt.Errorf("port is %d, expected 1 to 65534", n.port)
	}
	return errors.Join(ValidateName(n.Name), n.settings.Validate())
}

// resolve returns the nodes in file order, or every reason why the topology
// cannot survive the loss of a site plus a node.
func (t *Topology) resolve() ([]resolvedNode, error) {
	if len(t.Sites) != cluster.SiteCount {
		return nil, fmt.Errorf("topology has %d sites, expected exactly %d: %w", len(t.Sites), cluster.SiteCount, object.ErrInvalid)
	}
	var nodes []resolvedNode
	var problems []error
	owners := make(map[string]string)
	claim := func(location, resource, consequence string) {
		if owner, isClaimed := owners[resource]; isClaimed {
			problems = append(problems, fmt.Errorf("%s and %s share %s%s", owner, location, resource, consequence))
		}
		owners[resource] = location
	}
	for site := range t.Sites {
		metadataCount := 0
		for index := range t.Sites[site].Nodes {
			node, location := t.resolveNode(site, index), fmt.Sprintf("sites[%d].nodes[%d]", site, index)
			if err := node.validate(); err != nil {
				problems = append(problems, fmt.Errorf("%s: %w", location, err))
			}
			if !t.AllowSharedHosts {
				claim(location, "host "+node.host, ", so one failure would stop both (tests can set allow_shared_hosts)")
			}
			claim(location, "name "+node.Name, "")
			claim(location, "address "+node.Address, "")
			claim(location, "address "+formatAddress(node.host, node.port+1), " (a node uses two consecutive ports)")
			if strings.HasPrefix(node.dataDirectory, "/") {
				claim(location, fmt.Sprintf("data_directory %s on %s", node.dataDirectory, node.host), "")
			}
			if node.Metadata {
				metadataCount++
			}
			nodes = append(nodes, node)
		}
		if metadataCount < VotersPerSite {
			problems = append(problems, fmt.Errorf("site %d has %d metadata nodes, expected at least %d to survive the loss of a site plus a node", site, metadataCount, VotersPerSite))
		}
	}
	if err := errors.Join(problems...); err != nil {
		return nil, fmt.Errorf("topology refused: %w:\n%w", object.ErrInvalid, err)
	}
	return nodes, nil
}
