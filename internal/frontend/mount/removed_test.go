package mount

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/mountfs"
)

// startRestrictedMount mounts prefix of the shared cluster with a new credential for that prefix.
func startRestrictedMount(t *testing.T, prefix string, isReadOnly bool) *testMount {
	command := exec.Command(localclustertest.GetBinary(t), "credential", "create", fmt.Sprintf("c%x", rand.Uint64()),
		"--prefix", prefix, fmt.Sprint("--read-only=", isReadOnly), "--dir", sharedCluster.directory)
	return startMount(t, strings.TrimSpace(string(must(command.Output()))))
}

func TestReadOnlyMountKeepsFilesThatAnyInterfaceRemoves(t *testing.T) {
	a, _, store := startMounts(t)
	names := []string{"unlinked", "deleted", "replaced", "view", "direct"}
	content := string(objecttest.GenerateBytes(1, 200<<10))
	a.runShell("mkdir d; echo new > new")
	reader, descriptors := startRestrictedMount(t, a.prefix+"d/", true), make(map[string]*os.File)
	var removedKeys []string
	for _, name := range names {
		key := a.prefix + "d/" + name
		must(store.PutBytes(t.Context(), key, []byte(content)))
		descriptors[name] = reader.open(name, unix.O_RDONLY)
		must(store.Apply(t.Context(), clientcore.Append(key, clientcore.Bytes([]byte(name)))))
		fileID := must(store.Stat(t.Context(), key)).FileID
		removedKeys = append(removedKeys, clientwire.GetFileIDKey(object.RemovedPrefix, a.prefix+"d/", fileID))
	}
	check(t, os.Remove(a.getPath("d/unlinked")))
	must(store.Delete(t.Context(), a.prefix+"d/deleted"))
	must(store.Rename(t.Context(), a.prefix+"new", a.prefix+"d/replaced"))
	a.runShell("mkdir .txn/t; rm .txn/t/d/view; echo commit > .txn/t/.ctl")
	check(t, commitDirect(a.openDirect(""), func(tx *mountfs.Tx) { tx.Remove("d/direct") }))
	for _, key := range removedKeys {
		waitUntil(t, "the idle descriptor holds "+key, func() bool {
			info, err := store.Stat(t.Context(), key)
			return err == nil && clientwire.IsHeld(&info)
		})
	}
	for name, opened := range descriptors {
		expectRead(t, opened, int64(len(content)-10), 100, content[len(content)-10:]+name)
		expectLinkCount(t, opened, 0)
	}
	reader.expectNames("", "replaced")
	reader.expectContent("replaced", "new\n")
}

func TestDescriptorsFollowClientRenameAndDelete(t *testing.T) {
	a, b, store := startMounts(t)
	a.write("f", "old")
	writer, reader := a.open("f", unix.O_WRONLY|unix.O_SYNC), b.open("f", unix.O_RDONLY)
	must(store.Rename(t.Context(), a.prefix+"f", a.prefix+"new/g"))
	a.runShell("mv new renamed; printf other > f")
	writeAt(t, writer, 0, "O")
	b.expectContent("renamed/g", "Old")
	must(store.Delete(t.Context(), a.prefix+"renamed/g"))
	writeAt(t, writer, 1, "L")
	expectRead(t, reader, 0, 10, "OLd")
	b.expectContent("f", "other")
	b.expectNames("renamed", "")
}

func TestDescriptorKeepsFileOfDirectoryThatIsRenamedTwice(t *testing.T) {
	a, b, store := startMounts(t)
	a.runShell("mkdir d; printf old > d/f")
	path := b.enter("d/f")
	a.runShell("mv d e; printf er >> e/f")
	must(store.Delete(t.Context(), a.prefix+"e/f"))
	a.runShell("mv e g; mkdir d; printf other > d/f")
	path.expectContent("", "older")
}

func TestDescriptorsFollowAcrossCredentialPrefixes(t *testing.T) {
	a := startSiteMounts(t, 1)[0]
	a.runShell("mkdir d")
	wide, narrow := a.enter("d"), startRestrictedMount(t, a.prefix+"d/", false)
	for _, mounts := range [][2]*testMount{{wide, narrow}, {narrow, wide}} {
		mover, follower := mounts[0], mounts[1]
		mover.runShell("mkdir x; touch x/f")
		directory, opened := follower.enter("x"), follower.open("x/f", unix.O_RDWR|unix.O_APPEND|unix.O_SYNC)
		log := mover.open("x/f", unix.O_RDWR|unix.O_APPEND|unix.O_SYNC)
		var recordCount atomic.Int64
		stop := runUntilStopped(t, func() error {
			recordCount.Add(1)
			return getError(log.WriteString("x"))
		})
		t.Cleanup(stop)
		mover.rename("x", "y")
		mover.rename("y/f", "y/g")
		directory.expectNames("", "g")
		check(t, os.Remove(mover.getPath("y/g")))
		must(opened.WriteString("x"))
		stop()
		for _, descriptor := range []*os.File{opened, log} {
			expectRead(t, descriptor, 0, 1<<16, strings.Repeat("x", int(recordCount.Load())+1))
		}
	}
	a.write("d/exported", "old")
	exported := narrow.open("exported", unix.O_RDONLY)
	a.runShell("mv d/exported secret; printf secret >> secret")
	expectErrno(t, "read of a file that has left the prefix", getError(readAt(exported, 1, 10)), unix.ESTALE)
}
