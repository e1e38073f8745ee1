package mount

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func TestStoppingMountKeepsUnlinkedFileThatIsOpenElsewhere(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("printf record > f; printf own > g")
	reader := b.open("f", unix.O_RDONLY)
	// While it is stopped, the reader's mount cannot add its hold.
	b.pauseProcess()
	a.runShell("rm f g")
	check(t, a.process.Signal(unix.SIGTERM))
	var exit unix.Siginfo
	check(t, unix.Waitid(unix.P_PID, a.process.Pid, &exit, unix.WEXITED|unix.WNOWAIT, nil))
	check(t, b.process.Signal(unix.SIGCONT))
	expectRead(t, reader, 0, 10, "record")
}

func TestEachOfManyUnlinkedOpenFilesGetsItsHold(t *testing.T) {
	const fileCount = 1000
	a, b, store := startMounts(t)
	var puts, deletions []clientcore.Mutation
	for index := range fileCount {
		key := fmt.Sprint(a.prefix, "d/", index)
		puts, deletions = append(puts, clientcore.Put(key, clientcore.Bytes([]byte(filepath.Base(key))))), append(deletions, clientcore.Delete(key))
	}
	must(store.Apply(t.Context(), puts...))
	var readers []*os.File
	var removedFiles []clientcore.ReadRequest
	for index := range fileCount {
		readers = append(readers, b.open(fmt.Sprint("d/", index), unix.O_RDONLY))
		fileID := must(store.Stat(t.Context(), puts[index].GetKey())).FileID
		removedFiles = append(removedFiles, clientcore.ReadRequest{Key: clientwire.GetFileIDKey(object.RemovedPrefix, "", fileID)})
	}
	must(store.Apply(t.Context(), deletions...))
	waitUntil(t, "the idle descriptors hold every file", func() bool {
		for _, result := range must(store.ReadMany(t.Context(), removedFiles...)) {
			if !clientwire.IsHeld(&result.Info) {
				return false
			}
		}
		return true
	})
	for index, reader := range readers {
		expectRead(t, reader, 0, 10, fmt.Sprint(index))
	}
}
