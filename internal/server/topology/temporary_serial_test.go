package topology

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTemporaryFileOfKilledRotationIsNoSerial(t *testing.T) {
	d := must(generateText(sample, t.TempDir()))
	require.NoError(t, os.WriteFile(d.getPath(issuedDirectoryName, "b1", ".df8f123"), nil, 0o600))
	issued := must(d.GetCredential("b1"))
	require.Equal(t, []string{issued.Current.Serial}, issued.Serials)
}
