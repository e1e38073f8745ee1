package mount

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// runBesideMount runs script once a mount has started under wrapper or has failed to. $pid is the
// wrapper's process, and $directory the mount point. It returns the output of both.
func runBesideMount(t *testing.T, prefix, wrapper, script string) string {
	if os.Geteuid() != 0 {
		t.Skip("changing capabilities and namespaces needs root")
	}
	const command = `directory=$3; coproc { exec $4 "$0" ` + mountArgument + ` -config "$1" -prefix "$2" "$3"; }
		pid=$!; read -r line <&"${COPROC[0]}" || exit 0
		eval "$5"; umount -l "$directory"; wait`
	configPath := getSharedCluster(t).GetSiteOnlyConfigPath(0)
	output, _ := exec.Command("bash", "-c", command, must(os.Executable()), configPath, prefix, t.TempDir(),
		wrapper, script).CombinedOutput()
	return string(output)
}

func TestMountThatCannotInspectCallersDoesNotStart(t *testing.T) {
	for wrapper, expected := range map[string]string{
		"setpriv --bounding-set=-sys_ptrace":                    "CAP_SYS_PTRACE is missing",
		"setpriv --bounding-set=-dac_override,-dac_read_search": "CAP_DAC_READ_SEARCH is missing",
		"unshare --pid --fork":                                  "/proc does not belong to this PID namespace",
	} {
		output := runBesideMount(t, t.Name(), wrapper, "echo started")
		if !strings.Contains(output, expected) || strings.Contains(output, "started") {
			t.Errorf("under %q the mount printed %q, expected only the error %q", wrapper, output, expected)
		}
	}
}

func TestCallerOutsidePIDNamespaceIsRefused(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "content")
	const script = `server=$(grep -sl "^PPid:.$pid$" /proc/[0-9]*/status | cut -d/ -f3)
		echo "outside: $(LC_ALL=C nsenter -t $server --mount cat "$directory/f" 2>&1 | sed 's/.*: //')"
		echo "inside: $(nsenter -t $server --mount --pid cat "$directory/f")"
		kill $server`
	output := runBesideMount(t, m.prefix, "unshare --pid --fork --mount-proc", script)
	for _, expected := range []string{"outside: Operation not permitted\n", "inside: content\n", "hostPID"} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output is %q, expected it to contain %q", output, expected)
		}
	}
}

// A file system over the caller's directory in the mount's /proc has the effect of hidepid.
func TestHiddenCallerGetsErrorsInsteadOfWrongResults(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("f", "content")
	const script = `nsenter -t $pid --mount python3 - "$directory/f" <<'END'
import errno, os, subprocess, sys
subprocess.check_call(["mount", "-t", "tmpfs", "none", f"/proc/{os.getpid()}"])
file, results = os.open(sys.argv[1], os.O_RDWR), []
for call in (lambda: os.pwritev(file, [b"x"], 0, os.RWF_APPEND), lambda: os.sendfile(os.pipe()[1], file, 0, 7),
             lambda: os.read(file, 100)):
    try:
        results.append(call())
    except OSError as error:
        results.append(errno.errorcode[error.errno])
print(*results)
END
		kill $pid`
	const expected = "EPERM EPERM b'content'\n"
	output := runBesideMount(t, m.prefix, "unshare --mount", script)
	if !strings.Contains(output, expected) {
		t.Errorf("the output is %q, expected it to contain %q", output, expected)
	}
	m.expectContent("f", "content")
}
