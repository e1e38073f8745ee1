package yamlfile

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

var (
	spacedUnitPattern = regexp.MustCompile(`\s*(\pL+)\s*`)
	dayCountPattern   = regexp.MustCompile(`^([0-9.]+)d([0-9.].*)?$`)
)

// ParseDuration is time.ParseDuration with the unit d, which is 24 hours, as in 7d or 1d12h.
// It ignores letter case and the spaces around a unit.
func ParseDuration(text string) (time.Duration, error) {
	const hoursPerDay = 24
	dayCount, remainder := "0", spacedUnitPattern.ReplaceAllString(strings.ToLower(strings.TrimSpace(text)), "$1")
	if match := dayCountPattern.FindStringSubmatch(remainder); match != nil {
		dayCount, remainder = match[1], cmp.Or(match[2], "0")
	}
	daysAsHours, daysErr := time.ParseDuration(dayCount + "h")
	duration, err := time.ParseDuration(remainder)
	if daysErr != nil || err != nil || daysAsHours > (math.MaxInt64-max(duration, 0))/hoursPerDay {
		return 0, fmt.Errorf("%q is not a duration such as 500ms, 30s, 1h30m or 7d: %w", text, object.ErrInvalid)
	}
	return daysAsHours*hoursPerDay + duration, nil
}

// DurationFlag is a command-line flag with the syntax of ParseDuration.
type DurationFlag time.Duration

// NewDurationFlag sets target to defaultValue and returns the flag that changes it.
func NewDurationFlag(target *time.Duration, defaultValue time.Duration) *DurationFlag {
	*target = defaultValue
	return (*DurationFlag)(target)
}

// Set parses text.
func (f *DurationFlag) Set(text string) error {
	duration, err := ParseDuration(text)
	*f = DurationFlag(duration)
	return err
}

// String implements pflag.Value.
func (f *DurationFlag) String() string { return time.Duration(*f).String() }

// Type implements pflag.Value.
func (*DurationFlag) Type() string { return "duration" }
