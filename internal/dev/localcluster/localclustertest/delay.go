package localclustertest

import (
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
)

// copyWithDelay forwards a stream with half of a round trip between sites.
func copyWithDelay(target, source net.Conn) {
	const delay = 15 * time.Millisecond
	type chunk struct {
		dueAt time.Time
		data  []byte
	}
	chunks := make(chan chunk, 1024)
	defer close(chunks)
	go func() {
		defer target.Close()
		for next := range chunks {
			time.Sleep(time.Until(next.dueAt))
			_, _ = target.Write(next.data)
		}
	}()
	buffer := make([]byte, 64<<10)
	for {
		length, err := source.Read(buffer)
		if err != nil {
			return
		}
		chunks <- chunk{time.Now().Add(delay), slices.Clone(buffer[:length])}
	}
}

func runDelayProxy(listener net.Listener, address string) {
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		dialed, err := net.Dial("tcp", address)
		if err != nil {
			_ = accepted.Close()
			continue
		}
		go copyWithDelay(dialed, accepted)
		go copyWithDelay(accepted, dialed)
	}
}

// WriteDelayedConfig returns the path of a configuration for a client in site that reaches the
// other sites through proxies. A local cluster delays only the links between its nodes.
func WriteDelayedConfig(t testing.TB, cluster *localcluster.Cluster, site int) string {
	path := cluster.GetClientConfigPath(site)
	var replacements []string
	for _, node := range cluster.Nodes {
		if node.Site != site {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			t.Cleanup(func() { _ = listener.Close() })
			go runDelayProxy(listener, node.Address)
			replacements = append(replacements, node.Address, listener.Addr().String())
		}
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	text := strings.NewReplacer(replacements...).Replace(string(content))
	require.NoError(t, os.WriteFile(path+".delayed", []byte(text), 0o600))
	return path + ".delayed"
}
