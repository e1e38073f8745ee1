package mount

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// startContainer mounts a file on config in a new mount namespace. readConfig returns what is at that path there.
func (m *testMount) startContainer() (readConfig func() string) {
	source := filepath.Join(m.t.TempDir(), "config")
	check(m.t, os.WriteFile(source, []byte("bound\n"), 0o644))
	return m.startJob("unshare --mount --propagation=slave sh -c 'mount --bind " + source + " config; echo; while read line; do cat config; done'")
}

func TestTransferKeepsBindMountOnOtherFile(t *testing.T) {
	skipWithoutRoot(t)
	const transfer = `python3 -c 'import os; os.sendfile(1, os.open("asset", os.O_RDONLY), 0, 9)'`
	for _, order := range []string{"transfer first", "mount first"} {
		t.Run(order, func(t *testing.T) {
			m := startSiteMounts(t, 1)[0]
			m.runShell("echo asset > asset; echo covered > config")
			if order == "transfer first" {
				m.runShell(transfer)
			}
			readConfig := m.startContainer()
			require.Equal(t, "bound\n", readConfig())
			time.Sleep(mountPointLifetime)
			require.Equal(t, "asset\ncovered\ncovered", m.runShell(transfer+"; cat config; cat config"))
			require.Equal(t, "bound\nbound\n", readConfig()+readConfig())
		})
	}
}

func TestRewriteOfOpenFileKeepsBindMountOnIt(t *testing.T) {
	skipWithoutRoot(t)
	m := startSiteMounts(t, 1)[0]
	m.write("config", "covered\n")
	readConfig := m.startContainer()
	require.Equal(t, "covered", m.runShell(`python3 -c '
import mmap
reader = open("config")
mapping = mmap.mmap(reader.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
mapping[0]
with open("config", "w") as writer: print(mapping[:].decode()); print("new", file=writer)'`))
	actual := readConfig()
	expectedfailure.Run(t, "A bind mount on a file is detached", func(t require.TestingT) { require.Equal(t, "bound\n", actual) })
}

func TestReadKeepsNewBindMountOfOtherNamespace(t *testing.T) {
	skipWithoutRoot(t)
	for name, target := range map[string]string{"by path": `"config"`, "by descriptor": `"/proc/self/fd/%d" % os.open("config", os.O_PATH)`} {
		t.Run(name, func(t *testing.T) {
			m := startSiteMounts(t, 1)[0]
			source := filepath.Join(t.TempDir(), "config")
			check(t, os.WriteFile(source, []byte("bound\n"), 0o644))
			m.runShell(`echo asset > asset; echo covered > config; python3 -c 'import os; os.sendfile(1, os.open("asset", os.O_RDONLY), 0, 9)'`)
			// The stat calls renew the mountPointSet just before the mount call.
			readConfig := m.startJob(`exec unshare --mount --propagation=slave python3 -uc '
import ctypes, os
os.stat("asset"); os.stat("asset")
MS_BIND = 4096
assert ctypes.CDLL(None).mount(b"` + source + `", (` + target + `).encode(), None, MS_BIND, None) == 0
print(); input(); print(open("config").read(), end="")'`)
			m.expectContent("config", "covered\n")
			require.Equal(t, "bound\n", readConfig())
		})
	}
}
