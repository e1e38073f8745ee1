package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"iter"
	"time"
)

// This file declares the API whose implementation is about to land.

var errPending = errors.ErrUnsupported

// Node is one node of the cluster.
type Node struct {
	Name    string
	Site    int
	Address string
}

// Config says how to reach a cluster.
type Config struct {
	// Site is the client's own site. Other sites are used only while it cannot serve.
	Site  int
	Nodes []Node
	TLS   *tls.Config
	// PreferredNode, if set, names the node that gets every request while it serves.
	PreferredNode string
	// PinnedNodes, if set, names the only nodes to use. The client sends them
	// every request whatever their health, and returns their refusals at once.
	PinnedNodes []string
	// Timeout bounds one request with its retries if the context has no earlier
	// deadline. The default is 10 s. Streams apply it to each block.
	Timeout time.Duration
}

// LoadConfig reads a client configuration file.
func LoadConfig(path string) (Config, error) { return Config{}, errPending }

// Client is a connection pool to a cluster.
type Client struct{}

// New returns a client. It connects lazily.
func New(config Config) (*Client, error) { return nil, errPending }

// Open is LoadConfig followed by New.
func Open(path string) (*Client, error) { return nil, errPending }

// Close releases the connections. Requests in flight fail.
func (c *Client) Close() error { return nil }

// Access is the restrictions of a credential.
type Access struct {
	Prefix     string
	IsReadOnly bool
}

// GetAccess waits for a serving node and returns the client's restrictions.
func (c *Client) GetAccess(ctx context.Context) (Access, error) { return Access{}, errPending }

// GetUsage returns the recent size of the whole store.
func (c *Client) GetUsage(ctx context.Context) (Usage, error) { return Usage{}, errPending }

// ToEnd is a ReadRequest.Length that reads to the end of the object.
const ToEnd = MaxObjectSize

// ReadRequest asks for one key's description and a range of its content.
type ReadRequest struct {
	Key string
	// Offset and Length select the content; a zero Length reads none.
	Offset, Length int64
	// KnownVersion makes the read conditional: if it is the current version,
	// the result has IsUnchanged and no content.
	KnownVersion Version
	// Pin makes the result usable with NewReader without another lookup.
	Pin bool
}

// Object is one version of an object with a range of its content.
type Object struct {
	Key string
	// Info is zero if the key is absent.
	Info
	// Data is the part of the requested range that lies inside the object.
	Data        []byte
	Tier        Tier
	IsUnchanged bool
}

// Exists reports whether the key was found.
func (o *Object) Exists() bool { return o.Version != 0 }

// Read returns one object, or ErrNotFound.
func (c *Client) Read(ctx context.Context, request ReadRequest) (Object, error) {
	return Object{}, errPending
}

// ReadMany performs independent linearizable reads in one round trip. An absent
// key is not an error; see Object.Exists. Use View for a consistent set.
func (c *Client) ReadMany(ctx context.Context, requests ...ReadRequest) ([]Object, error) {
	return nil, errPending
}

// Get returns the whole object, or ErrNotFound.
func (c *Client) Get(ctx context.Context, key string) (Object, error) { return Object{}, errPending }

// GetRange returns up to length bytes at offset, or ErrNotFound.
func (c *Client) GetRange(ctx context.Context, key string, offset, length int64) (Object, error) {
	return Object{}, errPending
}

// Stat returns the description of key, or ErrNotFound.
func (c *Client) Stat(ctx context.Context, key string) (Info, error) { return Info{}, errPending }

// List returns one page of keys in byte order.
func (c *Client) List(ctx context.Context, request ListRequest) (ListPage, error) {
	return ListPage{}, errPending
}

// ListAll yields the entries of all pages. Each page is consistent by itself.
func (c *Client) ListAll(ctx context.Context, request ListRequest) iter.Seq2[ListEntry, error] {
	return nil
}

// Reader reads one version, even after the key is replaced or a node fails. It
// fails with ErrExpired once that version's blocks have been collected. It is an
// io.ReadSeekCloser, io.ReaderAt and io.WriterTo, and reads ahead when sequential.
type Reader struct{ Info }

// OpenReader returns a reader of the current version of key, or ErrNotFound.
func (c *Client) OpenReader(ctx context.Context, key string) (*Reader, error) { return nil, errPending }

// NewReader returns a reader of the version in object, without any request. It
// reuses object.Data. If object was not read with Pin and lacks part of the
// content, the reader fails with ErrExpired if the key is replaced before its
// first fetch. ctx governs every method but ReadAtContext.
func (c *Client) NewReader(ctx context.Context, object Object) *Reader { return nil }

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) { return 0, errPending }

// ReadAt implements io.ReaderAt.
func (r *Reader) ReadAt(buffer []byte, offset int64) (int, error) { return 0, errPending }

// ReadAtContext is ReadAt under ctx. It is safe for concurrent use.
func (r *Reader) ReadAtContext(ctx context.Context, buffer []byte, offset int64) (int, error) {
	return 0, errPending
}

// Seek implements io.Seeker.
func (r *Reader) Seek(offset int64, whence int) (int64, error) { return 0, errPending }

// WriteTo implements io.WriterTo.
func (r *Reader) WriteTo(writer io.Writer) (int64, error) { return 0, errPending }

