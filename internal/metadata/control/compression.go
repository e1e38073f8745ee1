package control

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"

	"tierstore.example/tierstore/internal/base/object"
)

const (
	// compressedFormatVersion is the first byte of a state that is JSON compressed
	// with DEFLATE. Plain JSON starts with a brace.
	compressedFormatVersion = 3
	// minCompressedSize keeps the state of a small cluster readable.
	minCompressedSize = 16 << 10
	// maxStateSize exceeds the JSON of 65,535 nodes with the longest names.
	maxStateSize = 64 << 20
)

// compressState shrinks the 130 KB of 900 nodes about eightfold. Each version
// crosses the control connections, which heartbeats share.
func compressState(text []byte) []byte {
	if len(text) < minCompressedSize {
		return text
	}
	buffer := bytes.NewBuffer([]byte{compressedFormatVersion})
	// The level is valid, and writes to a bytes.Buffer cannot fail.
	writer, _ := flate.NewWriter(buffer, flate.BestSpeed)
	_, _ = writer.Write(text)
	_ = writer.Close()
	return buffer.Bytes()
}

func decompressState(data []byte) ([]byte, error) {
	if len(data) == 0 || data[0] != compressedFormatVersion {
		return data, nil
	}
	text, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(data[1:])), maxStateSize+1))
	if err == nil && len(text) > maxStateSize {
		return nil, fmt.Errorf("it expands to more than %d bytes: %w", maxStateSize, object.ErrTooLarge)
	}
	return text, err
}
