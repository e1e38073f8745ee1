package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

func TestWarmupDoesNotFailOverToOtherSite(t *testing.T) {
	t.Parallel()
	c := localclustertest.Start(t, localcluster.Options{})
	localclustertest.InjectFault(t, c, localcluster.ActionKill, "site:0")
	objectShell{t, c.GetClientConfigPath(1)}.runCommand(nil, "content", "put", "key", "--timeout", "1m")
	root := newRootCommand()
	root.SetArgs([]string{"warmup", "", "--timeout", "2s", "--config", c.GetClientConfigPath(0)})
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	require.ErrorIs(t, root.ExecuteContext(t.Context()), clientcore.ErrUnavailable, "warmup of site 0 while it is down")
}
