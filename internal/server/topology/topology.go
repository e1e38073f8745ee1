// Package topology turns a description of sites and hosts into the
// configuration files and certificates of a cluster.
package topology

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/server/config"
)

const (
	// VotersPerSite is the number of metadata nodes that a site needs.
	VotersPerSite        = control.VotersPerSite
	defaultPort          = 7400
	defaultDataDirectory = "/var/lib/tierstore"
	maxReportedProblems  = 20
)

// Topology is the file that `tierstore init` reads.
type Topology struct {
	// Name labels the cluster's certificate authority.
	Name string `yaml:"name,omitempty"`
	// DataDirectory, Hardware, Port and ListenHost are defaults for the nodes.
	config.Hardware `yaml:",inline"`
	DataDirectory   string `yaml:"data_directory,omitempty"`
	Port            int    `yaml:"port,omitempty"`
	ListenHost      string `yaml:"listen_host,omitempty"`
	// AllowSharedHosts accepts several nodes on one host. The loss of that host
	// is then the loss of several nodes, so it is for tests only.
	AllowSharedHosts bool            `yaml:"allow_shared_hosts,omitempty"`
	Settings         config.Settings `yaml:"settings,omitempty"`
	Sites            []Site          `yaml:"sites"`
	// IsDevelopment accepts measurement switches. A topology file cannot set it.
	IsDevelopment bool `yaml:"-"`
}

// Site lists the nodes of one site.
type Site struct {
	Nodes []Node `yaml:"nodes"`
}

// Node describes one node, or several if Host has a range or Processes is set.
// Only Host is required.
type Node struct {
	Host string `yaml:"host"`
	// ListenHost is the address to bind, if that differs from Host.
	ListenHost string `yaml:"listen_host,omitempty"`
	// Processes is the number of nodes on each host. They take consecutive
	// pairs of ports, and subdirectories of DataDirectory named after the port.
	Processes int `yaml:"processes,omitempty"`
	// Name defaults to the host, followed by the port if the node sets one.
	Name string `yaml:"name,omitempty"`
	// Port serves nodes and clients, and the next port serves HTTPS.
	Port            int    `yaml:"port,omitempty"`
	DataDirectory   string `yaml:"data_directory,omitempty"`
	config.Hardware `yaml:",inline"`
	// Metadata defaults to true for the first process on three hosts of a site: the first ones that are in different racks.
	Metadata *bool `yaml:"metadata,omitempty"`
	// Settings, if set, are all of the node's settings. Decoding merges a file's over the topology's.
	Settings *config.Settings `yaml:"settings,omitempty"`
}

// UnmarshalYAML merges each node's settings over the topology's. It merges the YAML
// nodes, because a decoded value does not distinguish false or zero from an absent key.
func (t *Topology) UnmarshalYAML(document *yaml.Node) error {
	type plainTopology Topology
	var raw struct {
		Settings yaml.Node
		Sites    []struct {
			Nodes []struct{ Settings yaml.Node }
		}
	}
	err := cmp.Or(document.Decode((*plainTopology)(t)), document.Decode(&raw))
	if err != nil {
		return err
	}
	for site := range t.Sites {
		for index, node := range t.Sites[site].Nodes {
			if node.Settings != nil {
				err = cmp.Or(err, raw.Settings.Decode(node.Settings), raw.Sites[site].Nodes[index].Settings.Decode(node.Settings))
			}
		}
	}
	return err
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
	host, listenHost string
	port             int
	dataDirectory    string
	settings         config.Settings
	hardware         config.Hardware
	// hasDefaultRole says that the topology leaves Metadata to its default.
	hasDefaultRole bool
	// location names the node's entry in the file.
	location string
}

func formatAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// resolveNode returns the node with processIndex on host, which is one of those of entry.
func (t *Topology) resolveNode(entry *Node, host string, processIndex int) resolvedNode {
	resolved := resolvedNode{
		host: host, listenHost: cmp.Or(entry.ListenHost, t.ListenHost, host),
		port:          cmp.Or(entry.Port, t.Port, defaultPort) + portsPerProcess*processIndex,
		dataDirectory: path.Clean(cmp.Or(entry.DataDirectory, t.DataDirectory, defaultDataDirectory)),
		settings:      *cmp.Or(entry.Settings, &t.Settings),
		hardware:      t.mergeHardware(entry), hasDefaultRole: entry.Metadata == nil,
	}
	defaultName := strings.ReplaceAll(host, ":", "_")
	if entry.Port != 0 || entry.Processes != 0 {
		defaultName += "-" + strconv.Itoa(resolved.port)
	}
	if entry.Processes != 0 {
		resolved.dataDirectory = path.Join(resolved.dataDirectory, strconv.Itoa(resolved.port))
		if resolved.hardware.CacheDirectory != "" {
			resolved.hardware.CacheDirectory = path.Join(resolved.hardware.CacheDirectory, strconv.Itoa(resolved.port))
		}
		for index, directory := range resolved.hardware.BlockDirectories {
			resolved.hardware.BlockDirectories[index] = path.Join(directory, strconv.Itoa(resolved.port))
		}
	}
	resolved.Member = config.Member{
		Name: cmp.Or(entry.Name, defaultName), Address: formatAddress(host, resolved.port), Metadata: entry.Metadata != nil && *entry.Metadata,
	}
	return resolved
}

