// Package localcluster runs a cluster as processes on this machine, on loopback,
// and injects faults into it. It has no daemon: the cluster's directory holds
// all state, so several programs can control one cluster.
package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/dev/faulttable"
	"tierstore.example/tierstore/internal/frontend/s3"
	"tierstore.example/tierstore/internal/server/config"
	"tierstore.example/tierstore/internal/server/topology"
)

const (
	loopbackHost       = "127.0.0.1"
	dataDirectoryName  = "data"
	optionsFileName    = "dev.yaml"
	faultTableFileName = "faults"
)

// sitePairs gives the order of round trips.
var sitePairs = [3][2]int{{0, 1}, {0, 2}, {1, 2}}

// DefaultRoundTrips are the round trips that the SLO assumes.
var DefaultRoundTrips = [3]time.Duration{20 * time.Millisecond, 30 * time.Millisecond, 40 * time.Millisecond}

// Options describe a cluster.
type Options struct {
	// NodesPerSite defaults to 3.
	NodesPerSite int `yaml:"nodes_per_site"`
	// MetadataNodesPerSite defaults to 3. Further metadata nodes do not vote at first.
	MetadataNodesPerSite int `yaml:"metadata_nodes_per_site"`
	// DisksPerNode is the number of block directories. With zero, blocks are in the data directory.
	DisksPerNode int `yaml:"disks_per_node,omitempty"`
	// RacksPerSite, unless zero, puts node J into rack J modulo RacksPerSite.
	RacksPerSite int `yaml:"racks_per_site,omitempty"`
	// RoundTrips is the delay between sites 0-1, 0-2 and 1-2. Zero injects none.
	RoundTrips [3]time.Duration `yaml:"round_trips,flow"`
	// Mount mounts the volume once per site.
	Mount bool `yaml:"mount"`
	// HasSupervisedMounts allows upgrade-mount. Faults and resource figures then concern only the supervisors.
	HasSupervisedMounts bool `yaml:"supervised_mounts,omitempty"`
	// MountMemoryLimit is the memory of each mount. Zero selects the mount's default.
	MountMemoryLimit yamlfile.Size `yaml:"mount_memory_limit,omitempty"`
	// HasWriteBehind gives the mounts the flag --acknowledge fsync.
	HasWriteBehind bool `yaml:"write_behind,omitempty"`
	// Settings apply to every node. The default memory limit is a share of the machine.
	Settings config.Settings `yaml:"settings,omitempty"`
}

// definition is the content of dev.yaml.
type definition struct {
	Binary  string `yaml:"binary"`
	Options `yaml:",inline"`
	// Ports holds the first port of each node, by site.
	Ports [cluster.SiteCount][]int `yaml:"ports,flow"`
}

// Cluster controls the cluster in one directory. Its methods are safe for
// concurrent use, except Reconfigure.
type Cluster struct {
	*topology.Deployment
	Options Options
	// Nodes is sorted by ID. The node with index J in site I is named sInJ.
	Nodes []cluster.Node
	// Detach lets the processes that this value starts outlive this program.
	Detach bool
	// Random resolves the target node:any.
	Random *rand.Rand
	// Binary is the executable of the processes that start from now on.
	Binary string

	ports      [cluster.SiteCount][]int
	faults     *faulttable.Table
	diskFaults *faulttable.DiskTable
	// portLocks holds the locks of assignPorts and Open until this value is collected or the program exits.
	portLocks []*os.File
}

// Exists reports whether directory holds a cluster.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, optionsFileName))
	return err == nil
}

// OpenFaultTable maps the fault table of the cluster in directory.
func OpenFaultTable(directory string) (*faulttable.Table, error) {
	return faulttable.Open(filepath.Join(directory, faultTableFileName))
}

func newCluster(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	return &Cluster{Deployment: &topology.Deployment{Directory: directory}, Random: rand.New(rand.NewPCG(rand.Uint64(), 0))}, err
}

