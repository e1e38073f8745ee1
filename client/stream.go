package client

import (
	"context"
	"io"

	"tierstore.example/tierstore/internal/clientcore"
)

// Reader reads one version, even after the key is replaced or a node fails. The nodes keep that
// version's blocks until Close. If the client is cut off for a minute, it may fail with ErrExpired. It is an
// io.ReadSeekCloser, io.ReaderAt and io.WriterTo, and reads ahead when sequential.
type Reader struct {
	Info
	core *clientcore.Reader
}

func wrapReader(core *clientcore.Reader) *Reader {
	if core == nil {
		return nil
	}
	return &Reader{Info: convert[Info](core.Info), core: core}
}

// NewReader returns a reader of the version in object, without any request. It
// reuses object.Data. If object was not read with Pin and lacks part of the
// content, the reader fails with ErrExpired if the key is replaced before its
// first fetch. ctx governs every method but ReadAtContext.
func (c *Client) NewReader(ctx context.Context, object Object) *Reader {
	return wrapReader(c.getCore().NewReader(ctx, *object.getCore()))
}

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) { return r.core.Read(buffer) }

// ReadAt implements io.ReaderAt.
func (r *Reader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.core.ReadAt(buffer, offset)
}

// ReadAtContext is ReadAt under ctx. It is safe for concurrent use.
func (r *Reader) ReadAtContext(ctx context.Context, buffer []byte, offset int64) (int, error) {
	return r.core.ReadAtContext(ctx, buffer, offset)
}

// BorrowAt returns between one and length bytes at offset without copying them, or io.EOF.
// The caller must not modify them, and calls release once after its last use of them.
// It is safe for concurrent use.
func (r *Reader) BorrowAt(ctx context.Context, offset, length int64) (data []byte, release func(), _ error) {
	return r.core.BorrowAt(ctx, offset, length)
}

// Seek implements io.Seeker.
func (r *Reader) Seek(offset int64, whence int) (int64, error) {
	return r.core.Seek(offset, whence)
}

// WriteTo implements io.WriterTo.
func (r *Reader) WriteTo(writer io.Writer) (int64, error) { return r.core.WriteTo(writer) }

// WriteRangeTo writes the part of [offset, offset+length) that lies inside the
// object, and fetches nothing beyond it. It leaves the position unchanged.
func (r *Reader) WriteRangeTo(writer io.Writer, offset, length int64) (int64, error) {
	return r.core.WriteRangeTo(writer, offset, length)
}

// GetTier returns the farthest tier that has served the reader.
func (r *Reader) GetTier() Tier { return r.core.GetTier() }

// Close stops reading ahead.
func (r *Reader) Close() error { return r.core.Close() }

// Upload stores the content of reader, with bounded memory and blocks in
// parallel, and returns a value for use in any mutation within two minutes.
func (c *Client) Upload(ctx context.Context, reader io.Reader) (Value, error) {
	value, err := c.getCore().Upload(ctx, reader)
	return Value(value), err
}

// Uploader is the io.Writer form of Upload. It may stay open for hours. It is
// not safe for concurrent use.
type Uploader clientcore.Uploader

func (u *Uploader) getCore() *clientcore.Uploader { return (*clientcore.Uploader)(u) }

// NewUploader starts an upload that ctx governs.
func (c *Client) NewUploader(ctx context.Context) *Uploader {
	return (*Uploader)(c.getCore().NewUploader(ctx))
}

// Write implements io.Writer. It copies data, and blocks while too many blocks
// are in flight.
func (u *Uploader) Write(data []byte) (int, error) { return u.getCore().Write(data) }

// ReadFrom implements io.ReaderFrom.
func (u *Uploader) ReadFrom(reader io.Reader) (int64, error) { return u.getCore().ReadFrom(reader) }

// Flush waits for the blocks in flight and returns everything written so far, as
// a value that is usable for two minutes, and until Close. Writing may
// continue.
func (u *Uploader) Flush() (Value, error) {
	value, err := u.getCore().Flush()
	return Value(value), err
}

// Close abandons the upload. Call it after the commit that uses the value.
func (u *Uploader) Close() error { return u.getCore().Close() }
