package mount

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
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
			time.Sleep(kernelcache.MountPointLifetime)
			require.Equal(t, "asset\ncovered\ncovered", m.runShell(transfer+"; cat config; cat config"))
			require.Equal(t, "bound\nbound\n", readConfig()+readConfig())
		})
	}
}

func TestRewriteOfOpenFileKeepsBindMountOnIt(t *testing.T) {
	skipWithoutRoot(t)
	const transfer = `python3 -c 'import os; os.sendfile(1, os.open("config", os.O_RDONLY), 0, 9)' > /dev/null; `
	for name, rewrite := range map[string]func(local, remote *testMount){
		"local": func(local, _ *testMount) {
			reader := local.open("config", unix.O_RDONLY)
			local.runShell(`python3 -c 'open("config", "w").write("new")'`)
			expectRead(t, reader, 0, 10, "new")
		},
		"remote": func(local, remote *testMount) {
			local.open("config", unix.O_RDONLY)
			remote.write("config", "new")
		},
		"shorter after a transfer": func(local, remote *testMount) {
			local.runShell(transfer)
			remote.write("config", "new")
		},
	} {
		t.Log(name)
		a, b, _ := startMounts(t)
		a.write("config", "covered\n")
		readConfig := a.startContainer()
		rewrite(a, b)
		a.expectContent("config", "new")
		transferCall(readBySendfile).expectContent(t, a.open("config", unix.O_RDONLY), 0, "new")
		require.Equal(t, "bound\n", readConfig())
	}
}

func TestTruncationOfMappedFileUnderBindMountIsRefused(t *testing.T) {
	skipWithoutRoot(t)
	m := startSiteMounts(t, 1)[0]
	m.write("config", "covered\n")
	readConfig := m.startContainer()
	require.Equal(t, "Text file busy covered", m.runShell(`python3 -c '
import mmap
reader = open("config")
mapping = mmap.mmap(reader.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
mapping[0]
try: open("config", "w")
except OSError as error: print(error.strerror, mapping[:].decode())'`))
	require.Equal(t, "bound\n", readConfig())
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

func TestBindMountOnFileSurvivesWorkerCrash(t *testing.T) {
	skipWithoutRoot(t)
	for name, prepare := range map[string]func(m *testMount){
		"first node":       func(*testMount) {},
		"renamed file":     func(m *testMount) { m.runShell("echo covered > new; mv new config") },
		"after a handover": func(m *testMount) { m.handOver() },
		"later node": func(m *testMount) {
			reader := m.open("config", unix.O_RDONLY)
			m.write("config", "covered\n")
			check(t, reader.Close())
		},
	} {
		t.Log(name)
		m := startSiteMounts(t, 1, "-supervise")[0]
		m.write("config", "covered\n")
		prepare(m)
		readConfig := m.startContainer()
		for range 2 {
			m.crashWorker()
			m.expectContent("config", "covered\n")
			require.Equal(t, "bound\n", readConfig())
		}
	}
}

func TestBindMountOnOftenReplacedNodeIsKept(t *testing.T) {
	skipWithoutRoot(t)
	m := startSiteMounts(t, 1)[0]
	m.runShell("echo asset > asset; echo covered > config")
	m.open("config", unix.O_RDONLY)
	transferCall(readBySendfile).expectContent(t, m.open("asset", unix.O_RDONLY), 0, "asset\n")
	// Each open beside the previous reader needs a new node, and follows a lookup without an open.
	replaceNodes := func(count int) {
		previous := m.open("config", unix.O_RDONLY)
		for range count {
			must(os.Stat(m.getPath("config")))
			next := m.open("config", unix.O_RDONLY)
			check(t, previous.Close())
			previous = next
		}
	}
	replaceNodes(200)
	readConfig := m.startContainer()
	replaceNodes(2)
	require.Equal(t, "bound\n", readConfig())
}
