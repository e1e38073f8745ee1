package mount

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestDescriptorKeepsItsFileAcrossRepeatedCrashes(t *testing.T) {
	const roundCount, openCount = 8, 20
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.runShell("printf seats > seats; printf other > other")
	for range roundCount {
		// The next two workers restore this directory as the newest node.
		m.runShell("mktemp -d XXXXXX")
		m.crashWorker()
		seats := m.open("seats", unix.O_RDONLY)
		m.crashWorker()
		for range openCount {
			other := m.open("other", unix.O_RDONLY)
			expectRead(t, seats, 0, 5, "seats")
			check(t, other.Close())
		}
		check(t, seats.Close())
	}
}
