package csi

import (
	"os"
	"path/filepath"
	"testing"
)

func TestSocketAdmitsOnlyItsOwner(t *testing.T) {
	path := filepath.Join(t.TempDir(), "csi.sock")
	listener, err := listenUnix(path)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("Stat(%s) = %+v, %v, expected mode 0600", path, info, err)
	}
}
