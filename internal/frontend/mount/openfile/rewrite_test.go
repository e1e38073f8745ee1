package openfile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestOnlyAnExpiryAfterTheTruncationIsLater(t *testing.T) {
	const baseVersion = 10
	newInfo := func(expiry object.Expiry) object.Info {
		info := object.Info{Version: baseVersion}
		if expiry.TTL != 0 {
			info.SetExpiry(expiry)
		}
		return info
	}
	none, queued := object.Expiry{}, object.Expiry{TTL: time.Hour}
	earlier, later := object.Expiry{TTL: time.Hour, Start: baseVersion}, object.Expiry{TTL: time.Hour, Start: baseVersion + 1}
	for name, testCase := range map[string]struct {
		base, current object.Expiry
		expected      bool
	}{
		"no TTL":                         {none, none, false},
		"unchanged":                      {earlier, earlier, false},
		"cleared":                        {earlier, none, false},
		"base from the previous release": {none, earlier, false},
		"base still queued":              {queued, queued, false},
		"base committed meanwhile":       {queued, later, false},
		"set":                            {none, later, true},
		"renewed":                        {earlier, later, true},
		"renewal queued":                 {earlier, queued, true},
		"queued base changed":            {object.Expiry{TTL: time.Minute}, later, true},
	} {
		rewrite, current := NewRewrite(0, newInfo(testCase.base)), newInfo(testCase.current)
		_, isLater := rewrite.FindLaterExpiry(&current)
		require.Equal(t, testCase.expected, isLater, name)
	}
}
