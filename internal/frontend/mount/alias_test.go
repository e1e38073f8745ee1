package mount

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

func TestKeysThatAreNoPathCanBeCopiedAndRemoved(t *testing.T) {
	a, b, store := startMounts(t)
	long := strings.Repeat("é", 150)
	keys := []string{
		"clash", "clash/file", "/file", "//file", ".", "../file", "zero\x00", "zero\x00/file", long + "1", long + "2", long + "/file",
	}
	for _, removal := range []string{"rm -r d", "mkdir .txn/t; rm -r .txn/t/d; echo commit > .txn/t/.ctl"} {
		var expected []string
		for index, key := range keys {
			expected = append(expected, fmt.Sprint(index))
			must(store.PutBytes(t.Context(), a.prefix+"d/"+key, fmt.Appendln(nil, index)))
		}
		contents := a.runShell("cp -r d copy; find copy -type f -exec cat {} + | sort -n; rm -r copy")
		require.Equal(t, expected, strings.Fields(contents))
		b.runShell(removal)
		require.Empty(t, must(store.List(t.Context(), clientcore.ListRequest{Prefix: a.prefix, After: a.prefix})).Entries)
	}
}

func TestAliasCanBeWrittenAndRenamed(t *testing.T) {
	a, b, store := startMounts(t)
	for _, key := range []string{"/reports/b", ".txn", "x", "x/y"} {
		must(store.PutBytes(t.Context(), a.prefix+key, []byte(key)))
	}
	a.expectNames("", "%key=%2F %key=.txn %key=x%2F x")
	a.expectAbsent("%key=x")
	a.expectAbsent("%key=%2Freports%2F")
	a.write("%key=%2F/reports/b", "changed")
	a.runShell("mv %key=%2F root; mv %key=.txn file; mv %key=x%2F directory")
	b.expectNames("", "directory file root x")
	b.expectContent("root/reports/b", "changed")
	b.expectContent("directory/y", "x/y")
}
