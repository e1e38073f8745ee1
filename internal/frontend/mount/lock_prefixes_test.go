package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLocksExcludeAcrossCredentialPrefixes(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.runShell("mkdir -p d/e; touch d/f d/e/f")
	outer, inner := startRestrictedMount(t, m.prefix, false), startRestrictedMount(t, m.prefix+"d/", false)
	for _, name := range []string{"f", "e/f"} {
		descriptors := []*os.File{m.open("d/"+name, unix.O_RDWR), outer.open("d/"+name, unix.O_RDWR), inner.open(name, unix.O_RDWR)}
		for holderIndex, holder := range descriptors {
			check(t, flock(holder, unix.LOCK_EX))
			for index, other := range descriptors {
				if index != holderIndex {
					require.ErrorIs(t, flock(other, unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN, "%s: mount %d after %d", name, index, holderIndex)
				}
			}
			check(t, flock(holder, unix.LOCK_UN))
		}
	}
}

func TestNarrowerCredentialTakesOverAndFencesPausedHolder(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.runShell("mkdir d; printf initial > d/f")
	restricted := startRestrictedMount(t, m.prefix, false)
	paused, successor := m.open("d/f", unix.O_RDWR), restricted.open("d/f", unix.O_RDWR)
	check(t, flock(paused, unix.LOCK_EX))
	m.pauseProcess()
	check(t, flock(successor, unix.LOCK_EX))
	writeAt(t, successor, 0, "current")
	check(t, successor.Close())
	check(t, m.process.Signal(unix.SIGCONT))
	writeAt(t, paused, 0, "expired")
	expectErrno(t, "late write", paused.Sync(), unix.ENOLCK)
	restricted.expectContent("d/f", "current")
}

func TestLockOfMovedFile(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir d e; touch d/f")
	restricted := startRestrictedMount(t, a.prefix, false)
	holder := a.open("d/f", unix.O_RDWR)
	check(t, lockBytes(holder, unix.F_WRLCK, 0, 1))
	b.rename("d/f", "e/f")
	expectLocked(t, b.open("e/f", unix.O_RDWR), "the move", true)
	check(t, lockBytes(holder, unix.F_WRLCK, 2, 1))
	expectLocked(t, restricted.open("e/f", unix.O_RDWR), "the holder's next lock", true)

	b.rename("e/f", "d/f")
	other := restricted.open("d/f", unix.O_RDWR)
	expectErrno(t, "lock after a move", lockBytes(other, unix.F_WRLCK, 0, 1), unix.EAGAIN)
	check(t, os.Remove(b.getPath("d/f")))
	expectErrno(t, "lock after an unlink", lockBytes(other, unix.F_WRLCK, 0, 1), unix.EAGAIN)
	check(t, holder.Close())
	check(t, lockBytes(other, unix.F_WRLCK, 0, 1))
}

func TestLockOfNarrowerCredentialFollowsRenamedDirectory(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.runShell("mkdir -p inner/d other; touch inner/d/f")
	holder := startRestrictedMount(t, m.prefix+"inner/", false).open("d/f", unix.O_RDWR)
	sibling := startRestrictedMount(t, m.prefix+"other/", false)
	check(t, flock(holder, unix.LOCK_EX))
	m.rename("inner/d", "other/d")
	expectErrno(t, "lock of a wider credential", flock(m.open("other/d/f", unix.O_RDWR), unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
	successor := sibling.open("d/f", unix.O_RDWR)
	// This credential may not read the holder's session, so it cannot tell whether that is alive.
	expectErrno(t, "lock of a disjoint credential", flock(successor, unix.LOCK_EX|unix.LOCK_NB), unix.ENOLCK)
	check(t, holder.Close())
	waitUntil(t, "the lock is free", func() bool { return flock(successor, unix.LOCK_EX|unix.LOCK_NB) == nil })
}
