package backup

import (
	"bytes"
	"errors"
	"io"
	"os"
	"testing"
	"testing/iotest"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func encryptArchive(t *testing.T, archive []byte) ([]byte, []age.Identity) {
	identity, err := age.GenerateX25519Identity() //nolint:staticcheck // Users have such keys.
	require.NoError(t, err)
	var encrypted bytes.Buffer
	require.NoError(t, Encrypt(&encrypted, []age.Recipient{identity.Recipient()}, func(output io.Writer) error {
		_, err := output.Write(archive)
		return err
	}))
	return encrypted.Bytes(), []age.Identity{identity}
}

// newMarkedArchive returns a backup of several encrypted chunks, and the content of its object a/b.
func newMarkedArchive(t *testing.T) (archive, content []byte) {
	store, content := clienttest.New(t), bytes.Repeat([]byte("marker"), encryptedChunkSize)
	_, err := store.PutBytes(t.Context(), "a/b", content)
	require.NoError(t, err)
	var output bytes.Buffer
	_, err = Write(t.Context(), store, "", &output)
	require.NoError(t, err)
	return output.Bytes(), content
}

func TestEveryDamagedOrMissingEncryptedByteIsDetected(t *testing.T) {
	encrypted, identities := encryptArchive(t, newSmallArchive(t))
	for index := range encrypted {
		damaged := bytes.Clone(encrypted)
		damaged[index] ^= 3
		for _, input := range [][]byte{damaged, encrypted[:index]} {
			_, err := Verify(Decrypt(bytes.NewReader(input), identities))
			isExpected := errors.Is(err, clientcore.ErrCorrupt) || errors.Is(err, clientcore.ErrInvalid) || errors.Is(err, clientcore.ErrPermission)
			require.True(t, isExpected, "Verify(%d bytes, fault at offset %d) = %v", len(input), index, err)
		}
	}
}

func TestDecryptionErrorNamesItsCause(t *testing.T) {
	archive, _ := newMarkedArchive(t)
	encrypted, identities := encryptArchive(t, archive)
	_, otherIdentities := encryptArchive(t, nil)
	damaged := bytes.Clone(encrypted)
	damaged[2*encryptedChunkSize] ^= 1
	const sealedChunkSize = encryptedChunkSize + 16
	lastChunkOffset := len(encrypted) - len(archive)%encryptedChunkSize - 16
	for _, testCase := range []struct {
		name         string
		input        io.Reader
		identities   []age.Identity
		expectedErr  error
		expectedText string
	}{
		{"no key", bytes.NewReader(encrypted), nil, clientcore.ErrPermission, "--identity"},
		{"wrong key", bytes.NewReader(encrypted), otherIdentities, clientcore.ErrPermission, "none of the 1 given identities"},
		{"damaged chunk", bytes.NewReader(damaged), identities, clientcore.ErrCorrupt, "is damaged: cannot decrypt what follows byte 65536"},
		{"truncated header", bytes.NewReader(encrypted[:40]), identities, clientcore.ErrCorrupt, "truncated"},
		{"truncated chunk", bytes.NewReader(encrypted[:lastChunkOffset-100]), identities, clientcore.ErrCorrupt, "truncated"},
		{"missing chunks", bytes.NewReader(encrypted[:lastChunkOffset-sealedChunkSize]), identities, clientcore.ErrCorrupt, "truncated"},
		{"read error", io.MultiReader(bytes.NewReader(encrypted[:100000]), iotest.ErrReader(os.ErrClosed)), identities, os.ErrClosed, "closed"},
	} {
		_, err := Verify(Decrypt(testCase.input, testCase.identities))
		require.ErrorIs(t, err, testCase.expectedErr, testCase.name)
		require.ErrorContains(t, err, testCase.expectedText, testCase.name)
	}
}

func TestEncryptedBackupIsVerifiedAndThenRestored(t *testing.T) {
	archive, content := newMarkedArchive(t)
	encrypted, identities := encryptArchive(t, archive)
	require.NotContains(t, string(encrypted), "marker")
	for name, input := range map[string]io.Reader{
		"file": bytes.NewReader(encrypted), "pipe": bytes.NewBuffer(encrypted), "file that is not encrypted": bytes.NewReader(archive),
	} {
		store := clienttest.New(t)
		_, err := Restore(t.Context(), store, Decrypt(input, identities), Options{MayOverwrite: true})
		require.NoError(t, err, name)
		restored, err := store.Get(t.Context(), "a/b")
		require.NoError(t, err, name)
		require.Equal(t, content, restored.Data, name)
	}
}

func TestSpoolHasNoPlaintext(t *testing.T) {
	var r restorer
	_, err := r.writeSpool(func(output io.Writer) error {
		_, err := io.WriteString(output, "marker in the spool")
		return err
	})
	require.NoError(t, err)
	defer r.spool.Close()
	stored, err := io.ReadAll(io.NewSectionReader(r.spool, 0, maxBufferedSize))
	require.NoError(t, err)
	require.NotEmpty(t, stored)
	require.NotContains(t, string(stored), "marker")
}
