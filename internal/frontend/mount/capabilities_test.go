package mount

import (
	"os"
	"testing"
)

func TestPrivilegesFollowCapabilities(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing capabilities needs root")
	}
	mounted, _, _ := startMounts(t)
	local := &testMount{t: t, directory: t.TempDir()}
	const setup = `rm -rf work; mkdir -m 777 work; cd work; mkdir -m 700 private; mkdir -m 1777 sticky
		echo x | tee secret private/f sticky/f setuid own; chown -R 1000:1000 secret private sticky setuid
		chmod 600 secret; chmod 4777 setuid; chmod 0 own`
	const calls = `cd work; for call in "cat secret" "cat own" "cat private/f" "ls private" "touch private/new" \
		"truncate -s 1 secret" "chmod 600 secret" "chown 1000 secret" "rm -f sticky/f" \
		"cp /dev/null setuid" "test -u setuid" "test -r secret"; do
			if env $call >/dev/null 2>&1; then echo "$call: allowed"; else echo "$call: refused"; fi
		done`
	outputs := make(map[string]bool)
	wrappers := []string{
		"env",
		"setpriv --bounding-set=-all",
		"setpriv --bounding-set=-all,+dac_override",
		"setpriv --bounding-set=-all,+fowner,+chown,+fsetid",
		"setpriv --reuid=2000 --regid=2000 --clear-groups --inh-caps=+dac_read_search --ambient-caps=+dac_read_search",
		"unshare --map-root-user",
	}
	for _, wrapper := range wrappers {
		script := "(" + setup + "); chmod 777 .; " + wrapper + " bash -c '" + calls + "'"
		expected, actual := local.runShell(script), mounted.runShell(script)
		if actual != expected {
			t.Errorf("under %q the mount gave\n%s\nexpected, as on the local disk,\n%s", wrapper, actual, expected)
		}
		outputs[expected] = true
	}
	if len(outputs) != len(wrappers) {
		t.Errorf("%d wrappers gave only %d different results on the local disk", len(wrappers), len(outputs))
	}
}
