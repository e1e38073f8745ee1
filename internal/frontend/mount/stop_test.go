package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// An open beside a lock makes the worker copy the caller's descriptors of the file in the background.
func TestStopJustAfterOpensEndsMountCleanly(t *testing.T) {
	configPath := clienttest.Start(t, clienttest.Options{}).WriteConfig(0)
	for range 10 {
		m := startMount(t, configPath, "-supervise")
		m.write("f", "")
		check(t, lockBytes(m.open("f", unix.O_RDWR), unix.F_WRLCK, 0, 1))
		for range 20 {
			m.open("f", unix.O_RDONLY)
		}
		check(t, m.process.Signal(unix.SIGTERM))
		require.Zero(t, m.waitForExit())
	}
}