// resolveSite returns the nodes of site in file order.
func (t *Topology) resolveSite(site int) (nodes []resolvedNode, _ error) {
	// firstProcesses holds the index in nodes of each host's first process.
	var firstProcesses []int
	for index := range t.Sites[site].Nodes {
		entry, location := &t.Sites[site].Nodes[index], fmt.Sprintf("sites[%d].nodes[%d]", site, index)
		hosts, err := expandHosts(entry.Host)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", location, err)
		}
		if maxProcesses := maxNodesPerEntry / len(hosts); entry.Processes < 0 || entry.Processes > maxProcesses {
			return nil, fmt.Errorf("%s: processes is %d, expected 1 to %d", location, entry.Processes, maxProcesses)
		}
		for _, host := range hosts {
			firstProcesses = append(firstProcesses, len(nodes))
			for processIndex := range max(entry.Processes, 1) {
				node := t.resolveNode(entry, host, processIndex)
				node.Site, node.location = site, location
				nodes = append(nodes, node)
			}
		}
	}
	assignDefaultRoles(nodes, firstProcesses)
	return nodes, nil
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
	for _, host := range []string{n.host, n.listenHost} {
		if net.ParseIP(host) == nil && (!namePattern.MatchString(host) || strings.Trim(host, "0123456789.") == "") {
			return fmt.Errorf("host %q is not a host name or an IP address; set a port with the key port", host)
		}
	}
	if net.ParseIP(n.host).IsUnspecified() {
		return fmt.Errorf("host is %s, which other nodes cannot dial; to bind every interface set listen_host", n.host)
	}
	if n.port < 1 || n.port > 65534 {
		return fmt.Errorf("port is %d, expected 1 to 65534", n.port)
	}
	return errors.Join(ValidateName(n.Name), n.validateDirectories(), n.hardware.ValidateHardware(), n.settings.Validate())
}

// findDisagreement compares the settings that all metadata nodes must share.
func findDisagreement(nodes []resolvedNode) error {
	describe := func(node resolvedNode) string {
		return fmt.Sprintf("metadata.partitions=%d", node.settings.Metadata.Partitions)
	}
	for _, node := range nodes {
		if first := nodes[0]; describe(node) != describe(first) {
			return fmt.Errorf("%s has %s, but %s has %s; metadata nodes must agree",
				first.location, describe(first), node.location, describe(node))
		}
	}
	return nil
}

// findCollisions returns an error for each resource that two nodes share.
func (t *Topology) findCollisions(nodes []resolvedNode) (problems []error) {
	owners := make(map[string]string)
	for _, node := range nodes {
		claim := func(resource, consequence string) {
			if owner, isClaimed := owners[resource]; isClaimed && owner == node.location {
				problems = append(problems, fmt.Errorf("the nodes of %s share %s%s", owner, resource, consequence))
			} else if isClaimed {
				problems = append(problems, fmt.Errorf("%s and %s share %s%s", owner, node.location, resource, consequence))
			}
			owners[resource] = node.location
		}
		if !t.AllowSharedHosts {
			claim("host "+node.host, ", so one failure would stop both (tests can set allow_shared_hosts)")
		}
		claim("name "+node.Name, "")
		claim("address "+node.Address, "")
		claim("address "+formatAddress(node.host, node.port+1), " (a node uses two consecutive ports)")
		for _, directory := range node.listOtherDirectories() {
			if path.IsAbs(directory) {
				claim(fmt.Sprintf("data_directory %s on %s", directory, node.host), " (or use it as a block or cache directory)")
			}
		}
		if path.IsAbs(node.dataDirectory) {
			claim(fmt.Sprintf("data_directory %s on %s", node.dataDirectory, node.host), "")
		}
	}
	return problems
}

// resolve returns the nodes in file order, or the reasons why the topology
// cannot survive the loss of a site plus a node.
func (t *Topology) resolve() ([]resolvedNode, error) {
	if len(t.Sites) != cluster.SiteCount {
		return nil, fmt.Errorf("topology has %d sites, expected exactly %d: %w", len(t.Sites), cluster.SiteCount, object.ErrInvalid)
	}
	var nodes, metadataNodes []resolvedNode
	var problems []error
	for site := range t.Sites {
		siteNodes, err := t.resolveSite(site)
		if err != nil {
			problems = append(problems, err)
			continue
		}
		previousCount := len(metadataNodes)
		for _, node := range siteNodes {
			err := node.validate()
			if !t.IsDevelopment {
				err = errors.Join(err, node.settings.CheckProduction())
			}
			if err != nil {
				problems = append(problems, fmt.Errorf("%s: %w", node.location, err))
			}
			nodes = append(nodes, node)
			if node.Metadata {
				metadataNodes = append(metadataNodes, node)
			}
		}
		if count := len(metadataNodes) - previousCount; count < VotersPerSite {
			problems = append(problems, fmt.Errorf("site %d has %d metadata nodes, expected at least %d to survive the loss of a site plus a node", site, count, VotersPerSite))
		}
	}
	if err := findDisagreement(metadataNodes); err != nil {
		problems = append(problems, err)
	}
	// The nodes of one entry usually have the same problem.
	problems = slices.CompactFunc(append(problems, t.findCollisions(nodes)...), func(a, b error) bool { return a.Error() == b.Error() })
	if omittedCount := len(problems) - maxReportedProblems; omittedCount > 0 {
		problems = append(problems[:maxReportedProblems], fmt.Errorf("%d more problems are not shown", omittedCount))
	}
	if err := errors.Join(problems...); err != nil {
		return nil, fmt.Errorf("topology refused: %w:\n%w", object.ErrInvalid, err)
	}
	return nodes, nil
}
