package topology

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

// removeNode changes the files as `cluster remove` does.
func removeNode(d *Deployment, name string) {
	issued := must(d.GetCredential(name))
	must(0, d.MarkRemoved(issued.Current.Node))
	must(0, d.RecordRevocation(issued))
}

func TestTopologyThatOmitsANodeChangesNothing(t *testing.T) {
	directory := t.TempDir()
	must(generateText(sample, directory))
	expected := must(os.ReadFile(filepath.Join(directory, membersFileName)))
	for omitted, text := range map[string]string{
		"c4": strings.Replace(sample, ", {host: c4}", "", 1), "b2": strings.Replace(sample, "host: b2", "host: b22", 1),
	} {
		_, err := generateText(text, directory)
		require.ErrorIs(t, err, object.ErrInvalid)
		require.ErrorContains(t, err, omitted)
		require.Equal(t, expected, must(os.ReadFile(filepath.Join(directory, membersFileName))))
	}
	require.Len(t, must(generateText(sample, directory)).GetNodes(), 10)
}

func TestNodeThatAnEarlierReleaseRetiredCanBeListedAgain(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, must(generateText(sample, directory)).MarkRemoved(10))
	require.Len(t, must(generateText(strings.Replace(sample, ", {host: c4}", "", 1), directory)).GetNodes(), 9)
	d := must(generateText(sample, directory))
	require.False(t, d.IsRemoved("c4"))
	require.Contains(t, must(d.Rotate("")), d.getCredentialPath("c4"))
}
