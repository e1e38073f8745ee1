package clientcore

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/changefeed"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/namespace"
	"tierstore.example/tierstore/internal/rpc/clientconfig"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// DefaultTimeout is the default of Config.Timeout.
const DefaultTimeout = 10 * time.Second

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
	file, err := clientconfig.Load(path)
	if err != nil {
		return Config{}, err
	}
	config := Config{Site: file.Site, CredentialFile: file.CredentialFile, HasStaticNodes: file.HasStaticNodes}
	for _, node := range file.Nodes {
		config.Nodes = append(config.Nodes, Node{Name: node.Name, Site: node.Site, Address: node.Address})
	}
	return config, nil
}

// Client is a connection pool to a cluster.
type Client struct {
	readScope
	pool     *pool
	identity *security.Identity
	// updatedKeys holds the keys that this client's transactions have recently
	// read and written. Only those are worth an advisory lock.
	updatedKeys *clientwire.RecentKeys
	// cache is nil if Config.CacheBytes is negative, or without clock.IncludesSuspension.
	cache *recordCache
	// uploadSlots and fetchSlots bound the blocks in flight over all streams.
	uploadSlots  *admission.Pacer
	fetchSlots   *admission.Semaphore
	commitWindow *admission.Pacer
	// The throttles are separate so that rejected commits cannot shed reads.
	readThrottle, commitThrottle admission.Throttle
	allowsBulk                   atomic.Bool
	// storedAt is the clock.Now at which a block was last stored.
	storedAt atomic.Int64
	// fetchedAt is the clock.Now of the last fetch that succeeded.
	fetchedAt    atomic.Int64
	blockBuffers sync.Pool
	openReaders  readerSet
	namespace    *namespace.Namespace
	feed         *changefeed.Feed
}

// New returns a client. It connects lazily.
func New(config Config) (*Client, error) {
	if config.Timeout < 0 {
		return nil, fmt.Errorf("timeout %v is negative: %w", config.Timeout, ErrInvalid)
	}
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	identity, err := loadIdentity(&config)
	if err != nil {
		return nil, fmt.Errorf("load the client credential: %w", err)
	}
	nodePool, err := newPool(&config, identity)
	if err != nil {
		return nil, err
	}
	c := &Client{pool: nodePool, identity: identity, updatedKeys: clientwire.NewRecentKeys(2 * time.Second)}
	c.client, c.cache = c, newRecordCache(nodePool, cmp.Or(config.CacheBytes, DefaultCacheBytes))
	c.namespace = namespace.New(namespaceStore{c})
	c.feed = newEventFeed(nodePool)
	c.initializeTransferLimits()
	return c, nil
}

func loadIdentity(config *Config) (*security.Identity, error) {
	if config.Credential != nil {
		return security.ParseIdentity(config.Credential)
	}
	return security.LoadIdentity(config.CredentialFile)
}

// Open is LoadConfig followed by New.
func Open(path string) (*Client, error) {
	config, err := LoadConfig(path)
	if err != nil {
		return nil, err
	}
	return New(config)
}

// GetLogTime estimates the version that a commit would get now.
func (c *Client) GetLogTime(ctx context.Context) (Version, error) { return c.pool.getLogTime(ctx) }

// Close releases the connections. Requests in flight fail.
func (c *Client) Close() error {
	c.pool.close()
	return nil
}

// Access is the restrictions of a credential.
type Access struct {
	Prefix     string
	IsReadOnly bool
}

// GetAccess waits for a serving node and returns the client's restrictions.
func (c *Client) GetAccess(ctx context.Context) (Access, error) {
	hello, err := c.pool.sendHello(ctx)
	return Access{Prefix: hello.Prefix, IsReadOnly: hello.IsReadOnly}, err
}

// GetUsage returns the recent size of the whole store. It needs a credential
// that is not limited to a prefix.
func (c *Client) GetUsage(ctx context.Context) (usage Usage, err error) {
	err = c.pool.invoke(ctx, &call{method: transport.MethodClientUsage, request: new(codec.Empty), reply: (*object.UsageReply)(&usage)})
	return usage, err
}
