package mount

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
)

func (m *testMount) getTimes(name string) (modifyTime, changeTime int64) {
	var status unix.Stat_t
	must(0, unix.Stat(m.getPath(name), &status))
	return status.Mtim.Nano(), status.Ctim.Nano()
}

func TestDirectoryTimesRiseWithEachChangeInAnySite(t *testing.T) {
	first, second, store := startMounts(t)
	first.runShell("mkdir d e; touch e/other")
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"create", func() { first.write("d/a", "") }},
		{"rename", func() { first.runShell("mv d/a d/b") }},
		{"rename over an entry", func() { first.runShell("mv e/other d/b") }},
		{"mkdir", func() { first.runShell("mkdir d/c") }},
		{"rmdir", func() { first.runShell("rmdir d/c") }},
		{"unlink", func() { first.runShell("rm d/b") }},
		{"put below a new subdirectory", func() { must(store.PutBytes(t.Context(), first.prefix+"d/f/a", nil)) }},
		{"put by a writer whose clock is behind", func() {
			mutations := []clientcore.Mutation{clientcore.Put(first.prefix+"d/g", clientcore.Bytes(nil))}
			must(store.Commit(t.Context(), clientcore.Transaction{Mutations: mutations, WallTime: 1}))
		}},
	} {
		oldModifyTime, oldChangeTime := second.getTimes("d")
		step.run()
		modifyTime, changeTime := second.getTimes("d")
		require.Greater(t, modifyTime, oldModifyTime, "mtime after %s", step.name)
		require.Greater(t, changeTime, oldChangeTime, "ctime after %s", step.name)
		require.LessOrEqual(t, changeTime, time.Now().UnixNano(), "ctime after %s", step.name)
	}
	const printTimes = "stat -c '%y %z' d"
	expected := second.runShell(printTimes)
	first.runShell("echo new > d/g; chmod 600 d/g; touch d/f/b; ls d")
	require.Equal(t, expected, first.runShell(printTimes), "times after changes that leave the entries alone")
}

func TestExplicitDirectoryTimeHoldsUntilTheNextChange(t *testing.T) {
	first, second, _ := startMounts(t)
	first.runShell("mkdir d")
	for _, name := range []string{"d", "."} {
		for _, explicit := range []time.Time{time.Unix(1e9, 5), time.Unix(1e9, 5), time.Unix(4e9, 0)} {
			check(t, os.Chtimes(first.getPath(name), explicit, explicit))
			first.runShell("chmod 700 " + name + "; chmod 755 " + name)
			modifyTime, changeTime := second.getTimes(name)
			require.Equal(t, explicit.UnixNano(), modifyTime, "mtime of %s", name)
			first.runShell("mktemp -p " + name)
			modifyTime, _ = second.getTimes(name)
			require.WithinRange(t, time.Unix(0, modifyTime), time.Unix(0, changeTime), time.Now(), "mtime of %s", name)
		}
	}
}

func TestRenamedDirectoriesKeepTheirModificationTimes(t *testing.T) {
	first, second, _ := startMounts(t)
	expected := first.runShell("mkdir -p d/e d/f; touch d/a d/e/a; touch -d 2020-02-02 d/f; stat -c %y d d/e d/f")
	first.runShell("mv d moved")
	require.Equal(t, expected, second.runShell("stat -c %y moved moved/e moved/f"))
}

func TestDirectoryTimeRisesBeforeANewFileIsClosed(t *testing.T) {
	m, _, _ := startMounts(t)
	m.runShell("mkdir d")
	initial, _ := m.getTimes("d")
	opened := m.open("d/a", os.O_CREATE|os.O_WRONLY)
	afterOpen, _ := m.getTimes("d")
	require.Greater(t, afterOpen, initial)
	writeAt(t, opened, 0, "content")
	must(opened.Stat())
	afterWrite, _ := m.getTimes("d")
	require.Equal(t, afterOpen, afterWrite)
	check(t, opened.Close())
	afterClose, _ := m.getTimes("d")
	require.GreaterOrEqual(t, afterClose, afterOpen)
}

func TestRemovedDirectoryKeepsItsTimes(t *testing.T) {
	first, second, _ := startMounts(t)
	first.runShell("mkdir d; touch d/a; rm d/a")
	opened := second.open("d", os.O_RDONLY)
	defer opened.Close()
	before := must(opened.Stat()).ModTime()
	first.runShell("rmdir d")
	after := must(opened.Stat()).ModTime()
	require.WithinRange(t, after, before, time.Now())
	first.runShell("mkdir d; touch -d 2020-02-02 d")
	require.Equal(t, after, must(opened.Stat()).ModTime())
}

func TestViewShowsItsOwnChangesOfDirectoryTimes(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.runShell("mkdir d")
	view := m.begin("t")
	for _, command := range []string{"touch d/a", "mv d/a b", "mv b d", "rm d/b"} {
		require.Equal(t, "1000", view.runShell("touch -d @1000 d; stat -c %Y d"))
		start := time.Now().UnixNano()
		view.runShell(command)
		modifyTime, _ := view.getTimes("d")
		require.Greater(t, modifyTime, start, "mtime after %s", command)
	}
}
