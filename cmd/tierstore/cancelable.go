package main

import (
	"context"
	"io"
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
	var count int
	result := make(chan error, 1)
	go func() {
		var err error
		count, err = w.output.Write(w.buffer)
		result <- err
	}()
	select {
	case err := <-result:
		return count, err
	case <-w.ctx.Done():
		return 0, w.ctx.Err()
	}
}
