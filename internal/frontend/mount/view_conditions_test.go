package mount

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/mountfs"
)

func TestEndOfTransferInViewIsCondition(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, content := range []string{"", "Ada;"} {
		b.write("queue", content)
		view := a.begin("t")
		source, target := view.open("queue", unix.O_RDONLY), view.open("archive", unix.O_WRONLY|unix.O_CREAT)
		require.Len(t, content, must(sendFile(int(target.Fd()), int(source.Fd()), nil, 1<<20)))
		b.runShell("echo Grace >> queue")
		expectErrno(t, "commit after an append to "+content, view.commit(), unix.ECANCELED)
	}
}

func TestAttributesReadInViewAreConditions(t *testing.T) {
	a, b, _ := startMounts(t)
	for _, testCase := range []struct{ inView, elsewhere string }{
		{"stat d; echo sold > d/f", "chmod 700 d"},
		{"test -w d; echo sold > d/f", "chmod 700 d"},
		{"cat d/f > copy", "chmod 700 d"},
		{"stat d/f; rm d/f", "echo Bob > d/f"},
		{"stat d/f; echo free > d/f", "echo Bob > d/f"},
	} {
		b.runShell("rm -rf d; mkdir d; echo Ada > d/f")
		view := a.begin("t")
		view.runShell(testCase.inView)
		b.runShell(testCase.elsewhere)
		expectErrno(t, testCase.inView+" and then "+testCase.elsewhere, view.commit(), unix.ECANCELED)
	}
}

func TestCreateInViewOverridesDirectoryModifyTime(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("mkdir d")
	view := a.begin("t")
	view.runShell("touch -d 2001-06-01 d; touch d/f")
	check(t, view.commit())
	require.Greater(t, must(os.Stat(b.getPath("d"))).ModTime().Year(), 2001)
}

func TestDirectCommitReportsConflictBeforeAbsentFile(t *testing.T) {
	a, b, _ := startMounts(t)
	b.write("current", "map-1")
	tx := a.openDirect("").Begin()
	name := string(must(tx.ReadRange("current", 0, 5)))
	b.write("current", "map-2")
	tx.Append(name+"/seats", []byte("Ada"), 0o644)
	require.ErrorIs(t, tx.Commit(), mountfs.ErrConflict)
}

func TestDirectAppendSucceedsDuringDescriptorAppends(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("log", "")
	files, log := m.openDirect(""), m.open("log", unix.O_WRONLY|unix.O_APPEND)
	must(log.WriteString("first"))
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	for range 8 {
		appender := m.open("log", unix.O_WRONLY|unix.O_APPEND)
		group.Go(func() {
			for ctx.Err() == nil {
				must(appender.WriteString("."))
			}
			must(0, appender.Close())
		})
	}
	var err error
	for range 3 {
		err = cmp.Or(err, commitDirect(files, func(tx *mountfs.Tx) { tx.Append("log", []byte("direct"), 0o644) }))
	}
	cancel()
	group.Wait()
	check(t, err)
	check(t, log.Close())
	require.Regexp(t, `^first(\.*direct){3}\.*$`, string(must(os.ReadFile(m.getPath("log")))))
}

func TestHandoverRefusesNarrowerCredential(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	configPath := cluster.WriteConfig(0)
	m := startMount(t, configPath, "-supervise", "-prefix", "bookings")
	m.write("f", "")
	credential := cluster.GetRestrictedConfig(0, clientcore.Access{Prefix: "bookings/"}).Credential
	check(t, os.WriteFile(filepath.Join(filepath.Dir(configPath), "client.pem"), credential, 0o600))
	require.ErrorContains(t, HandOver(t.Context(), m.directory, "/proc/self/exe"), "start the new worker")
}

func TestHandoverRefusesOtherCluster(t *testing.T) {
	configPath := clienttest.Start(t, clienttest.Options{}).WriteConfig(0)
	otherConfigPath := clienttest.Start(t, clienttest.Options{}).WriteConfig(0)
	m := startMount(t, configPath, "-supervise")
	// The reply shows that the first worker has read the configuration.
	m.write("f", "")
	check(t, os.Rename(otherConfigPath, configPath))
	require.ErrorContains(t, HandOver(t.Context(), m.directory, "/proc/self/exe"), "start the new worker")
	m.write("f", "content")
}

