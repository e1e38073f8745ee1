package mount

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// expectAccess compares the permissions and owners of names, which are separated by spaces.
func (m *testMount) expectAccess(names, expected string) {
	m.t.Helper()
	require.Equal(m.t, strings.Fields(expected), strings.Fields(m.runShell("stat -c %a:%u:%g "+names)), names)
}

func TestObjectsWithoutModeInheritAccess(t *testing.T) {
	a, b, store := startMounts(t)
	a.runShell("mkdir -m 751 d; chown 7:8 d; touch rewritten; chmod 600 rewritten")
	inode := a.runShell("stat -c %i rewritten")
	for _, key := range []string{"rewritten", "open", "d/a/file", "d/chmod", "d/chown", "d/moved", "d/in-view", "d/tree/file"} {
		must(store.PutBytes(t.Context(), a.prefix+key, []byte("content")))
	}
	require.Equal(t, inode, b.runShell("stat -c %i rewritten"))
	b.expectAccess("rewritten open d/a d/a/file", "600:0:0 666:0:0 751:7:8 640:7:8")
	for _, script := range []string{
		"cat d/a/file", "echo > d/a/file", "truncate -s 1 d/a/file", "test -r d/a/file", "ls d/a", "touch d/a/new",
		"mkdir .txn/$$; cat .txn/$$/d/a/file", "chmod 640 d/a/file",
	} {
		for _, uid := range []uint32{9, 7} {
			command := b.newShell(script)
			command.SysProcAttr.Credential = &syscall.Credential{Uid: uid, Gid: 9}
			output, err := command.CombinedOutput()
			require.Equal(t, uid == 7, err == nil, "success of %q as user %d: %s", script, uid, output)
		}
	}
	a.runShell(`chmod 600 d/chmod; chown 0 d/chown; mv d/moved d/tree .
		mkdir .txn/t; mv .txn/t/d/in-view .txn/t/; echo commit > .txn/t/.ctl`)
	b.expectAccess("d/chmod d/chown moved in-view tree tree/file", "600:7:8 640:0:8 640:7:8 640:7:8 751:7:8 640:7:8")
	a.runShell("chmod 700 d")
	b.expectAccess("d/a", "700:7:8")
}

func TestAccessIsInheritedFromAboveThePrefix(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	store := cluster.NewClient(t, 0)
	must(store.PutBytes(t.Context(), "a/b/file", nil))
	m := startMount(t, cluster.WriteConfig(0), "-prefix", "a/b")
	m.expectAccess(". file", "777:0:0 666:0:0")
	setAccess := func(key string, attributes clientcore.Attributes) {
		must(store.Apply(t.Context(), clientcore.Put(key, clientcore.Value{}).WithAttributes(attributes, 0)))
	}
	setAccess(clientcore.RootKey, clientcore.Attributes{Mode: syscall.S_IFDIR | 0o755})
	m.expectAccess(". file", "755:0:0 644:0:0")
	setAccess("a/", clientcore.Attributes{Mode: syscall.S_IFDIR | 0o700, UID: 7})
	m.expectAccess(". file", "700:7:0 600:7:0")
}

func TestInheritedModeIsStableWhileItsDirectoryMoves(t *testing.T) {
	a, b, store := startMounts(t)
	a.runShell("mkdir -m 700 d")
	must(store.PutBytes(t.Context(), a.prefix+"d/a/file", nil))
	opened := b.open("d/a/file", syscall.O_RDONLY)
	renames := a.newShell("for index in {1..60}; do mv d e; mv e d; done")
	check(t, renames.Start())
	exited := make(chan error, 1)
	go func() { exited <- renames.Wait() }()
	modes := make(map[string]bool)
	for len(exited) == 0 {
		modes[must(opened.Stat()).Mode().String()] = true
	}
	check(t, <-exited)
	require.Equal(t, map[string]bool{"-rw-------": true}, modes)
}

func TestUnprivilegedWriteInTransactionDropsSetUserID(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("for name in appended truncated privileged; do echo old > $name; chmod 6777 $name; done")
	command := b.newShell("mkdir .txn/t; cd .txn/t; echo new >> appended; : > truncated; echo commit > .ctl")
	command.SysProcAttr.Credential = &syscall.Credential{Uid: 9, Gid: 9}
	check(t, command.Run())
	a.runShell("mkdir .txn/t; cd .txn/t; echo new > privileged; echo commit > .ctl")
	a.expectAccess("appended truncated privileged", "777:0:0 777:0:0 6777:0:0")
}

// Without a cache no lease outlasts its reply, as in an overload.
func TestInheritanceReadsAllAncestorsAtOnce(t *testing.T) {
	const name = "a/b/c/d/e/f"
	m := startSiteMounts(t, 1, "-cache-bytes", "-1")[0]
	store := must(clientcore.Open(sharedCluster.cluster.GetSiteOnlyConfigPath(2)))
	defer store.Close()
	must(store.PutBytes(t.Context(), m.prefix+name, []byte("content")))
	opened := m.open(name, syscall.O_RDONLY)
	before := m.getStatistics().Reads
	must(opened.Stat())
	// The file, its ancestors, and the root for the statistics.
	require.LessOrEqual(t, m.getStatistics().Reads-before, 3)
}
