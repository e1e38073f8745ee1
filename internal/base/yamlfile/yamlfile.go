// Package yamlfile reads and writes configuration files. Reading accepts CRLF,
// a byte-order mark and keys in any letter case, and rejects unknown keys.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"

	"github.com/google/renameio/v2/maybe"
	"go.yaml.in/yaml/v3"

	"tierstore.example/tierstore/internal/base/object"
)

// Decode fills destination from the one YAML document in data.
func Decode(data []byte, destination any) error {
	if err := decodeDocument(data, destination); err != nil {
		return fmt.Errorf("%w: %w", err, object.ErrInvalid)
	}
	return nil
}

func decodeDocument(data []byte, destination any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	var document, extra yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return errors.New("the file is empty")
	} else if err != nil {
		return fmt.Errorf("%w (YAML takes no tabs, no-break spaces or Markdown fences as layout)", err)
	}
	if err := decoder.Decode(&extra); !errors.Is(err, io.EOF) && (err != nil || extra.Content[0].ShortTag() != "!!null") {
		return errors.New("the file has more than one YAML document, or other content after its first")
	}
	if err := (schemaWalk{}).checkNode(document.Content[0], reflect.TypeOf(destination), "the file"); err != nil {
		return err
	}
	return document.Decode(destination)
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
	return maybe.WriteFile(path, buffer.Bytes(), 0o600)
}

// ResolvePath interprets a relative path against the directory of the file that names it.
func ResolvePath(filePath, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(filePath), path)
}
