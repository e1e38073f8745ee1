// Package yamlfile reads and writes configuration files. Reading accepts CRLF
// and a byte-order mark, and rejects unknown keys.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"tierstore.example/tierstore/internal/object"
)

// Decode fills destination from the one YAML document in data.
func Decode(data []byte, destination any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(destination); errors.Is(err, io.EOF) {
		return fmt.Errorf("the file is empty: %w", object.ErrInvalid)
	} else if err != nil {
		return fmt.Errorf("%w: %w", err, object.ErrInvalid)
	}
	var extra any
	if err := decoder.Decode(&extra); extra != nil || err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("the file has content after its first YAML document: %w", object.ErrInvalid)
	}
	return nil
}

// Load fills destination from the file at path.
func Load(path string, destination any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := Decode(data, destination); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Save atomically replaces the file at path, readable by its owner only.
func Save(path string, source any) error {
	var buffer bytes.Buffer
	encoder := yaml.NewEncoder(&buffer)
	encoder.SetIndent(2)
	if err := encoder.Encode(source); err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return renameio.WriteFile(path, buffer.Bytes(), 0o600)
}

// ResolvePath interprets a relative path against the directory of the file that names it.
func ResolvePath(filePath, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(filePath), path)
}
