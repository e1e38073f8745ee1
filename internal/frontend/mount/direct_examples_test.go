package mount

import (
	"bufio"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// installLibraries installs the Python and Node libraries without a registry, and returns a directory with copies
// of their tests and examples, which import the installed packages.
func installLibraries(t *testing.T) *testMount {
	for _, program := range []string{"python3", "node", "npm"} {
		skipWithoutProgram(t, program)
	}
	project := &testMount{t: t, directory: t.TempDir()}
	t.Setenv("PYTHONPATH", project.getPath("packages"))
	t.Setenv("PYTHONDONTWRITEBYTECODE", "1")
	project.runShell(fmt.Sprintf(`source=%q; cp "$source"/{examples/direct/*.{py,mjs},libraries/python/tests/*.py,libraries/node/test/*.mjs} .
		python3 -m pip install --quiet --no-index --no-cache-dir --disable-pip-version-check --target packages "$source/libraries/python" &
		npm install --silent --offline --install-links --no-audit --cache npm-cache --prefix . "$source/libraries/node"; wait $!
		test -f packages/tierstore/py.typed -a -f node_modules/tierstore/types/index.d.mts`, must(filepath.Abs("../../.."))))
	return project
}

func TestDirectLibraries(t *testing.T) {
	a, b, store := startMounts(t)
	project := installLibraries(t)

	t.Run("ExamplesSellEachSeatOnce", func(t *testing.T) {
		// The padding makes the first reads take several calls.
		a.runShell("mkdir bookings; printf %100000s 30 > free-seats")
		const script = `examples=%q; other=%q; {
			python3 "$examples/direct.py" . p{1..10} & python3 "$examples/direct.py" "$other" q{1..10} &
			node "$examples/direct.mjs" . m{1..10} & node "$examples/direct.mjs" "$other" n{1..10} & wait
			} | grep -o 'sold out' | wc -l; cat free-seats; sort -n bookings/* | diff - <(seq 30)`
		actual := a.runShell(fmt.Sprintf(script, project.directory, b.directory))
		require.Equal(t, "10\n0", actual, "the refusals and free seats after 40 requests for 30 seats")
	})

	t.Run("WatchExamplesPrintWholeTransactions", func(t *testing.T) {
		a.runShell("mkdir watched")
		var outputs []*bufio.Scanner
		for program, script := range map[string]string{"python3": "watch.py", "node": "watch.mjs"} {
			command := exec.Command(program, project.getPath(script), a.getPath("watched"))
			output := bufio.NewScanner(must(command.StdoutPipe()))
			check(t, command.Start())
			defer func() { _, _ = command.Process.Kill(), command.Wait() }()
			require.True(t, output.Scan() && strings.HasPrefix(output.Text(), "cursor "), "first line of %s", script)
			outputs = append(outputs, output)
		}
		paths := commitManyFiles(t, b.openDirect("watched"))
		for _, output := range outputs {
			for strings.HasPrefix(output.Text(), "cursor ") {
				output.Scan()
			}
			for _, path := range paths {
				require.Equal(t, "put "+path, output.Text())
				output.Scan()
			}
			require.Regexp(t, "^cursor ", output.Text())
		}
	})

	t.Run("MountOfPreviousReleaseNamesTheCause", func(t *testing.T) {
		const expected = "mount runs a release without this call"
		previous := startMountProgram(t, localclustertest.GetPreviousBinary(t), "mount", "--supervise=false",
			"--config", sharedCluster.cluster.GetSiteOnlyConfigPath(0), "--prefix", a.prefix)
		files := previous.openDirect("")
		for _, err := range []error{files.Mkdir("d", 0o755), getError(files.List(".")), getError(files.Watch(0))} {
			require.ErrorIs(t, err, errors.ErrUnsupported)
			require.ErrorContains(t, err, expected)
		}
		for _, script := range []string{
			`python3 -c 'import tierstore; tierstore.Directory(%q).make_directory("d")'`,
			`python3 -c 'import tierstore; tierstore.Directory(%q).list_directory()'`,
			`node -e 'import("tierstore").then(async ({ Directory }) => (await Directory.open(%q)).makeDirectory("d"))'`,
			`node -e 'import("tierstore").then(async ({ Directory }) => (await Directory.open(%q)).listDirectory())'`,
		} {
			output, err := project.newShell(fmt.Sprintf(script, previous.directory)).CombinedOutput()
			require.Error(t, err, script)
			require.Contains(t, string(output), expected, script)
		}
	})

	t.Setenv("FIRST_MOUNT", a.directory)
	t.Setenv("SECOND_MOUNT", b.directory)
	t.Setenv("READ_ONLY_MOUNT", startMount(t, sharedCluster.cluster.GetSiteOnlyConfigPath(0), "-prefix", a.prefix, "-read-only").directory)
	for language, script := range map[string]string{"Python": "python3 -m unittest test_directory", "Node": "node directory.test.mjs"} {
		t.Run(language, func(t *testing.T) {
			output, err := project.newShell(script).CombinedOutput()
			require.NoError(t, err, "%s", output)
			for suffix, expected := range map[string]time.Duration{"-hold": 15 * time.Minute, "-kept": 0} {
				ttl, _, err := store.GetRemainingTTL(t.Context(), new(must(store.Stat(t.Context(), a.prefix+language+suffix))))
				require.NoError(t, err)
				require.Equal(t, expected, ttl.Round(15*time.Minute), "TTL of %s", language+suffix)
			}
		})
	}
}
