package main

import (
	"context"
	"io"
	"os"
)

// cancelableFile is an io.ReadSeeker whose reads fail once getError returns an error.
type cancelableFile struct {
	io.ReadSeeker
	getError func() error
}

func (f cancelableFile) Read(data []byte) (int, error) {
	if err := f.getError(); err != nil {
		return 0, err
	}
	return f.ReadSeeker.Read(data)
}

// cancelableWriter is an io.Writer that fails when its context ends, even if output blocks.
type cancelableWriter struct {
	ctx    context.Context
	output io.Writer
	// buffer holds a copy of the data, because a canceled write outlives its call.
	buffer []byte
}

func newCancelableWriter(ctx context.Context, output io.Writer) io.Writer {
	return &cancelableWriter{ctx: ctx, output: output}
}

func (w *cancelableWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	w.buffer = append(w.buffer[:0], data...)
	return runCancelable(w.ctx, func() (int, error) { return w.output.Write(w.buffer) })
}

// openCancelable is os.OpenFile, and fails when ctx ends. Opening a FIFO blocks until it has a peer.
func openCancelable(ctx context.Context, path string, flags int) (*os.File, error) {
	return runCancelable(ctx, func() (*os.File, error) { return os.OpenFile(path, flags, 0) })
}

// runCancelable returns the result of run, or the error of ctx if that ends first. run then continues.
func runCancelable[T any](ctx context.Context, run func() (T, error)) (zero T, _ error) {
	var value T
	result := make(chan error, 1)
	go func() {
		var err error
		value, err = run()
		result <- err
	}()
	select {
	case err := <-result:
		return value, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}
