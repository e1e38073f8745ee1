package readpass

import "time"

// Replacement identifies the uncommitted content that has followed one truncation to zero. The zero value is none.
type Replacement struct {
	// Buffer is only compared.
	Buffer      any
	TruncatedAt time.Duration
}

// replacementCursor is the position of a pass that has read a Replacement, which no version describes.
type replacementCursor struct {
	source Replacement
	// content is zero until source has been committed.
	content ContentID
	// end is the offset after the latest read, or zero.
	end int64
}

// isContinuedAt reports whether a read at offset would continue the pass.
func (c *replacementCursor) isContinuedAt(offset int64) bool { return offset > 0 && offset == c.end }
