package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessSeesRewriteOfItsExitedThread(t *testing.T) {
	a, _, _ := startMounts(t)
	a.write("file", "old")
	require.Equal(t, "5 newer", a.runShell(`python3 -c '
import os, threading
files = []
threading.Thread(target=lambda: files.append(open("file", "wb", buffering=0))).start()
while len(os.listdir("/proc/self/task")) > 1: pass
files[0].write(b"newer")
print(os.stat("file").st_size, open("file").read(), end="")'`))
}

func TestForkedChildSeesRewrite(t *testing.T) {
	a, _, _ := startMounts(t)
	a.write("file", "old")
	require.Equal(t, "5 newer", a.runShell(`python3 -c '
import os
file = open("file", "wb", buffering=0)
file.write(b"newer")
os.wait() if os.fork() else print(os.stat("file").st_size, open("file").read(), end="")'`))
}
