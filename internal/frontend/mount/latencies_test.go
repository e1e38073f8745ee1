package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLatenciesCountEveryRequestThatCommits(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	for _, name := range []string{"a", "b", "c"} {
		check(t, os.Mkdir(m.getPath(name), 0o755))
	}
	snapshot := must(ReadLatencies(m.directory))["mkdir"]
	require.EqualValues(t, 3, snapshot.GetCount())
	require.Positive(t, snapshot.Sum)
}
