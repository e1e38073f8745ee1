package mount

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestDescriptorsBesideRewriteMatchLocalDisk(t *testing.T) {
	mounted, local := startSiteMounts(t, 1)[0], &testMount{t: t, directory: t.TempDir()}
	for _, program := range []string{
		`r = o("rb"); w = o("wb"); w.write(b"fresh"); print(os.fstat(r.fileno()).st_size, r.read(2), r.read())`,
		`r = o("rb"); w = o("wb"); w.write(b"fresh"); os.sendfile(1, r.fileno(), 0, 5)`,
		`a = o("wb"); b = o("wb"); a.write(b"aaaa"); b.write(b"bb"); a.close(); b.close()`,
		`a = o("wb"); a.write(b"aaaa"); b = o("wb"); b.write(b"bb"); b.close(); a.close()`,
		`os.unlink("f"); a = o("wb"); b = o("wb"); a.write(b"aaaa"); b.write(b"bb"); a.close(); b.close()`,
		`a = o("ab"); w = o("wb"); w.write(b"W"); a.write(b"A"); a.close(); w.close()`,
		`w = o("wb"); w.write(b"W"); os.system("printf A >> f"); w.close()`,
		`subprocess.run("echo oooooooo; echo e >&2", shell=True, stdout=o("wb"), stderr=o("wb"))`,
	} {
		script := `echo original > f
			python3 -c 'import os, subprocess; o = lambda mode: open("f", mode, 0); ` + program + `'; cat f`
		actual, expected := mounted.runShell(script), local.runShell(script)
		if actual != expected {
			t.Errorf("%s gave %q, expected %q as on the local disk", program, actual, expected)
		}
	}
}

func TestRewritesOnOneThreadOfManyStayWhole(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	m := startSiteMounts(t, 1)[0]
	m.write("f", "old")
	reader := m.open("f", unix.O_RDONLY)
	first, second := m.open("f", unix.O_WRONLY|unix.O_TRUNC), m.open("f", unix.O_WRONLY|unix.O_TRUNC)
	writeAt(t, first, 0, "aaaa")
	writeAt(t, second, 0, "bb")
	expectRead(t, reader, 0, 10, "old")
	check(t, first.Close())
	check(t, second.Close())
	m.expectContent("f", "bb")
}
