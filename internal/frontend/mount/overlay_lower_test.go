package mount

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestOverlayCopiesUpLowerFileWithOpenReader(t *testing.T) {
	skipWithoutRoot(t)
	a, b, _ := startMounts(t)
	check(t, os.Mkdir(a.getPath("lower"), 0o755))
	a.write("lower/f", "1")
	// The temporary directory may be on a file system that cannot hold an upper directory.
	local := t.TempDir()
	check(t, unix.Mount("tmpfs", local, "tmpfs", 0, ""))
	defer func() { check(t, unix.Unmount(local, unix.MNT_DETACH)) }()
	for _, name := range []string{"upper", "work", "merged"} {
		check(t, os.Mkdir(local+"/"+name, 0o755))
	}
	options := fmt.Sprintf("lowerdir=%s,upperdir=%s/upper,workdir=%s/work", b.getPath("lower"), local, local)
	if err := unix.Mount("overlay", local+"/merged", "overlay", 0, options); err != nil {
		t.Skipf("overlayfs is unavailable: %v", err)
	}
	defer func() { check(t, unix.Unmount(local+"/merged", unix.MNT_DETACH)) }()
	reader := must(unix.Open(local+"/merged/f", unix.O_RDONLY|unix.O_CLOEXEC, 0))
	writer, err := unix.Open(local+"/merged/f", unix.O_WRONLY|unix.O_APPEND|unix.O_CLOEXEC, 0)
	if err == nil {
		err = errors.Join(getError(unix.Write(writer, []byte("2"))), unix.Close(writer))
	}
	check(t, unix.Close(reader))
	expectedfailure.Run(t, "A lower file of an overlay gives ESTALE", func(t require.TestingT) { require.NoError(t, err) })
}
