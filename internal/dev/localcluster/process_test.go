package localcluster

import (
	"os"
	"testing"

	"tierstore.example/tierstore/internal/server/topology"
)

func TestFailedStateWriteKeepsThePreviousState(t *testing.T) {
	c := &Cluster{Deployment: &topology.Deployment{Directory: t.TempDir()}}
	addProcess := func(current *state) error {
		current.Processes["s0n0"] = &process{PID: 42}
		return nil
	}
	if err := c.updateState(addProcess); err != nil {
		t.Fatal(err)
	}
	// Writing through a link into a missing directory fails, and renaming the link would succeed.
	if err := os.Symlink("missing/state.json", c.getStatePath()+".new"); err != nil {
		t.Fatal(err)
	}
	if err := c.updateState(addProcess); err == nil {
		t.Error("updateState = nil, expected the error of the write")
	}
	if current, err := c.readState(); err != nil || current.Processes["s0n0"] == nil {
		t.Errorf("readState = %+v, %v; expected process s0n0", current, err)
	}
}
