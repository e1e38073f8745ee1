package client

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

// The defaults of Config.
const (
	DefaultTimeout    = clientcore.DefaultTimeout    // 10 s
	DefaultCacheBytes = clientcore.DefaultCacheBytes // 128 MiB
)

// Node is one node of the cluster.
type Node struct {
	Name    string
	Site    int
	Address string
}

// Config says how to reach a cluster.
type Config struct {
	// Site is the client's own site. Other sites are used only while it cannot serve.
	Site int
	// Nodes is where the client first connects. It then follows the cluster's node list,
	// in the sites of which Nodes has a node.
	Nodes []Node
	// HasStaticNodes restricts the client to Nodes.
	HasStaticNodes bool
	// CredentialFile is the path of the client's certificate bundle. New
	// connections pick up a rotated file.
	CredentialFile string
	// Credential is the content of such a file, and takes precedence.
	Credential []byte
	// PreferredNode, if set, names the node that gets every request while it serves.
	PreferredNode string
	// PinnedNodes, if set, names the only nodes to use. The client sends them
	// every request whatever their health, and returns their refusals at once.
	PinnedNodes []string
	// Timeout bounds one request with its retries if the context has no earlier
	// deadline. Streams apply it to each block, and an upload whose node is slow but
	// answers waits up to six times as long.
	Timeout time.Duration
	// CacheBytes bounds the small objects that a busy client keeps, to answer their
	// reads without a message. Zero selects DefaultCacheBytes, and a negative value none.
	// Only Linux has the clock that the cache needs.
	CacheBytes int64
}

// LoadConfig reads a client configuration file. An empty path means the file
// that the environment variable TIERSTORE_CONFIG names.
func LoadConfig(path string) (Config, error) {
	return convertResult[Config](clientcore.LoadConfig(path))
}

// Client is a connection pool to a cluster. It is safe for concurrent use.
type Client clientcore.Client

func (c *Client) getCore() *clientcore.Client { return (*clientcore.Client)(c) }

// New returns a client. It connects lazily.
func New(config Config) (*Client, error) {
	core, err := clientcore.New(convert[clientcore.Config](config))
	return (*Client)(core), err
}

// Open is LoadConfig followed by New.
func Open(path string) (*Client, error) {
	core, err := clientcore.Open(path)
	return (*Client)(core), err
}

// Close releases the connections. Requests in flight fail.
func (c *Client) Close() error { return c.getCore().Close() }

// Access is the restrictions of a credential.
type Access struct {
	Prefix     string
	IsReadOnly bool
}

// GetAccess waits for a serving node and returns the client's restrictions.
func (c *Client) GetAccess(ctx context.Context) (Access, error) {
	access, err := c.getCore().GetAccess(ctx)
	return Access(access), err
}

// Usage is an amount of stored data.
type Usage struct {
	ObjectCount, ObjectBytes int64
	// InlineBytes is the part of ObjectBytes and RetainedBytes that the metadata service holds.
	InlineBytes int64
	// RetainedCount and RetainedBytes are the replaced and deleted versions that snapshots keep.
	RetainedCount, RetainedBytes int64
}

// GetUsage returns the recent size of the whole store. It needs a credential
// that is not limited to a prefix.
func (c *Client) GetUsage(ctx context.Context) (Usage, error) {
	usage, err := c.getCore().GetUsage(ctx)
	return Usage(usage), err
}

// GetNodes returns the nodes that the client currently knows, in the form of Config.Nodes.
func (c *Client) GetNodes() []Node { return convert[[]Node](c.getCore().GetNodes()) }

// IsFailedOver reports whether requests go to another site than Config.Site, directly or through its nodes.
func (c *Client) IsFailedOver() bool { return c.getCore().IsFailedOver() }
