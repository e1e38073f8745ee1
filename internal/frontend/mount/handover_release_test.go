package mount

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

func TestHandoverToAndFromPreviousReleaseKeepsState(t *testing.T) {
	previous, current := localclustertest.GetPreviousBinary(t), localclustertest.GetBinary(t)
	t.Run("Upgrade", func(t *testing.T) { checkHandoversKeepState(t, previous, current) })
	t.Run("Downgrade", func(t *testing.T) { checkHandoversKeepState(t, current, previous) })
	t.Run("UpgradeAndBack", func(t *testing.T) { checkHandoversKeepState(t, previous, current, previous) })
}

// checkHandoversKeepState builds state under the executable first, and uses it after a handover to each of successors.
func checkHandoversKeepState(t *testing.T, first string, successors ...string) {
	other := startSiteMounts(t, 1)[0]
	content := strings.Repeat("0123456789abcdef", 4<<10)
	for _, name := range []string{"mapped", "sent", "stated", "stable"} {
		other.write(name, content)
	}
	check(t, os.Mkdir(other.getPath("d"), 0o755))
	m := startMountProgram(t, first, "mount", "--config", sharedCluster.cluster.GetSiteOnlyConfigPath(1), "--prefix", other.prefix)

	// Each view has shown the times of a file. The empty mode is the release's default.
	views := map[string]*testMount{}
	for _, mode := range []string{"", "strict", "relaxed"} {
		views[mode] = m.begin("view-" + mode)
		if mode != "" {
			must(views[mode].open(controlName, unix.O_WRONLY).WriteString(mode))
		}
		must(os.Stat(views[mode].getPath("stated")))
		views[mode].write("result-"+mode, "x")
	}
	valid := m.begin("valid")
	must(os.Stat(valid.getPath("stable")))
	valid.write("result", "x")
	mapping := must(unix.Mmap(int(m.open("mapped", unix.O_RDONLY).Fd()), 0, len(content), unix.PROT_READ, unix.MAP_PRIVATE))
	defer func() { check(t, unix.Munmap(mapping)) }()
	require.Equal(t, content[:16], string(mapping[:16]))
	sent, directory, writer := m.open("sent", unix.O_RDONLY), m.open("d", unix.O_RDONLY), m.open("d/new", unix.O_WRONLY|unix.O_CREAT)
	require.Equal(t, content[:8192], must(readBySendfile(sent, 0, 8192)))
	writeAt(t, writer, 0, "before")

	for _, successor := range successors {
		check(t, HandOver(t.Context(), m.directory, successor))
	}

	require.Equal(t, content, string(mapping))
	transferCall(readBySendfile).expectContent(t, sent, 8192, content[8192:])
	writeAt(t, writer, 6, " after")
	check(t, errors.Join(writer.Close(), unix.Faccessat(int(directory.Fd()), "new", unix.R_OK, 0)))
	other.expectContent("d/new", "before after")
	other.patch("stated", 0, "x")
	expectErrno(t, "commit of the default view", views[""].commit(), unix.ECANCELED)
	expectErrno(t, "commit of the strict view", views["strict"].commit(), unix.ECANCELED)
	check(t, errors.Join(views["relaxed"].commit(), valid.commit()))
	other.expectContent("result-relaxed", "x")
	other.expectContent("result", "x")
}
