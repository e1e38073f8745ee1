package driver

import (
	"context"
	"errors"
	"io"
	"slices"

	"tierstore.example/tierstore/internal/clientcore"
)

// maxBufferedSize is the most that one request holds in memory. The rest streams.
const maxBufferedSize = 4 << 20

// ConnectSDK returns the stores of config.Site, through the Go client.
func ConnectSDK(config clientcore.Config) (Site, error) {
	var clients []*clientcore.Client
	var failure error
	connect := func(nodes []clientcore.Node, pinnedNodes ...string) sdkStore {
		variant := config
		variant.Nodes, variant.PinnedNodes = nodes, pinnedNodes
		connected, err := clientcore.New(variant)
		if err != nil {
			failure = err
			return sdkStore{}
		}
		clients = append(clients, connected)
		return sdkStore{connected}
	}
	localNodes := slices.DeleteFunc(slices.Clone(config.Nodes), func(node clientcore.Node) bool { return node.Site != config.Site })
	site := Site{RatePerProcessor: 25_000, Load: connect(config.Nodes), Setup: connect(localNodes), Nodes: map[string]Store{}}
	var names []string
	for _, node := range localNodes {
		names = append(names, node.Name)
		site.Nodes[node.Name] = connect([]clientcore.Node{node}, node.Name)
	}
	site.Isolated = connect(localNodes, names...)
	site.ConnectClients = func(clientCount int) (Store, error) {
		stores := randomStore{site.Load}
		for len(stores) < clientCount && failure == nil {
			stores = append(stores, connect(config.Nodes))
		}
		return stores, failure
	}
	site.Close = func() {
		for _, connected := range clients {
			_ = connected.Close()
		}
	}
	if failure != nil {
		site.Close()
	}
	return site, failure
}

type sdkStore struct{ client *clientcore.Client }

func newReadRequest(read *Read) clientcore.ReadRequest {
	return clientcore.ReadRequest{Key: read.Key, Offset: read.Offset, Length: min(read.Length, maxBufferedSize), Pin: read.Length > maxBufferedSize}
}

// deliver gives read the bytes in result, and streams those that did not fit.
func (s sdkStore) deliver(ctx context.Context, read *Read, result *clientcore.Object) error {
	read.IsFound = result.Exists()
	if !read.IsFound {
		return nil
	}
	if read.Length <= maxBufferedSize || result.Size-read.Offset <= maxBufferedSize {
		_, err := read.Sink.Write(result.Data)
		return err
	}
	reader := s.client.NewReader(ctx, *result)
	defer reader.Close()
	if read.IsWhole {
		_, err := reader.WriteTo(read.Sink)
		return err
	}
	_, err := io.CopyBuffer(read.Sink, io.NewSectionReader(reader, read.Offset, read.Length), make([]byte, maxBufferedSize))
	return err
}

func (s sdkStore) Read(ctx context.Context, read *Read) error {
	read.IsFound = false
	err := s.client.Borrow(ctx, newReadRequest(read), func(result clientcore.Object) error { return s.deliver(ctx, read, &result) })
	if !read.IsFound && errors.Is(err, clientcore.ErrNotFound) {
		return nil
	}
	return err
}

func (s sdkStore) newPut(ctx context.Context, write Write) (clientcore.Mutation, error) {
	if write.Value.Size <= maxBufferedSize {
		return clientcore.Put(write.Key, clientcore.Bytes(write.Value.GetBytes())), nil
	}
	value, err := s.client.Upload(ctx, newValueReader(write.Value))
	return clientcore.Put(write.Key, value), err
}

func (s sdkStore) Write(ctx context.Context, write Write) error {
	return s.WriteBatch(ctx, []Write{write})
}

func (s sdkStore) WriteBatch(ctx context.Context, writes []Write) (err error) {
	mutations := make([]clientcore.Mutation, len(writes))
	for index, write := range writes {
		mutations[index], err = s.newPut(ctx, write)
		if err != nil {
			return err
		}
	}
	_, err = s.client.Apply(ctx, mutations...)
	return err
}

func (s sdkStore) MakeDirectory(ctx context.Context, keyPrefix string) error {
	// A put creates the markers above its key, and they outlast it.
	if _, err := s.client.PutBytes(ctx, keyPrefix, nil); err != nil {
		return err
	}
	return s.Delete(ctx, keyPrefix)
}

func (s sdkStore) Delete(ctx context.Context, key string) error {
	_, err := s.client.Delete(ctx, key)
	return err
}

func (s sdkStore) List(ctx context.Context, keyPrefix, after string, limit int) (Page, error) {
	page := Page{IsAtomic: true}
	for {
		result, err := s.client.List(ctx, clientcore.ListRequest{Prefix: keyPrefix, After: after, Limit: min(limit-len(page.Keys), clientcore.MaxListLimit)})
		for _, entry := range result.Entries {
			page.Keys, after = append(page.Keys, entry.Key), entry.Key
		}
		if err != nil || !result.HasMore || len(page.Keys) >= limit {
			return page, err
		}
		page.IsAtomic = false
	}
}

func (s sdkStore) Transact(ctx context.Context, kind TransactionKind, attempt func(Transaction) error) error {
	if kind == ReadOnly {
		return s.client.View(ctx, func(snapshot *clientcore.Snapshot) error {
			return attempt(&sdkTransaction{store: s, readMany: snapshot.ReadMany})
		})
	}
	_, err := s.client.Update(ctx, func(tx *clientcore.Tx) error {
		return attempt(&sdkTransaction{store: s, readMany: tx.ReadMany, tx: tx})
	})
	return err
}

type sdkTransaction struct {
	store    sdkStore
	readMany func(context.Context, ...clientcore.ReadRequest) ([]clientcore.Object, error)
	// tx is nil in a read-only transaction.
	tx *clientcore.Tx
}

func (t *sdkTransaction) Read(ctx context.Context, reads []*Read) error {
	if len(reads) == 1 && !reads[0].IsWhole {
		result, err := t.tx.GetRange(ctx, reads[0].Key, reads[0].Offset, reads[0].Length)
		if err != nil && !errors.Is(err, clientcore.ErrNotFound) {
			return err
		}
		return t.store.deliver(ctx, reads[0], &result)
	}
	requests := make([]clientcore.ReadRequest, len(reads))
	for index, read := range reads {
		requests[index] = newReadRequest(read)
	}
	results, err := t.readMany(ctx, requests...)
	for index := 0; err == nil && index < len(reads); index++ {
		err = t.store.deliver(ctx, reads[index], &results[index])
	}
	return err
}

func (t *sdkTransaction) Write(ctx context.Context, write Write) error {
	mutation, err := t.store.newPut(ctx, write)
	if err == nil {
		t.tx.Apply(mutation)
	}
	return err
}

func (t *sdkTransaction) Patch(_ context.Context, key string, offset int64, data []byte) error {
	t.tx.Apply(clientcore.Patch(key, offset, clientcore.Bytes(data)))
	return nil
}