// Create writes a new cluster to directory without starting it. binary is the
// path of the tierstore executable.
func Create(directory, binary string, options Options) (*Cluster, error) {
	if Exists(directory) {
		return nil, fmt.Errorf("create cluster: %s already holds one: %w", directory, object.ErrConflict)
	}
	c, err := newCluster(directory)
	if err != nil {
		return nil, err
	}
	return c, c.Reconfigure(binary, options)
}

// Open returns the cluster in directory, running or not.
func Open(directory string) (*Cluster, error) {
	c, err := newCluster(directory)
	if err != nil {
		return nil, err
	}
	var saved definition
	if err := yamlfile.Load(filepath.Join(c.Directory, optionsFileName), &saved); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no development cluster; create one with `tierstore dev up`: %w", directory, object.ErrNotFound)
	} else if err != nil {
		return nil, err
	}
	c.Binary, c.Options, c.ports = saved.Binary, saved.Options, saved.Ports
	c.Deployment, err = topology.Open(c.Directory)
	if err != nil {
		return nil, err
	}
	portLock, err := c.lockAssignedPorts()
	if err != nil {
		return nil, err
	}
	c.Nodes, c.portLocks = c.GetNodes(), []*os.File{portLock}
	return c, c.openFaultTables()
}

func (c *Cluster) openFaultTables() (err error) {
	c.faults, err = OpenFaultTable(c.Directory)
	if err == nil {
		c.diskFaults, err = OpenDiskTable(c.Directory)
	}
	return err
}

func (o *Options) validate(previousNodesPerSite, previousDisksPerNode int) error {
	const maxNodesPerSite = faulttable.MaxNodeID / cluster.SiteCount
	switch {
	case o.NodesPerSite < topology.VotersPerSite || o.NodesPerSite > maxNodesPerSite:
		return fmt.Errorf("nodes per site is %d, expected %d to %d: %w", o.NodesPerSite, topology.VotersPerSite, maxNodesPerSite, object.ErrInvalid)
	case o.NodesPerSite < previousNodesPerSite:
		return fmt.Errorf("nodes per site is %d, but the cluster has %d and can only grow: %w", o.NodesPerSite, previousNodesPerSite, object.ErrInvalid)
	case o.DisksPerNode < previousDisksPerNode || o.DisksPerNode > faulttable.MaxDiskCount:
		return fmt.Errorf("disks per node is %d, expected %d to %d, since it can only grow: %w", o.DisksPerNode, previousDisksPerNode, faulttable.MaxDiskCount, object.ErrInvalid)
	case o.RacksPerSite < 0:
		return fmt.Errorf("racks per site is %d, expected at least 0: %w", o.RacksPerSite, object.ErrInvalid)
	case o.MetadataNodesPerSite > o.NodesPerSite:
		return fmt.Errorf("metadata nodes per site is %d, expected at most the %d nodes per site: %w", o.MetadataNodesPerSite, o.NodesPerSite, object.ErrInvalid)
	case min(o.RoundTrips[0], o.RoundTrips[1], o.RoundTrips[2]) < 0:
		return fmt.Errorf("round trips are %v, expected none to be negative: %w", o.RoundTrips, object.ErrInvalid)
	}
	return nil
}

// Reconfigure rewrites the cluster's files. Round trips change at once, settings
// when a node next starts, and added nodes join on the next Up.
func (c *Cluster) Reconfigure(binary string, options Options) (err error) {
	options.NodesPerSite = cmp.Or(options.NodesPerSite, topology.VotersPerSite)
	options.MetadataNodesPerSite = cmp.Or(options.MetadataNodesPerSite, topology.VotersPerSite)
	if err := options.validate(len(c.ports[0]), c.Options.DisksPerNode); err != nil {
		return err
	}
	c.Binary, err = filepath.Abs(binary)
	if err != nil {
		return err
	}
	c.Options = options
	if err := c.assignPorts(); err != nil {
		return err
	}
	deployment, err := topology.Generate(c.buildTopology(), c.Directory)
	if err != nil {
		return err
	}
	c.Deployment, c.Nodes = deployment, deployment.GetNodes()
	if err := c.openFaultTables(); err != nil {
		return err
	}
	for index, pair := range sitePairs {
		c.faults.SetRoundTrip(pair[0], pair[1], options.RoundTrips[index])
	}
	for site := range cluster.SiteCount {
		if err := c.WriteSiteOnlyConfig(c.GetSiteOnlyConfigPath(site), site); err != nil {
			return err
		}
	}
	return yamlfile.Save(filepath.Join(c.Directory, optionsFileName), definition{Binary: c.Binary, Options: options, Ports: c.ports})
}

