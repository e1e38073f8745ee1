package s3

import (
	"errors"
	"strconv"
	"strings"
)

// byteRange is one range of a Range header. first is -1 in "bytes=-N", where
// last is N, and last is -1 in "bytes=N-".
type byteRange struct{ first, last int64 }

// parseByteRange returns false for anything but one well-formed range.
func parseByteRange(text string) (result byteRange, isValid bool) {
	bounds, hasUnit := strings.CutPrefix(strings.ToLower(text), "bytes=")
	bounds = strings.Trim(bounds, " \t,")
	firstText, lastText, hasHyphen := strings.Cut(bounds, "-")
	isValid = hasUnit && hasHyphen && bounds != "-"
	parseBound := func(text string) int64 {
		if text == "" {
			return -1
		}
		bound, err := strconv.ParseUint(text, 10, 63)
		// A number that overflows gives the maximum, which is beyond every object.
		isValid = isValid && (err == nil || errors.Is(err, strconv.ErrRange) && strings.Trim(text, "0123456789") == "")
		return int64(bound)
	}
	result = byteRange{parseBound(firstText), parseBound(lastText)}
	return result, isValid && (result.last < 0 || result.first <= result.last)
}

// resolve returns the bytes that the range selects in an object of size bytes.
// A length of zero means that the range cannot be satisfied.
func (b byteRange) resolve(size int64) (offset, length int64) {
	switch {
	case b.first < 0:
		length = min(b.last, size)
		return size - length, length
	case b.first >= size:
		return 0, 0
	case b.last < 0:
		return b.first, size - b.first
	}
	return b.first, min(b.last, size-1) - b.first + 1
}
