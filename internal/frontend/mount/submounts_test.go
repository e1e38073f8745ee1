package mount

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransferKeepsBindMountOnOtherFile(t *testing.T) {
	skipWithoutRoot(t)
	const transfer = `python3 -c 'import os; os.sendfile(1, os.open("asset", os.O_RDONLY), 0, 9)'`
	for _, order := range []string{"transfer first", "mount first"} {
		t.Run(order, func(t *testing.T) {
			m, source := startSiteMounts(t, 1)[0], filepath.Join(t.TempDir(), "config")
			check(t, os.WriteFile(source, []byte("bound\n"), 0o644))
			m.runShell("echo asset > asset; echo covered > config")
			if order == "transfer first" {
				m.runShell(transfer)
			}
			container := m.newShell("unshare --mount --propagation=slave sh -c 'mount --bind " + source + " config; cat config; read line; cat config; cat config'")
			input, output := must(container.StdinPipe()), bufio.NewReader(must(container.StdoutPipe()))
			check(t, container.Start())
			require.Equal(t, "bound\n", must(output.ReadString('\n')))
			time.Sleep(mountPointLifetime)
			require.Equal(t, "asset\ncovered\ncovered", m.runShell(transfer+"; cat config; cat config"))
			check(t, input.Close())
			require.Equal(t, "bound\nbound\n", string(must(io.ReadAll(output))))
			check(t, container.Wait())
		})
	}
}
