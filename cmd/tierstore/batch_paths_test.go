package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestBatchCommitsNoPathOfItsView(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a mount namespace needs root")
	}
	c, binary := localclustertest.Start(t, localcluster.Options{Mount: true}), localclustertest.GetBinary(t)
	local, remote := filepath.Join(c.GetMountPath(0), "d"), filepath.Join(c.GetMountPath(1), "d")
	require.NoError(t, os.Mkdir(local, 0o755))
	runBatch := func(launcher []string, script string) (string, error) {
		arguments := slices.Concat(launcher, []string{binary, "batch", "-C", local, "--", "sh", "-ec", script, local, remote})
		output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput()
		return string(output), err
	}
	requireContent := func(name, expected string) {
		content, err := os.ReadFile(filepath.Join(remote, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}

	output, err := runBatch(nil, `pwd -P > "$0/path"; test ! -e "$1/path"
		ln -s "$0/path" link; cat link > copy; ln -s /bin/sh shell; ./shell -c 'echo up > ../parent'; test ! -e "$1/../parent"`)
	require.NoError(t, err, output)
	requireContent("path", local+"\n")
	requireContent("copy", local+"\n")
	requireContent("../parent", "up\n")

	withoutMounts := []string{"setpriv", "--bounding-set", "-sys_admin"}
	for _, script := range []string{`pwd -P > stored || true`, `pwd -P | dd bs=7 of=stored`, `ln -s "$PWD/path" stored`} {
		output, err = runBatch(withoutMounts, script)
		require.Error(t, err, script)
		require.Contains(t, output, `nothing was committed: "d/stored" would contain the temporary path`, script)
		_, err = os.Lstat(filepath.Join(remote, "stored"))
		require.ErrorIs(t, err, os.ErrNotExist, script)
	}
	output, err = runBatch(withoutMounts, "echo plain > plain")
	require.NoError(t, err, output)
	requireContent("plain", "plain\n")

	for _, script := range []string{
		`echo x > "$0/absolute"`, `echo x >> "$0/plain"`, `rm "$0/plain"`, `mkdir "$0/absolute"`, `chmod 0 "$0/plain"`,
		`echo x > plain; cat "$0/plain"`,
	} {
		output, err = runBatch(withoutMounts, "echo x > relative; "+script)
		require.Error(t, err, script)
		require.Regexp(t, `Read-only file system|"d/plain" was changed, and then read by a path outside the transaction`, output, script)
		require.NoFileExists(t, filepath.Join(remote, "relative"), script)
		require.NoFileExists(t, filepath.Join(remote, "absolute"), script)
		requireContent("plain", "plain\n")
	}
	output, err = runBatch(withoutMounts, `cp "$0/plain" relative; echo changed > "$1/plain"`)
	require.ErrorContains(t, err, "exit status 75", output)
	output, err = runBatch(slices.Concat([]string{"sh", "-c", `exec "$@" > "$0"`, filepath.Join(local, "output")}, withoutMounts),
		`mkdir "$0/cache" 2> /dev/null || true; cp "$0/plain" relative; echo done >> /dev/stdout`)
	require.NoError(t, err, output)
	requireContent("relative", "changed\n")
	requireContent("output", "done\n")

	_, err = runBatch(withoutMounts, "pwd -P | base64 > encoded")
	expectedfailure.Run(t, "A batch without CAP_SYS_ADMIN stores its temporary path", func(t require.TestingT) { require.Error(t, err) })
}
