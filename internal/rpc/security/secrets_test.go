package security_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/security"
)

var sampleSecrets = &security.Secrets{Keys: [][]byte{bytes.Repeat([]byte("a\n"), 20), bytes.Repeat([]byte("b"), 52)}, Step: "add"}

func TestSecretFileAsPeopleSaveIt(t *testing.T) {
	encoded := sampleSecrets.Encode()
	for name, content := range map[string][]byte{
		"unchanged": encoded, "byte-order mark": append([]byte("\ufeff"), encoded...), "CRLF": bytes.ReplaceAll(encoded, []byte("\n"), []byte("\r\n")),
	} {
		actual, err := security.ParseSecrets(content)
		require.NoError(t, err, name)
		require.Equal(t, sampleSecrets, actual, name)
	}
	raw, err := security.ParseSecrets(sampleSecrets.Keys[0])
	require.NoError(t, err)
	require.Equal(t, sampleSecrets.Keys[:1], raw.Keys, "earlier releases sign with the whole file")
}

func TestIncompleteOrDamagedSecretFileGivesNoOtherSecret(t *testing.T) {
	encoded := sampleSecrets.Encode()
	for index := range encoded {
		damaged := bytes.Clone(encoded)
		damaged[index] ^= 1
		for _, content := range [][]byte{damaged, encoded[:index]} {
			if actual, err := security.ParseSecrets(content); err == nil {
				require.Equal(t, sampleSecrets.Keys, actual.Keys, "%d bytes, fault at offset %d", len(content), index)
			} else {
				require.ErrorIs(t, err, object.ErrInvalid)
			}
		}
	}
}

func FuzzParseSecrets(f *testing.F) {
	f.Add(sampleSecrets.Encode())
	f.Fuzz(func(t *testing.T, content []byte) {
		if secrets, err := security.ParseSecrets(content); err == nil {
			require.NotEmpty(t, secrets.Keys)
		}
	})
}