func TestHandoverNamesDeadSupervisor(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	workerID := m.getStatistics().PID
	defer unix.Kill(workerID, unix.SIGTERM) //nolint:errcheck
	check(t, m.process.Kill())
	waitUntil(t, "the watchdog runs", func() bool { return hasWatchdog(workerID) })
	require.ErrorContains(t, HandOver(t.Context(), m.directory, "/proc/self/exe"), "supervisor has died")
	m.write("f", "content")
}

func TestFrequentHandoversDoNotPostponeHolds(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	store := must(clientcore.Open(sharedCluster.cluster.GetSiteOnlyConfigPath(0)))
	defer store.Close()
	m.write("f", "content")
	m.open("f", unix.O_RDONLY)
	removedKey := clientwire.GetFileIDKey(object.RemovedPrefix, "", must(store.Stat(t.Context(), m.prefix+"f")).FileID)
	must(store.Commit(t.Context(), clientcore.Transaction{Mutations: []clientcore.Mutation{clientcore.Delete(m.prefix + "f")}}))
	waitUntil(t, "the mount holds the removed file", func() bool {
		m.handOver()
		info, _ := store.Stat(t.Context(), removedKey)
		return clientwire.IsHeld(&info)
	})
}

func TestRenameReplacesFileBesideDirectory(t *testing.T) {
	a, b, store := startMounts(t)
	a.runShell("echo old > a; echo new > source")
	put := clientcore.Put(a.prefix+"a/b", clientcore.Bytes([]byte("child")))
	must(store.Commit(t.Context(), clientcore.Transaction{Mutations: []clientcore.Mutation{put}}))
	a.rename("source", "a")
	b.expectContent("a", "new\n")
}

func TestViewConflictsWithModifyTimeOfUnchangedFile(t *testing.T) {
	a, b, _ := startMounts(t)
	b.write("hold", "Ada")
	view := a.begin("t")
	view.runShell("stat -c %y hold > report")
	b.write("hold", "Bob")
	expectErrno(t, "commit", view.commit(), unix.ECANCELED)
}

func TestStrictViewConflictsWithModifyTime(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	b.write("hold", "Ada")
	view := a.begin("t")
	view.write(controlName, "strict")
	a.handOver()
	view.runShell("stat -c %y hold > report")
	b.write("hold", "Bob")
	expectErrno(t, "commit", view.commit(), unix.ECANCELED)
}

func TestInnerReadsOfViewAllowAppends(t *testing.T) {
	a, b, _ := startMounts(t)
	b.write("log", "abcdef")
	view := a.begin("t")
	view.write(controlName, "relaxed")
	descriptor := must(unix.Open(view.getPath("log"), unix.O_RDONLY|unix.O_CLOEXEC, 0))
	defer unix.Close(descriptor)
	for range 2 {
		buffer := make([]byte, 3)
		must(unix.Pread(descriptor, buffer, 3))
		require.Equal(t, "def", string(buffer))
		b.runShell("echo more >> log")
	}
	check(t, view.commit())
}

func TestTransferInViewConflictsWithEarlierAppend(t *testing.T) {
	a, b, _ := startMounts(t)
	b.write("queue", "Ada;")
	view := a.begin("t")
	view.write(controlName, "relaxed")
	source := must(unix.Open(view.getPath("queue"), unix.O_RDONLY|unix.O_CLOEXEC, 0))
	defer unix.Close(source)
	target := view.open("archive", unix.O_WRONLY|unix.O_CREAT)
	b.runShell("echo Grace >> queue")
	must(unix.Pread(source, make([]byte, 1), 0))
	_, err := copyFileRange(source, nil, int(target.Fd()), 1<<20)
	expectErrno(t, "copy of an outdated size", err, unix.ECANCELED)
}

