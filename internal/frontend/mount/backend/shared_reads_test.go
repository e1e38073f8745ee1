package backend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

func TestOnlyARecentReadOfTheSameKeysIsShared(t *testing.T) {
	var table sharedReadTable
	var finished []string
	join := func(name, keys string, now time.Duration) *sharedRead {
		return table.joinRead(keys, now, func([]clientcore.Object, time.Duration) { finished = append(finished, name) })
	}
	first := join("first", "a/", 0)
	require.Nil(t, join("joined", "a/", maxSharedReadAge-1))
	require.NotNil(t, join("other keys", "b/", 0))
	second := join("second", "a/", maxSharedReadAge)
	table.finishRead("a/", first, nil, 0)
	require.Equal(t, []string{"first", "joined"}, finished)
	require.Nil(t, join("joined second", "a/", maxSharedReadAge))
	table.finishRead("a/", second, nil, 0)
	require.Equal(t, []string{"first", "joined", "second", "joined second"}, finished)
	require.NotNil(t, join("after the reply", "a/", maxSharedReadAge))
}