// GetTier returns the farthest tier that has served the reader.
func (r *Reader) GetTier() Tier { return 0 }

// Close stops reading ahead.
func (r *Reader) Close() error { return nil }

// Commit applies transaction exactly once or not at all.
func (c *Client) Commit(ctx context.Context, transaction Transaction) (CommitResult, error) {
	return CommitResult{}, errPending
}

// Apply commits mutations without conditions.
func (c *Client) Apply(ctx context.Context, mutations ...Mutation) (CommitResult, error) {
	return CommitResult{}, errPending
}

// Put replaces key by the content of reader, with bounded memory.
func (c *Client) Put(ctx context.Context, key string, reader io.Reader) (Version, error) {
	return 0, errPending
}

// PutBytes replaces key by data.
func (c *Client) PutBytes(ctx context.Context, key string, data []byte) (Version, error) {
	return 0, errPending
}

// Delete removes key. An absent key is not an error.
func (c *Client) Delete(ctx context.Context, key string) (Version, error) { return 0, errPending }

// Copy replaces destination by a copy of source without moving bytes.
func (c *Client) Copy(ctx context.Context, source, destination string) (Version, error) {
	return 0, errPending
}

// Rename atomically moves source to destination, which it replaces.
func (c *Client) Rename(ctx context.Context, source, destination string) (Version, error) {
	return 0, errPending
}

// Upload stores the content of reader, with bounded memory and blocks in
// parallel, and returns a value for use in any mutation within two minutes.
func (c *Client) Upload(ctx context.Context, reader io.Reader) (Value, error) {
	return Value{}, errPending
}

// Uploader is the io.Writer form of Upload. It may stay open for hours.
type Uploader struct{}

// NewUploader starts an upload that ctx governs.
func (c *Client) NewUploader(ctx context.Context) *Uploader { return nil }

// Write implements io.Writer. It copies data, and blocks while too many blocks are in flight.
func (u *Uploader) Write(data []byte) (int, error) { return 0, errPending }

// Flush waits for the blocks in flight and returns everything written so far, as
// a value that is usable for two minutes and until the next Write. Writing may continue.
func (u *Uploader) Flush() (Value, error) { return Value{}, errPending }

// Close abandons the upload. Call it after the commit that uses the value.
func (u *Uploader) Close() error { return nil }

// ReadValue returns the content of value, for example of an uncommitted upload.
func (c *Client) ReadValue(ctx context.Context, value Value) ([]byte, error) { return nil, errPending }

// Snapshot reads one consistent state, for a few seconds; then it fails with
// ErrExpired. It has the read methods of Client: Get, GetRange, Stat, Read,
// ReadMany, List, ListAll and OpenReader.
type Snapshot struct{ *Client }

// GetVersion returns the position that the snapshot reads at.
func (s *Snapshot) GetVersion() Version { return 0 }

// View calls read with a snapshot that covers every commit acknowledged so far.
func (c *Client) View(ctx context.Context, read func(*Snapshot) error) error { return errPending }

// Tx records reads as conditions and buffers mutations. Reads see its own
// mutations of bytes. It is not safe for concurrent use.
type Tx struct{}

// Update runs update and commits, and runs it again after a conflict until ctx
// ends. It never runs it again after ErrUnknownOutcome. Contenders for one key
// are queued, fairly between sites.
func (c *Client) Update(ctx context.Context, update func(*Tx) error) (CommitResult, error) {
	return CommitResult{}, errPending
}

// Begin starts one attempt of a transaction, which Commit or Rollback ends.
func (c *Client) Begin() *Tx { return nil }

// Read is Client.Read, conditioned on the version read.
func (t *Tx) Read(ctx context.Context, request ReadRequest) (Object, error) {
	return Object{}, errPending
}

// ReadMany is Client.ReadMany, conditioned on the versions read.
func (t *Tx) ReadMany(ctx context.Context, requests ...ReadRequest) ([]Object, error) {
	return nil, errPending
}

// Get returns the whole object or ErrNotFound, conditioned on the version read.
func (t *Tx) Get(ctx context.Context, key string) (Object, error) { return Object{}, errPending }

// GetRange is conditioned only on the bytes read if the range lies inside the object.
func (t *Tx) GetRange(ctx context.Context, key string, offset, length int64) (Object, error) {
	return Object{}, errPending
}

// Stat is Client.Stat, conditioned on the version read.
func (t *Tx) Stat(ctx context.Context, key string) (Info, error) { return Info{}, errPending }

// List is Client.List, conditioned on the prefix. It does not see buffered mutations.
func (t *Tx) List(ctx context.Context, request ListRequest) (ListPage, error) {
	return ListPage{}, errPending
}

// Require adds conditions.
func (t *Tx) Require(conditions ...Condition) {}

// Apply buffers mutations.
func (t *Tx) Apply(mutations ...Mutation) {}

// Put buffers the replacement of key by data.
func (t *Tx) Put(key string, data []byte) {}

// Delete buffers the removal of key.
func (t *Tx) Delete(key string) {}

// Commit ends an attempt that Begin started.
func (t *Tx) Commit(ctx context.Context) (CommitResult, error) { return CommitResult{}, errPending }

// Rollback abandons the attempt. It does nothing after Commit.
func (t *Tx) Rollback() {}
