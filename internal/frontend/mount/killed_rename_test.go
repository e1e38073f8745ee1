package mount

import (
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestKilledRenameDoesNotFailCloseOfNewFile(t *testing.T) {
	var hold atomic.Pointer[func()]
	m, _ := startMountsWithHold(t, object.Put, &hold)
	m.write("target", "old")
	resumeWriter := m.startJob(`exec python3 -uc '
import os
os.write(descriptor := os.open("source", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), b"new")
print(); input()
try: os.close(descriptor); print("closed")
except OSError as error: print(error)'`)
	held, released := make(chan struct{}), make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	hold.Store(new(func() {
		close(held)
		<-released
	}))
	renamer := exec.Command("mv", m.getPath("source"), m.getPath("target"))
	check(t, renamer.Start())
	<-held
	check(t, renamer.Process.Signal(unix.SIGKILL))
	require.Error(t, renamer.Wait())
	release()
	result := resumeWriter()
	expectedfailure.Run(t, "The close of a new file fails after a killed rename", func(t require.TestingT) { require.Equal(t, "closed\n", result) })
}
