package mount

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/mountfs"
)

func (m *testMount) tryOpen(name string, flags int) error {
	descriptor, err := unix.Open(m.getPath(name), flags|unix.O_NONBLOCK|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

func expectDenial(t *testing.T, operation string, actual error, isDenied bool) {
	t.Helper()
	if isDenied {
		expectErrno(t, operation, actual, unix.EACCES)
	} else if actual != nil {
		t.Errorf("%s: error = %v, expected none", operation, actual)
	}
}

func TestStickyDirectoryFollowsProtectionSettings(t *testing.T) {
	skipWithoutRoot(t)
	settings := t.TempDir()
	volume := startSiteMounts(t, 1, "-sysctl-directory", settings)[0]
	volume.runShell(`mkdir -m 1777 world; mkdir -m 1775 group; mkdir -m 777 plain; mkdir target; touch target/f
		for d in world group plain; do touch $d/file; mkfifo $d/fifo; ln -s ../target $d/link; chown -h 1000 $d/*; done
		ln -s ../target world/trusted; ln -s world/link indirect`)
	files := volume.openDirect("")
	for level := range 3 {
		for _, name := range []string{"protected_symlinks", "protected_regular", "protected_fifos"} {
			check(t, os.WriteFile(filepath.Join(settings, name), fmt.Appendln(nil, level), 0o644))
		}
		for _, m := range []*testMount{volume, volume.begin(fmt.Sprint(level))} {
			expectOpen := func(name string, flags int, isDenied bool) {
				operation := fmt.Sprintf("level %d: open %s with flags %#x", level, m.getPath(name), flags)
				expectDenial(t, operation, m.tryOpen(name, flags), isDenied)
			}
			for directory, minLevel := range map[string]int{"world": 1, "group": 2, "plain": 3} {
				for _, name := range []string{"/file", "/fifo"} {
					expectOpen(directory+name, unix.O_RDWR, false)
					expectOpen(directory+name, unix.O_RDWR|unix.O_CREAT, level >= minLevel)
				}
				expectOpen(directory+"/link", unix.O_RDONLY, level > 0 && directory == "world")
				expectOpen(directory+"/link/f", unix.O_RDWR|unix.O_CREAT|unix.O_NOFOLLOW, false)
				must(os.Readlink(m.getPath(directory + "/link")))
			}
			expectOpen("indirect", unix.O_RDONLY, level > 0)
			expectOpen("world/link", unix.O_CREAT|unix.O_NOFOLLOW, true)
			expectDenial(t, "stat through a link", getError(os.Stat(m.getPath("world/link"))), level > 0)
		}
		err := commitDirect(files, func(tx *mountfs.Tx) { tx.WriteFile("world/file", nil, 0o600) })
		expectDenial(t, "direct put", err, level > 0)
	}
	runAsUser(1000, func() {
		check(t, errors.Join(volume.tryOpen("world/link", 0), volume.tryOpen("world/trusted", 0)))
	})
	volume.rename("world/link", "plain/moved")
	check(t, volume.tryOpen("plain/moved", unix.O_RDONLY))
}

func TestModesOfFIFOsAndSocketsAreEnforced(t *testing.T) {
	skipWithoutRoot(t)
	m := startSiteMounts(t, 1)[0]
	listener := must(net.Listen("unix", m.getPath("socket")))
	defer listener.Close()
	m.runShell("mkfifo fifo")
	for mode, isDenied := range map[string]bool{"644": true, "646": false} {
		m.runShell("chmod " + mode + " fifo socket")
		runAsUser(1000, func() {
			require.ErrorIs(t, m.tryOpen("fifo", unix.O_RDONLY), map[bool]error{true: unix.EPERM}[isDenied], "read of a FIFO with mode %s", mode)
			expectDenial(t, "write to a FIFO with mode "+mode, m.tryOpen("fifo", unix.O_RDWR), isDenied)
			connection, err := net.Dial("unix", m.getPath("socket"))
			expectDenial(t, "connect to a socket with mode "+mode, err, isDenied)
			if err == nil {
				check(t, connection.Close())
			}
		})
	}
}

func TestConcurrentCreationByAnotherUserWidensNoAccess(t *testing.T) {
	skipWithoutRoot(t)
	a, b, _ := startMounts(t)
	defer unix.Umask(unix.Umask(0))
	for _, testCase := range []struct {
		name                  string
		flags                 int
		mode, otherMode       os.FileMode
		changesMode, isDenied bool
	}{
		{"shared", os.O_WRONLY, 0o666, 0o666, false, false},
		{"private", os.O_WRONLY, 0o600, 0o666, false, true},
		{"unreadable", os.O_RDWR, 0o666, 0o622, false, true},
		{"chmod", os.O_WRONLY, 0o666, 0o666, true, true},
	} {
		var created *os.File
		runAsUser(1000, func() {
			created = must(os.OpenFile(a.getPath(testCase.name), testCase.flags|os.O_CREATE|os.O_TRUNC, testCase.mode))
			if testCase.changesMode {
				check(t, created.Chmod(0o777))
			}
		})
		runAsUser(2000, func() { check(t, os.WriteFile(b.getPath(testCase.name), []byte("other"), testCase.otherMode)) })
		runAsUser(1000, func() { writeAt(t, created, 0, "first") })
		expectDenial(t, "close of "+testCase.name, created.Close(), testCase.isDenied)
		b.expectContent(testCase.name, map[bool]string{false: "first", true: "other"}[testCase.isDenied])
		b.expectAccess(testCase.name, fmt.Sprintf("%o:2000:2000", testCase.otherMode))
	}
}

func TestSpecialModeBitsMatchLocalDisk(t *testing.T) {
	skipWithoutRoot(t)
	const script = `mkdir -m 777 work; cd work; mkdir -m 3777 shared; chgrp 7 shared; touch shared/other
		for name in write truncate allocate chown chgrp chmod; do echo x > $name; chown 1000:7 $name; chmod 6777 $name; done
		chown 1001 chown
		setpriv --reuid=1000 --regid=1000 --clear-groups sh -c 'echo y >> write; truncate -s 1 truncate
			fallocate -l 9 allocate; chgrp 1000 chgrp; chmod 6755 chmod; mkdir shared/d; touch shared/f
			rm -f shared/other; mv -f shared/f shared/other; mv shared/other moved; true' 2> /dev/null
		stat -c %n:%a:%u:%g * shared/*`
	expected := (&testMount{t: t, directory: t.TempDir()}).runShell(script)
	if actual := startSiteMounts(t, 1)[0].runShell(script); actual != expected {
		t.Errorf("the mount has\n%s\nexpected\n%s", actual, expected)
	}
}
