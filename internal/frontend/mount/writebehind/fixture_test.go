package writebehind

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

const (
	chainPrefix = clientcore.ReservedPrefix + "chains/"
	// root is the directory in which the tests work.
	root = "root/"
)

// batchHook replaces the submission of a batch, which it may make through submit.
type batchHook = func(submit func() (object.Outcome, error)) (object.Outcome, error)

type hookedMetadata struct {
	object.Metadata
	fixture *fixture
}

func (m hookedMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if run := m.fixture.reservationHook.Load(); run != nil && len(transaction.Mutations) > 0 && transaction.Mutations[0].Key == root {
		(*run)()
	}
	hook := m.fixture.hook.Load()
	if hook == nil || len(transaction.Mutations) == 0 || !strings.HasPrefix(transaction.Mutations[0].Key, chainPrefix) {
		return m.Metadata.Submit(ctx, transaction)
	}
	return (*hook)(func() (object.Outcome, error) { return m.Metadata.Submit(context.Background(), transaction) })
}

// fixture is a cluster with the directory root.
type fixture struct {
	t       *testing.T
	cluster *clienttest.Cluster
	// other has no queue.
	other *fileClient
	hook  atomic.Pointer[batchHook]
	// reservationHook precedes each change of root.
	reservationHook atomic.Pointer[func()]
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{t: t}
	f.cluster = clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return hookedMetadata{metadata, f}
	}})
	f.other = &fileClient{t, &Client{Client: f.cluster.NewClient(t, 1)}}
	_, err := f.other.Apply(t.Context(), clientcore.Put(root, clientcore.Value{}).WithFileID(1))
	require.NoError(t, err)
	return f
}

// startQueue returns a client with a queue. crash ends its background work.
func (f *fixture) startQueue(name string, memory *LossMemory) (_ *fileClient, crash func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	store := f.cluster.NewClient(f.t, 0)
	q := NewQueue(Config{Context: ctx, Client: store, Logger: slog.New(slog.DiscardHandler), ChainKey: chainPrefix + name, Timeout: clientcore.DefaultTimeout})
	q.Start(memory)
	return &fileClient{f.t, &Client{Client: store, Queue: q}}, cancel
}

func (f *fixture) startClient() *fileClient {
	c, _ := f.startQueue(fmt.Sprint(rand.Uint64()), new(LossMemory))
	return c
}

// blockBatches delays every batch until unblock. arrived gets a value for the first.
func (f *fixture) blockBatches() (arrived <-chan struct{}, unblock func()) {
	arrivals, gate := make(chan struct{}, 1), make(chan struct{})
	f.hook.Store(new(func(submit func() (object.Outcome, error)) (object.Outcome, error) {
		select {
		case arrivals <- struct{}{}:
		default:
		}
		<-gate
		return submit()
	}))
	unblock = sync.OnceFunc(func() { close(gate) })
	f.t.Cleanup(unblock)
	return arrivals, unblock
}

// fileClient sends the transactions that a mount does for its calls.
type fileClient struct {
	t *testing.T
	*Client
}

func (c *fileClient) commit(conditions []clientcore.Condition, mutations ...clientcore.Mutation) (err error) {
	transaction := clientcore.Transaction{Conditions: conditions, Mutations: mutations}
	if c.Queue == nil {
		_, err = c.Commit(c.t.Context(), transaction)
	} else {
		_, err = c.EnqueueChange(c.t.Context(), transaction)
	}
	return err
}

func (c *fileClient) read(key string) clientcore.Object {
	results, err := c.ReadMany(c.t.Context(), clientcore.ReadRequest{Key: key, Length: clientcore.ToEnd})
	require.NoError(c.t, err)
	return results[0]
}

// getInfo never waits for content.
func (c *fileClient) getInfo(key string) clientcore.Info {
	info, err := c.Stat(c.t.Context(), key)
	if !errors.Is(err, clientcore.ErrNotFound) {
		require.NoError(c.t, err)
	}
	return info
}

func (c *fileClient) requireFreeName(key string) []clientcore.Condition {
	parent := object.GetParent(key)
	return []clientcore.Condition{requireUnreserved(&clientcore.Object{Key: parent, Info: c.getInfo(parent)}), clientcore.IfAbsent(key)}
}

func (c *fileClient) create(key, content string) error {
	return c.commit(c.requireFreeName(key), clientcore.Put(key, clientcore.Bytes([]byte(content))).WithFileID(rand.Uint64()|1))
}

func (c *fileClient) change(mutation clientcore.Mutation) error {
	key := mutation.GetKey()
	return c.commit([]clientcore.Condition{clientcore.IfFileID(key, c.getInfo(key).FileID)}, mutation)
}

func (c *fileClient) append(key, content string) error {
	return c.change(clientcore.Append(key, clientcore.Bytes([]byte(content))))
}

func (c *fileClient) rewrite(key, content string) error {
	return c.change(clientcore.Put(key, clientcore.Bytes([]byte(content))).WithSameIdentity())
}

func (c *fileClient) listTree(prefix string) (entries []clientcore.ListEntry, timestamp clientcore.Version) {
	for request := (clientcore.ListRequest{Prefix: prefix, Limit: 7}); ; request.After = entries[len(entries)-1].Key {
		page, err := c.List(c.t.Context(), request)
		require.NoError(c.t, err)
		if entries = append(entries, page.Entries...); timestamp == 0 {
			timestamp = page.Timestamp
		}
		if !page.HasMore {
			return entries, timestamp
		}
	}
}

// removeDirectory returns a conflict unless the directory exists and is empty.
func (c *fileClient) removeDirectory(key string) error {
	entries, timestamp := c.listTree(key)
	if len(entries) != 1 {
		return clientcore.ErrConflict
	}
	return c.commit([]clientcore.Condition{clientcore.IfPrefixUnchanged(key, timestamp)}, clientcore.Delete(key))
}

// rename moves a file or a tree to a free name.
func (c *fileClient) rename(source, target string) error {
	conditions, entries := c.requireFreeName(target), []clientcore.ListEntry{{Key: source, Info: c.getInfo(source)}}
	if entries[0].Version == 0 {
		return clientcore.ErrConflict
	}
	if object.IsDirectory(source) {
		var timestamp clientcore.Version
		entries, timestamp = c.listTree(source)
		conditions = append(conditions, clientcore.IfPrefixUnchanged(source, timestamp))
	}
	var mutations []clientcore.Mutation
	for _, entry := range entries {
		entry.Extended = nil
		conditions = append(conditions, clientcore.IfVersion(entry.Key, entry.Version))
		mutations = append(mutations, clientcore.Move(entry.Key, target+entry.Key[len(source):], entry.Info)...)
	}
	return c.commit(conditions, mutations...)
}

// describeTree returns the keys under root with their modes, sizes and, if hasContent, contents.
func (c *fileClient) describeTree(hasContent bool) string {
	var description strings.Builder
	entries, _ := c.listTree(root)
	for _, entry := range entries {
		fmt.Fprintf(&description, "%s %o %d", entry.Key, entry.Mode, entry.Size)
		if hasContent {
			fmt.Fprintf(&description, " %q", c.read(entry.Key).Data)
		}
		description.WriteString("\n")
	}
	return description.String()
}
