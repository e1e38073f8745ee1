package topology

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestInterruptedAuthorityStepBlocksTheNext(t *testing.T) {
	for _, name := range []string{"c4", clientName} {
		directory := t.TempDir()
		path := must(generateText(sample, directory)).getCredentialPath(name)
		rotate := func(step string) error {
			_, err := must(Open(directory)).Rotate(step)
			return err
		}
		steps := []string{AuthorityAdd, AuthoritySwitch, AuthorityRetire}
		for index, next := range steps[1:] {
			// The step ends before it reaches path.
			previous := must(os.ReadFile(path))
			require.NoError(t, rotate(steps[index]))
			require.NoError(t, os.WriteFile(path, previous, 0o600))
			err := rotate(next)
			require.ErrorIs(t, err, object.ErrConflict, "step %s", next)
			require.ErrorContains(t, err, path)
			require.NoError(t, rotate(""))
		}
		require.NoError(t, rotate(AuthorityRetire))
	}
}

func TestAuthorityIsAddedOnlyOnceItIsTrusted(t *testing.T) {
	directory := t.TempDir()
	d := must(generateText(sample, directory))
	trusted := must(os.ReadFile(d.getPath(trustFileName)))
	require.NoError(t, d.advanceAuthority(AuthorityAdd))
	require.NoError(t, os.WriteFile(d.getPath(trustFileName), trusted, 0o600))
	_, err := must(Open(directory)).Rotate(AuthoritySwitch)
	require.ErrorIs(t, err, object.ErrInvalid)
	for _, step := range []string{AuthorityAdd, AuthoritySwitch, AuthorityRetire} {
		must(must(Open(directory)).Rotate(step))
	}
}
