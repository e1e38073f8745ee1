package mount

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/handoverformat"
)

// restartableMount starts one mount after another at one path.
type restartableMount struct {
	*testMount
	configPath, recordDirectory string
	flags                       []string
}

// forEachRestart calls run for a planned restart of a supervised mount, and for the kill of an unsupervised one.
func forEachRestart(t *testing.T, run func(t *testing.T, m *restartableMount, restart func())) {
	for signal, flags := range map[unix.Signal][]string{unix.SIGTERM: {"-supervise"}, unix.SIGKILL: nil} {
		t.Run(unix.SignalName(signal), func(t *testing.T) {
			m := &restartableMount{configPath: clienttest.Start(t, clienttest.Options{}).WriteConfig(0), recordDirectory: t.TempDir()}
			m.flags = append([]string{"-control-socket", filepath.Join(m.recordDirectory, "s")}, flags...)
			m.testMount = startMount(t, m.configPath, m.flags...)
			run(t, m, func() { m.restart(signal) })
		})
	}
}

func (m *restartableMount) restart(signal unix.Signal) {
	check(m.t, m.process.Signal(signal))
	m.waitForExit()
	m.startSuccessor()
}

func (m *restartableMount) startSuccessor() {
	command := exec.Command("/proc/self/exe", append(append([]string{mountArgument, "-config", m.configPath}, m.flags...), m.directory)...)
	command.Stderr, command.SysProcAttr = os.Stderr, &unix.SysProcAttr{Pdeathsig: unix.SIGTERM}
	output := must(command.StdoutPipe())
	check(m.t, command.Start())
	m.t.Cleanup(func() { _, _ = command.Process.Signal(unix.SIGTERM), command.Wait() })
	must(bufio.NewReader(output).ReadString('\n'))
	m.process, m.waitForExit = command.Process, func() int {
		_ = command.Wait()
		return command.ProcessState.ExitCode()
	}
}

// replaceWorkers has a crash and a handover continue the records, if m has a supervisor.
func (m *restartableMount) replaceWorkers() {
	if must(ReadStatistics(m.directory)).ControlSocket != "" {
		m.crashWorker()
		m.handOver()
	}
}

func TestRestartedMountFencesHolderUntilItsClose(t *testing.T) {
	forEachRestart(t, func(t *testing.T, m *restartableMount, restart func()) {
		m.runShell("touch lock freed; printf free > seat")
		holder, freed := m.open("lock", unix.O_RDONLY), m.open("freed", unix.O_RDWR)
		check(t, flock(freed, unix.LOCK_EX))
		check(t, flock(holder, unix.LOCK_EX))
		check(t, flock(freed, unix.LOCK_UN))
		m.replaceWorkers()
		for range 2 {
			restart()
			expectErrno(t, "write after a restart", os.WriteFile(m.getPath("seat"), []byte("sold"), 0), unix.ENOLCK)
			m.replaceWorkers()
			expectErrno(t, "read after a restart", getError(os.ReadFile(m.getPath("seat"))), unix.ENOLCK)
		}
		require.Len(t, must(ReadStatistics(m.directory)).LostLocks, 1)
		if must(ReadStatistics(m.directory)).ControlSocket != "" {
			require.ErrorContains(t, m.handOverToProgram(newSuccessorScript(handoverformat.V2)), "would not fence")
		}
		_ = holder.Close()
		m.expectContent("seat", "free")
		require.Empty(t, must(filepath.Glob(m.recordDirectory+"/*.locks")))
	})
}

func TestRestartedMountFencesHolderThatHasJoinedOtherCreator(t *testing.T) {
	forEachRestart(t, func(t *testing.T, m *restartableMount, restart func()) {
		other := startMount(t, m.configPath)
		holder := m.open("lock", unix.O_RDWR|unix.O_CREAT)
		check(t, other.open("lock", unix.O_RDWR|unix.O_CREAT|unix.O_EXCL).Close())
		check(t, flock(holder, unix.LOCK_EX))
		restart()
		expectErrno(t, "mkdir after a restart", os.Mkdir(m.getPath("d"), 0o755), unix.ENOLCK)
	})
}

func TestRestartedMountKeepsOutcomesOfViews(t *testing.T) {
	forEachRestart(t, func(t *testing.T, m *restartableMount, restart func()) {
		m.runShell("cd .txn; mkdir open committed removed; rmdir removed; echo 1 > committed/f; echo commit > committed/.ctl")
		outcome := string(must(os.ReadFile(m.getPath(".txn/committed/.ctl"))))
		m.replaceWorkers()
		m.runShell("mkdir .txn/later; echo sold > .txn/later/seat")
		for range 2 {
			restart()
			m.expectNames(".txn", "committed later open")
			expectErrno(t, "mkdir -p in a view", os.MkdirAll(m.getPath(".txn/later/bookings"), 0o755), unix.ECANCELED)
			m.expectContent(".txn/committed/.ctl", outcome)
		}
		m.runShell("rmdir .txn/*")
		restart()
		m.expectNames(".txn", "")
	})
}

func TestRestartedMountFencesHolderWithOnlyMapping(t *testing.T) {
	forEachRestart(t, func(t *testing.T, m *restartableMount, restart func()) {
		m.write("lock", "content")
		holder := m.open("lock", unix.O_RDONLY)
		check(t, flock(holder, unix.LOCK_EX))
		mapping := must(unix.Mmap(int(holder.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE))
		check(t, holder.Close())
		restart()
		err := os.Mkdir(m.getPath("d"), 0o755)
		check(t, unix.Munmap(mapping))
		expectErrno(t, "mkdir after a restart", err, unix.ENOLCK)
		check(t, os.Mkdir(m.getPath("d"), 0o755))
	})
}

func TestOtherProcessKeepsNoFenceOfProcessLock(t *testing.T) {
	forEachRestart(t, func(t *testing.T, m *restartableMount, restart func()) {
		m.write("lock", "")
		m.open("lock", unix.O_RDWR)
		resume := m.startJob(`exec python3 -uc '
import fcntl, os
fcntl.lockf(lock := os.open("lock", os.O_RDWR), fcntl.LOCK_SH)
print(); input()
os.closerange(lock, lock + 1); print(); input()'`)
		restart()
		expectErrno(t, "mkdir after a restart", os.Mkdir(m.getPath("d"), 0o755), unix.ENOLCK)
		require.Equal(t, "\n", resume())
		check(t, os.Mkdir(m.getPath("d"), 0o755))
	})
}

func TestReplacedMountGrantsNoLockAndKeepsItsSuccessor(t *testing.T) {
	skipWithoutRoot(t)
	forEachRestart(t, func(t *testing.T, m *restartableMount, _ func()) {
		m.write("lock", "content")
		opened, detached := m.open("lock", unix.O_RDWR), *m.testMount
		check(t, unix.Unmount(m.directory, unix.MNT_DETACH))
		check(t, flock(opened, unix.LOCK_EX))
		check(t, flock(opened, unix.LOCK_UN))
		m.startSuccessor()
		expectErrno(t, "lock on the detached mount", flock(opened, unix.LOCK_EX), unix.ENOLCK)
		check(t, detached.process.Signal(unix.SIGTERM))
		require.Zero(t, detached.waitForExit())
		m.expectContent("lock", "content")
	})
}
