package fusedevice

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// releaseIdleServer takes a server without requests through a handover. Release begins just as the last
// worker ends, so that both use the count of tasks at the same time.
func releaseIdleServer() error {
	device, peer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer peer.Close()
	s, err := NewServer(device, testTimeout, nil)
	if err != nil {
		return err
	}
	served := make(chan error)
	go func() { served <- s.Serve() }()
	runtime.Gosched()
	s.Pause()
	s.TryFreeze()
	s.Stop()
	for !s.hasStopped() { //nolint:revive // A blocking wait would resume after the worker has ended.
	}
	s.Release()
	return <-served
}

func TestReleaseOfIdleServerDoesNotPanic(t *testing.T) {
	for startedAt := time.Now(); time.Since(startedAt) < 5*time.Second; {
		require.NoError(t, releaseIdleServer())
	}
}