func TestParentOfSymbolicLinkStaysInView(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell(`mkdir -p d/e; echo 100 > seats; ln -s ../.. d/e/root; ln -s d/e deep
		ln -s root/../../seats d/e/relative; ln -s "$PWD/d/e/root/../../seats" absolute; ln -s deep/../../seats inside`)
	view := a.begin("t")
	for _, name := range []string{"d/e/relative", "absolute"} {
		expectErrno(t, "write of "+name, os.WriteFile(view.getPath(name), []byte("98\n"), 0o644), unix.EXDEV)
	}
	view.write("inside", "99\n")
	b.expectContent("seats", "100\n")
	check(t, view.commit())
	b.expectContent("seats", "99\n")
}

func TestViewControlFileHidesNoObject(t *testing.T) {
	a, b, _ := startMounts(t)
	b.write(controlName, "stored")
	view, alias := a.begin("t"), formatAlias(controlName)
	view.expectNames("", alias)
	view.expectContent(alias, "stored")
	view.write(alias, "changed")
	require.Equal(t, "open\n", view.readState())
	view.rename(alias, "renamed")
	check(t, view.commit())
	b.expectNames("", "renamed")
	b.expectContent("renamed", "changed")
}

func TestCopyOfAliasLeavesOrdinaryDirectoryUnchanged(t *testing.T) {
	a, _, store := startMounts(t)
	a.runShell("mkdir -p source target/a; touch source/a; printf kept > target/a/b")
	must(store.PutBytes(t.Context(), a.prefix+"source/a/b", []byte("hidden")))
	alias := formatAlias("a/")
	a.runShell("cp -r source/" + alias + " target")
	a.expectContent("target/a/b", "kept")
	a.expectContent("target/"+alias+"/b", "hidden")
}

func TestUnlinkOfPendingFileRaisesDirectoryModifyTime(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.runShell("mkdir d; touch -d 2001-06-01 d")
	m.open("d/f", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	afterCreate := must(os.Stat(m.getPath("d"))).ModTime()
	check(t, unix.Unlink(m.getPath("d/f")))
	require.Greater(t, must(os.Stat(m.getPath("d"))).ModTime(), afterCreate)
	m.runShell("touch -d 2001-06-01 d")
	require.Equal(t, 2001, must(os.Stat(m.getPath("d"))).ModTime().Year())
}

func TestTransferFromEndOfFileInViewIsCondition(t *testing.T) {
	a, b, _ := startMounts(t)
	b.write("queue", "Ada;")
	view := a.begin("t")
	source := must(unix.Open(view.getPath("queue"), unix.O_RDONLY|unix.O_CLOEXEC, 0))
	defer unix.Close(source)
	target, offset := view.open("archive", unix.O_WRONLY|unix.O_CREAT), int64(len("Ada;"))
	require.Zero(t, must(copyFileRange(source, &offset, int(target.Fd()), 1<<20)))
	b.runShell("echo Grace >> queue")
	expectErrno(t, "commit", view.commit(), unix.ECANCELED)
}

func TestReadInViewKeepsConditionOfStat(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	for _, script := range []string{"head -c 2 hold; rm hold", "cat hold; mv hold expired", "head -c 2 hold; echo free > hold"} {
		b.write("hold", "v1 Ada")
		view := a.begin("t")
		view.runShell("stat hold")
		b.patch("hold", 3, "Bob")
		a.handOver()
		view.runShell(script)
		expectErrno(t, script, view.commit(), unix.ECANCELED)
	}
}

func TestRootListingInViewIgnoresLocks(t *testing.T) {
	m := startMount(t, clienttest.Start(t, clienttest.Options{}).WriteConfig(0))
	m.write("lock", "")
	view := m.begin("t")
	view.expectNames("", "lock")
	check(t, flock(m.open("lock", unix.O_RDONLY), unix.LOCK_EX))
	check(t, view.commit())

	view = m.begin("t")
	view.expectNames("", "lock")
	m.write("new", "")
	expectErrno(t, "commit after a create", view.commit(), unix.ECANCELED)
}
