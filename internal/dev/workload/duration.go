package workload

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/yamlfile"
)

// normalizeWord removes the white space and the letter case of text.
func normalizeWord(text string) string {
	return strings.ToLower(strings.Join(strings.Fields(text), ""))
}

// Duration is a time such as 500ms, "10 s" or 1m30s. A bare number is seconds.
type Duration struct{ time.Duration }

// Set parses text. With String and Type it makes a Duration a flag.
func (d *Duration) Set(text string) (err error) {
	word := normalizeWord(text)
	if _, err := strconv.ParseFloat(word, 64); err == nil {
		word += "s"
	}
	d.Duration, err = yamlfile.ParseDuration(word)
	if err != nil || d.Duration < 0 {
		return fmt.Errorf("%q is not a duration: expected a non-negative number and one of ms, s, m, h, d", text)
	}
	return nil
}

// Type names the kind of value in a flag's help.
func (d *Duration) Type() string { return "duration" }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error { return d.Set(string(text)) }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }
