package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/audit"
	"tierstore.example/tierstore/internal/base/audit/audittest"
	"tierstore.example/tierstore/internal/dev/localcluster"
)

// awaitAuditRecord repeats the command of arguments, whose outcome does not matter, until a node has a record that starts with expected.
func awaitAuditRecord(t *testing.T, c *localcluster.Cluster, category audit.Category, expected string, arguments ...string) {
	waitUntil(t, "a node records "+expected, func() error {
		var records []string
		for _, node := range c.Nodes {
			directory := filepath.Join(c.GetDataDirectory(node.Name), "audit")
			records = append(records, audittest.ReadRecords(t, directory, category, "action", "credential", "remote", "result")...)
		}
		if slices.ContainsFunc(records, func(record string) bool { return strings.HasPrefix(record, expected) }) {
			return nil
		}
		output, _ := tryCommand(t, arguments...)
		return fmt.Errorf("the records are %q, and %q prints %q", records, arguments, output)
	})
}

func checkAuditLog(t *testing.T, c *localcluster.Cluster) {
	awaitAuditRecord(t, c, audit.Administration, "replace secrets|||ok", "version")
	configPath := runCommand(t, "credential", "create", "--dir", c.Directory, "audited", "--prefix", "own/")
	awaitAuditRecord(t, c, audit.Refusals, `read|audited|127.0.0.1|key "foreign" is outside`, "get", "--config", configPath, "foreign")
	awaitAuditRecord(t, c, audit.Refusals, "get cluster status|audited|127.0.0.1|", "status", "--config", configPath)

	// The revocation deletes the credential's file.
	credentialPath := strings.TrimSuffix(configPath, ".yaml") + ".pem"
	configuration, credential := readFile(t, configPath), readFile(t, credentialPath)
	copiedPath := filepath.Join(t.TempDir(), filepath.Base(configPath))
	require.NoError(t, os.WriteFile(copiedPath, configuration, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(copiedPath), filepath.Base(credentialPath)), credential, 0o600))
	awaitAuditRecord(t, c, audit.Administration, "revoke certificates|admin|127.0.0.1|ok", "credential", "revoke", "--dir", c.Directory, "audited")
	awaitAuditRecord(t, c, audit.Refusals, "connect|audited|127.0.0.1|", "get", "--config", copiedPath, "own/key")
}
