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
	table := storedTable{lockTable: lockTable{locks: []lockRange{remote}}}
	tables := &tableSet{current: []*storedTable{&table}}
	require.False(t, f.tryDelegation(tables))
	tables.addLocks([]lockRange{requested})
	require.Equal(t, lockTable{locks: []lockRange{remote, requested}}, table.lockTable)

	table.lockTable = lockTable{}
	require.True(t, f.tryDelegation(tables))
	require.Equal(t, lockTable{delegateID: 1}, table.lockTable)
}