func (c *Cluster) buildTopology() *topology.Topology {
	result := &topology.Topology{
		Name: "dev", DataDirectory: dataDirectoryName, AllowSharedHosts: true, IsDevelopment: true,
		Sites: make([]topology.Site, cluster.SiteCount),
	}
	for site, ports := range c.ports {
		for index, port := range ports {
			name, isMetadata := fmt.Sprintf("s%dn%d", site, index), index < c.Options.MetadataNodesPerSite
			if c.IsRemoved(name) {
				continue
			}
			hardware := config.Hardware{BlockDirectories: c.listBlockDirectories()}
			if c.Options.RacksPerSite > 0 {
				hardware.Rack = fmt.Sprint("r", index%c.Options.RacksPerSite)
			}
			result.Sites[site].Nodes = append(result.Sites[site].Nodes, topology.Node{
				Hardware: hardware,
				Host:     loopbackHost, Name: name, Port: port, Metadata: &isMetadata, Settings: c.buildSettings(isMetadata, port),
			})
		}
	}
	return result
}

// countSharers returns among how many nodes a node divides the machine's cores
// and memory. Metadata nodes do most of the work, so they count only each other.
func (c *Cluster) countSharers(isMetadata bool) int {
	if isMetadata {
		return cluster.SiteCount * c.Options.MetadataNodesPerSite
	}
	return cluster.SiteCount * c.Options.NodesPerSite
}

func (c *Cluster) buildSettings(isMetadata bool, port int) *config.Settings {
	settings := c.Options.Settings
	settings.S3 = new(*cmp.Or(settings.S3, &s3.Config{}))
	settings.S3.Listen = getS3Address(port)
	var machine unix.Sysinfo_t
	if settings.MemoryLimit == 0 && unix.Sysinfo(&machine) == nil {
		share := int64(machine.Totalram) * int64(machine.Unit) / 2 / int64(c.countSharers(isMetadata))
		limit := max(min(share, settings.GetMemoryLimit())>>20<<20, 2*config.MinMemoryLimit)
		if settings.MemoryCache != nil {
			limit += 2 * settings.GetMemoryCache()
		}
		settings.MemoryLimit = yamlfile.Size(limit)
	}
	if settings.DiskCache == nil {
		settings.DiskCache = new(yamlfile.Size(512 << 20))
	}
	return &settings
}

// GetSiteOnlyConfigPath returns a client configuration that lists only the nodes
// of site. Clients are not subject to link cuts, so this is the one that behaves
// like a client inside a partitioned site. The mounts use it.
func (c *Cluster) GetSiteOnlyConfigPath(site int) string {
	return filepath.Join(c.Directory, fmt.Sprintf("site-%d.yaml", site))
}

// GetMountPath returns the mount point of site.
func (c *Cluster) GetMountPath(site int) string {
	return filepath.Join(c.Directory, "mnt", strconv.Itoa(site))
}

// GetDataDirectory returns the directory that stands for a node's disk.
func (c *Cluster) GetDataDirectory(name string) string {
	return filepath.Join(c.GetNodeDirectory(name), dataDirectoryName)
}

// GetLogPath returns the log of a node, or of the mount "mount-I" of site I.
func (c *Cluster) GetLogPath(name string) string {
	return filepath.Join(c.Directory, "logs", name+".log")
}

// GetNode returns the node called name.
func (c *Cluster) GetNode(name string) (cluster.Node, error) {
	for _, node := range c.Nodes {
		if node.Name == name {
			return node, nil
		}
	}
	return cluster.Node{}, fmt.Errorf("no node is named %q; names run from s0n0 to s2n%d: %w", name, c.Options.NodesPerSite-1, object.ErrInvalid)
}
