package security

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"os"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
)

const (
	// minSecretSize rejects a truncated file of one raw secret.
	minSecretSize = 32
	// maxSecretCount bounds the signatures that a node computes for an invalid capability.
	maxSecretCount = 2
	// All secrets share one PEM block, so that a file which is still being copied does not parse.
	secretsBlockType = "TIERSTORE SECRETS V1"
	stepHeader       = "Step"
	checksumHeader   = "Checksum"
)

// Secrets is the content of a secret file.
type Secrets struct {
	// Keys verify block capabilities, and the first signs them.
	Keys [][]byte
	// Step is the step of a rotation that wrote the file, or empty.
	Step string
}

// GenerateSecret returns a random secret, which is also a valid secret file.
func GenerateSecret() []byte { return []byte(rand.Text() + rand.Text()) }

func computeFingerprint(data []byte) string {
	digest := sha256.Sum256(append([]byte("tierstore secret fingerprint "), data...))
	return hex.EncodeToString(digest[:8])
}

// GetFingerprints identifies Keys, in order, without revealing them.
func (s *Secrets) GetFingerprints() (fingerprints []string) {
	for _, key := range s.Keys {
		fingerprints = append(fingerprints, computeFingerprint(key))
	}
	return fingerprints
}

// Encode returns the content of a secret file. Releases before protocol.V6 would take all of it for one secret.
func (s *Secrets) Encode() []byte {
	var lines []byte
	for _, key := range s.Keys {
		lines = append(hex.AppendEncode(lines, key), '\n')
	}
	headers := map[string]string{stepHeader: s.Step, checksumHeader: computeFingerprint(lines)}
	return pem.EncodeToMemory(&pem.Block{Type: secretsBlockType, Headers: headers, Bytes: lines})
}

// ParseSecrets reads the result of Secrets.Encode or of GenerateSecret. Its errors have no part of content.
func ParseSecrets(content []byte) (*Secrets, error) {
	if !bytes.Contains(content, []byte("-----")) {
		if len(content) < minSecretSize {
			return nil, fmt.Errorf("it has %d bytes, expected at least %d: %w", len(content), minSecretSize, object.ErrInvalid)
		}
		return &Secrets{Keys: [][]byte{content}}, nil
	}
	block, _ := pem.Decode(bytes.TrimPrefix(content, []byte("\ufeff")))
	if block == nil || block.Type != secretsBlockType || block.Headers[checksumHeader] != computeFingerprint(block.Bytes) {
		return nil, fmt.Errorf("it is truncated, damaged or not a PEM block of type %q: %w", secretsBlockType, object.ErrInvalid)
	}
	secrets := &Secrets{Step: block.Headers[stepHeader]}
	for line := range strings.FieldsSeq(string(block.Bytes)) {
		key, err := hex.DecodeString(line)
		if err != nil || len(key) < minSecretSize {
			return nil, fmt.Errorf("secret %d is not at least %d bytes in hexadecimal: %w", len(secrets.Keys)+1, minSecretSize, object.ErrInvalid)
		}
		secrets.Keys = append(secrets.Keys, key)
	}
	if count := len(secrets.Keys); count == 0 || count > maxSecretCount {
		return nil, fmt.Errorf("it has %d secrets, expected 1 to %d: %w", count, maxSecretCount, object.ErrInvalid)
	}
	return secrets, nil
}

// LoadSecrets reads the secret file at path.
func LoadSecrets(path string) (*Secrets, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	secrets, err := ParseSecrets(content)
	if err != nil {
		return nil, fmt.Errorf("secret_file %s: %w", path, err)
	}
	return secrets, nil
}
