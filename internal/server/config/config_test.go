package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

const minimalNode = "listen: ':7400'\ndata_directory: data\ncredential_file: /node.pem\nsecret_file: s\nmembers_file: m\n"

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestLoadNodeResolvesPathsAndDefaults(t *testing.T) {
	path := writeFile(t, minimalNode+"memory_limit: 8GiB\ndisk_cache: 0\ns3: {listen: ':1', tls_key_file: key}")
	node, err := LoadNode(path)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(filepath.Dir(path), "data"), node.DataDirectory)
	require.Equal(t, filepath.Join(filepath.Dir(path), "key"), node.S3.TLSKeyFile)
	require.Equal(t, "/node.pem", node.CredentialFile)
	require.EqualValues(t, 2<<30, node.GetMemoryCache())
	require.EqualValues(t, 256, node.GetLimits().MaxBufferMiB)
	require.Zero(t, node.GetDiskCache())
	require.EqualValues(t, 4<<30, new(Settings).GetDiskCache())
}

func TestLoadNodeNamesTheInvalidKey(t *testing.T) {
	for expected, text := range map[string]string{
		"memory_limit is 1MiB":   minimalNode + "memory_limit: 1MiB",
		"memory_cache is 3GiB":   minimalNode + "memory_cache: 3GiB",
		"MaxReads:-1":            minimalNode + "limits: {max_reads: -1}",
		`listen is "7400"`:       strings.Replace(minimalNode, ":7400", "7400", 1),
		"secret_file is missing": strings.Replace(minimalNode, "secret_file: s\n", "", 1),
	} {
		_, err := LoadNode(writeFile(t, text))
		require.ErrorIs(t, err, object.ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}

func TestOnlyADevelopmentNodeAcceptsFaultsAndMeasurementSwitches(t *testing.T) {
	for key, text := range map[string]string{
		"fault_table":              "fault_table: ../../faults",
		"disable_destage":          "storage: {disable_destage: true}",
		"disable_stampede_control": "storage: {disable_stampede_control: true}",
	} {
		path := writeFile(t, minimalNode+text)
		_, err := LoadNode(path)
		require.ErrorContains(t, err, key)
		_, err = LoadDevelopmentNode(path)
		require.NoError(t, err)
	}
	_, err := LoadNode(writeFile(t, minimalNode+"metadata: {disable_gates: true}"))
	require.NoError(t, err, "sites with slow links need this setting")
}

func TestLoadMembersChecksVersionIDsAndSites(t *testing.T) {
	const text = "version: 1\nnodes: [{id: 1, name: a, site: 2}, {id: 2, name: b, joined: true}]"
	members, err := LoadMembers(writeFile(t, text))
	require.NoError(t, err)
	initial := members.BuildMap(func(member *Member) bool { return !member.Joined })
	require.Equal(t, []cluster.Node{{ID: 1, Name: "a", Site: 2}}, initial.Nodes)
	for valid, invalid := range map[string]string{"version: 1": "version: 2", "id: 2": "id: 3", "site: 2": "site: 3"} {
		_, err := LoadMembers(writeFile(t, strings.Replace(text, valid, invalid, 1)))
		require.ErrorIs(t, err, object.ErrInvalid, invalid)
	}
}
