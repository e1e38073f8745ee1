package client

import (
	"context"
	"fmt"
	"io"
)

// BorrowAt is PeekAt for a caller that calls release, once, after its last use of
// data. The buffer is then reused, which a long read needs for its full speed.
func (r *Reader) BorrowAt(ctx context.Context, offset, length int64) (data []byte, release func(), _ error) {
	if offset < 0 || length <= 0 {
		return nil, nil, fmt.Errorf("read key %q: offset %d is negative or length %d is not positive: %w", r.key, offset, length, ErrInvalid)
	}
	if offset >= r.Size {
		return nil, nil, io.EOF
	}
	data, source, err := r.getBytes(ctx, offset, length, r.Size)
	if err != nil {
		return nil, nil, err
	}
	return data[:min(int64(len(data)), length)], source.dropReference, nil
}
