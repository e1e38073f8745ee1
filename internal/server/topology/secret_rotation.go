package topology

import (
	"fmt"
	"os"
	"path/filepath"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/security"
)

// The steps that replace the nodes' secret. The files of one step must reach every node before the next step.
const (
	// SecretAdd makes the nodes accept a new secret too.
	SecretAdd = "add"
	// SecretSwitch makes them sign with the new secret.
	SecretSwitch = "switch"
	// SecretRetire makes them refuse the previous secret.
	SecretRetire = "retire"
)

// LoadSecrets returns the secrets that every node must have.
func (d *Deployment) LoadSecrets() (*security.Secrets, error) {
	return security.LoadSecrets(d.getPath(secretFileName))
}

// GetNextSecretStep returns the only step that may follow the one that wrote secrets.
func GetNextSecretStep(secrets *security.Secrets) string {
	switch {
	case len(secrets.Keys) == 1:
		return SecretAdd
	case secrets.Step == SecretAdd:
		return SecretSwitch
	}
	return SecretRetire
}

// CheckSecretStep returns an error unless step is the next one after secrets.
func CheckSecretStep(secrets *security.Secrets, step string) error {
	if expected := GetNextSecretStep(secrets); step != expected {
		return fmt.Errorf("secret step is %q, expected %s as the next of %s, %s, %s: %w", step, expected, SecretAdd, SecretSwitch, SecretRetire, object.ErrInvalid)
	}
	return nil
}

// RotateSecret performs step, and returns the rewritten files of the nodes.
func (d *Deployment) RotateSecret(step string) (paths []string, _ error) {
	secrets, err := d.LoadSecrets()
	if err != nil {
		return nil, err
	}
	if err := CheckSecretStep(secrets, step); err != nil {
		return nil, err
	}
	switch secrets.Step = step; step {
	case SecretAdd:
		secrets.Keys = append(secrets.Keys, security.GenerateSecret())
	case SecretSwitch:
		secrets.Keys[0], secrets.Keys[1] = secrets.Keys[1], secrets.Keys[0]
	default:
		secrets.Keys = secrets.Keys[:1]
	}
	content := secrets.Encode()
	// The deployment's own file is first, because a node must never have a secret that it lacks. After a failure, init rewrites the others.
	if err := writePrivateFile(d.getPath(secretFileName), content); err != nil {
		return nil, err
	}
	for _, node := range d.GetNodes() {
		path := filepath.Join(d.GetNodeDirectory(node.Name), secretFileName)
		err := os.MkdirAll(filepath.Dir(path), 0o700)
		if err == nil {
			err = writePrivateFile(path, content)
		}
		if err != nil {
			return nil, fmt.Errorf("step %s is recorded; run `tierstore init` to write the remaining files of the nodes: %w", step, err)
		}
		paths = append(paths, path)
	}
	return paths, nil
}
