package yamlfile

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"tierstore.example/tierstore/internal/base/object"
)

// Size is a byte count written as 4096, 4KiB, 4 KiB or 4kib. KB is 1000 bytes.
// It also serves as a command-line flag.
type Size int64

// Set parses text.
func (s *Size) Set(text string) error {
	if strings.Contains(text, ",") {
		return fmt.Errorf("size %q has a comma, which is ambiguous; write 1.5GiB or 1500MiB: %w", text, object.ErrInvalid)
	}
	byteCount, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || byteCount > math.MaxInt64 {
		return fmt.Errorf("size %q is not a byte count such as 4096, 4KiB or 1.5 GiB: %w", text, object.ErrInvalid)
	}
	*s = Size(byteCount)
	return nil
}

// String returns the exact size in the largest unit that divides it.
func (s Size) String() string {
	count, unit := int64(s), ""
	for _, largerUnit := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if count == 0 || count%1024 != 0 {
			break
		}
		count, unit = count/1024, largerUnit
	}
	return strconv.FormatInt(count, 10) + unit
}

// Type implements pflag.Value.
func (*Size) Type() string { return "size" }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }
