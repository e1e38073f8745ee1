package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
)

const (
	// BootstrapFileName is the file, beside a node's member list, that holds a BootstrapToken.
	BootstrapFileName     = "bootstrap.yaml"
	bootstrapTokenVersion = 1
)

// BootstrapToken refers to an empty file whose deletion permits one bootstrap. That file is not
// among a node's files and no copy of it is valid, so neither a reinstallation nor a restore brings it back.
type BootstrapToken struct {
	Version int `yaml:"version"`
	// Path is absolute.
	Path string `yaml:"token_file"`
	// Identity is the file's diskio.GetFileIdentity.
	Identity uint64 `yaml:"token_identity"`
}

func getFileIdentity(path string) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return diskio.GetFileIdentity(file.Fd())
}

// CreateBootstrapToken creates the file of a token at path, unless it exists.
func CreateBootstrapToken(path string) (token *BootstrapToken, err error) {
	token = &BootstrapToken{Version: bootstrapTokenVersion}
	token.Path, err = filepath.Abs(path)
	if err == nil {
		err = os.WriteFile(path, nil, 0o600)
	}
	if err == nil {
		token.Identity, err = getFileIdentity(path)
	}
	return token, err
}

// LoadBootstrapToken reads the token in a node's configuration directory. It fails unless the token's file exists on this host.
func LoadBootstrapToken(directory string) (*BootstrapToken, error) {
	token, path := new(BootstrapToken), filepath.Join(directory, BootstrapFileName)
	if err := yamlfile.Load(path, token); err != nil {
		return nil, err
	}
	if token.Version != bootstrapTokenVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d: %w", path, token.Version, bootstrapTokenVersion, object.ErrInvalid)
	}
	return token, token.checkIdentity()
}

func (t *BootstrapToken) checkIdentity() error {
	identity, err := getFileIdentity(t.Path)
	if err == nil && identity != t.Identity {
		return fmt.Errorf("token_file %s is a copy: it has identity %d, expected %d: %w", t.Path, identity, t.Identity, object.ErrInvalid)
	}
	return err
}

// Consume durably deletes the token's file. It succeeds at most once.
func (t *BootstrapToken) Consume() error {
	if err := t.checkIdentity(); err != nil {
		return err
	}
	return errors.Join(os.Remove(t.Path), diskio.SyncDirectory(vfs.Default, filepath.Dir(t.Path)))
}
