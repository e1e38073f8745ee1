package clientcore

import (
	"bytes"
	"context"

	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// HasPrefix reports whether the content of whole begins with that of prefix. Both must have been
// read completely or with Pin. It does not fetch the leading extents that they share.
func (c *Client) HasPrefix(ctx context.Context, whole, prefix *Object) (bool, error) {
	if whole.Size < prefix.Size {
		return false, nil
	}
	var offset int64
	for index := 0; index < min(len(prefix.layout), len(whole.layout)); index++ {
		if !isSameSegment(&prefix.layout[index], &whole.layout[index]) {
			break
		}
		offset += prefix.layout[index].Length
	}
	wholeReader, prefixReader := c.NewReader(ctx, *whole), c.NewReader(ctx, *prefix)
	defer wholeReader.Close()
	defer prefixReader.Close()
	for ; offset < prefix.Size; offset += clientwire.BlockSize {
		length := min(prefix.Size-offset, clientwire.BlockSize)
		actual, expected := make([]byte, length), make([]byte, length)
		_, err := wholeReader.ReadAt(actual, offset)
		if err == nil {
			_, err = prefixReader.ReadAt(expected, offset)
		}
		if err != nil || !bytes.Equal(actual, expected) {
			return false, err
		}
	}
	return true, nil
}

// isSameSegment reports whether two segments of layouts refer to the same bytes.
func isSameSegment(a, b *clientwire.Segment) bool {
	if a.Capability == nil || b.Capability == nil {
		return a.Capability == b.Capability && a.Length == b.Length && bytes.Equal(a.Data, b.Data)
	}
	return a.Length == b.Length && a.Capability.Block == b.Capability.Block &&
		a.Capability.Offset+a.Offset == b.Capability.Offset+b.Offset
}
