package filelock

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
)

func TestSlowTakeoverKeepsLocksOfOtherSessions(t *testing.T) {
	f := &lockedFile{session: &session{id: 1}, contendedAt: clock.Now() - contentionTime}
	requested := lockRange{sessionID: 1, isExclusive: true}
	remote := lockRange{sessionID: 3, start: 1, end: 1, isExclusive: true}
	table := lockTable{locks: []lockRange{remote}}
	require.False(t, f.addLocksOrDelegate(&table, []lockRange{requested}))
	require.Equal(t, lockTable{locks: []lockRange{remote, requested}}, table)

	table = lockTable{}
	require.True(t, f.addLocksOrDelegate(&table, []lockRange{requested}))
	require.Equal(t, lockTable{delegateID: 1}, table)
}
