// Package clientconfig is the file that tells a client how to reach a cluster.
package clientconfig

import (
	"cmp"
	"fmt"
	"net"
	"os"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
)

// EnvironmentVariable names the file when no path is given.
const EnvironmentVariable = "TIERSTORE_CONFIG"

// File is a client's configuration.
type File struct {
	// Site is where the client runs. It prefers that site's nodes.
	Site int `yaml:"site"`
	// CredentialFile is a bundle for security.LoadIdentity.
	CredentialFile string `yaml:"credential_file"`
	// Nodes lists the nodes to which the client first connects, in any site.
	Nodes []Node `yaml:"nodes"`
	// HasStaticNodes restricts the client to Nodes. Otherwise it learns the other nodes of their sites.
	HasStaticNodes bool `yaml:"static_nodes,omitempty"`
}

// Node is the address of one node.
type Node struct {
	Name    string `yaml:"name,omitempty"`
	Site    int    `yaml:"site"`
	Address string `yaml:"address"`
}

// Load reads the file at path, or the one that EnvironmentVariable names if path is empty.
func Load(path string) (*File, error) {
	path = cmp.Or(path, os.Getenv(EnvironmentVariable))
	if path == "" {
		return nil, fmt.Errorf("no client configuration: pass --config or set %s: %w", EnvironmentVariable, object.ErrInvalid)
	}
	file := new(File)
	if err := yamlfile.Load(path, file); err != nil {
		return nil, fmt.Errorf("load client configuration: %w", err)
	}
	if err := file.validate(); err != nil {
		return nil, fmt.Errorf("load client configuration: %s: %w: %w", path, err, object.ErrInvalid)
	}
	file.CredentialFile = yamlfile.ResolvePath(path, file.CredentialFile)
	return file, nil
}

func (f *File) validate() error {
	switch {
	case f.Site < 0 || f.Site >= cluster.SiteCount:
		return fmt.Errorf("site is %d, expected 0, 1 or 2", f.Site)
	case f.CredentialFile == "" || len(f.Nodes) == 0:
		return fmt.Errorf("credential_file is %q and nodes has %d entries, expected both to be set", f.CredentialFile, len(f.Nodes))
	}
	for index, node := range f.Nodes {
		if node.Site < 0 || node.Site >= cluster.SiteCount {
			return fmt.Errorf("nodes[%d].site is %d, expected 0, 1 or 2", index, node.Site)
		}
		if _, _, err := net.SplitHostPort(node.Address); err != nil {
			return fmt.Errorf("nodes[%d].address: %w", index, err)
		}
	}
	return nil
}
