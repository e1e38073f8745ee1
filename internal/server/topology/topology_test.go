package topology

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/rpc/clientconfig"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/server/config"
)

const sample = `name: test
settings: {memory_limit: 2 GiB, disk_cache: 0}
sites:
  - nodes: [{host: a1}, {host: a2}, {host: a3}]
  - nodes: [{host: b1}, {host: b2}, {host: b3}]
  - nodes: [{host: c1}, {host: c2}, {host: c3}, {host: c4}]
`

func generateText(text, directory string) (*Deployment, error) {
	topology := new(Topology)
	if err := yamlfile.Decode([]byte(text), topology); err != nil {
		return nil, err
	}
	return Generate(topology, directory)
}

// must returns value, and fails the test with a panic if err is not nil.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestGeneratedFilesLoadAndArePrivate(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "deployment")
	d := must(generateText(sample, directory))
	node := must(config.LoadNode(d.GetNodeConfigPath("c4")))
	credential := must(security.LoadIdentity(node.CredentialFile)).GetCredential()
	member := must(config.LoadMembers(node.MembersFile)).Nodes[9]
	if node.Listen != "c4:7400" || node.GetMemoryLimit() != 2<<30 || node.GetDiskCache() != 0 || credential.Node != 10 || credential.Site != 2 || member.Metadata {
		t.Errorf("node c4 has configuration %+v, credential %+v and entry %+v", node, credential, member)
	}
	client := must(clientconfig.Load(d.GetClientConfigPath(1)))
	if client.Site != 1 || len(client.Nodes) != 10 || must(security.LoadIdentity(client.CredentialFile)).GetCredential().Admin {
		t.Errorf("client configuration = %+v, expected site 1, 10 nodes and no administration", client)
	}
	authorityKey := strings.Split(string(d.authority.Bundle), "BEGIN PRIVATE KEY")[1]
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if mode := must(entry.Info()).Mode(); mode&0o077 != 0 {
			t.Errorf("%s has mode %v, expected access for its owner only", path, mode)
		}
		if !entry.IsDir() && entry.Name() != authorityFileName && strings.Contains(string(must(os.ReadFile(path))), authorityKey) {
			t.Errorf("%s contains the authority's key", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestUnsafeTopologiesAreRefused(t *testing.T) {
	for _, testCase := range []struct{ old, replacement, expected string }{
		{"  - nodes: [{host: b1}, {host: b2}, {host: b3}]\n", "", "has 2 sites"},
		{", {host: b3}", "", "site 1 has 2 metadata nodes"},
		{"host: b3", "host: b3, metadata: false", "site 1 has 2 metadata nodes"},
		{"host: b3", "host: A1, port: 8000", "share host a1"},
		{"host: b3", "host: b3, name: a1", "share name a1"},
		{"host: b3", "host: b3, name: ../x", `name "../x"`},
		{"host: b3", "host: 'b3:7400'", "not a host name"},
		{"host: b3", "host: b3, port: 70000", "port is 70000"},
		{"host: b3", "hots: b3", "hots"},
		{"host: b3", "host: 0.0.0.0", "set listen_host"},
		{"host: b3", "host: '10.0.0.[255-256]'", `host "10.0.0.256"`},
		{"host: b3", "host: 'b[9-3]'", "range 9 to 3"},
		{"host: b3", "host: 'b[3-99999]'", "range 3 to 99999"},
		{"host: b3", "host: 'b[2-3]'", "share host b2"},
		{"host: b3", "host: 'b[3-4]', name: x", "share name x"},
		{"host: b3", "host: b3, processes: 2", "the nodes of sites[1].nodes[2] share host b3"},
		{"host: b3", "host: b3, processes: -1", "processes is -1"},
		{"host: b3", "host: b3, settings: {metadata: {partitions: 7}}", "sites[1].nodes[2] has metadata.partitions=7"},
		{"disk_cache: 0", "storage: {disable_destage: true}", "delete storage.disable_destage"},
		{"name: test", "data_directory: ~/data", "are not expanded"},
		{"name: test", "data_directory: $HOME/data", "are not expanded"},
		{"name: test", "data_directory: /disk1,/disk2", "a node has one directory"},
		{"host: b3", "host: b3, data_directory: /disk1 /disk2", "a node has one directory"},
		{"disk_cache: 0", "memory_cache: 2GiB", "memory_cache is 2GiB"},
	} {
		directory := filepath.Join(t.TempDir(), "deployment")
		_, err := generateText(strings.Replace(sample, testCase.old, testCase.replacement, 1), directory)
		if !errors.Is(err, object.ErrInvalid) || !strings.Contains(err.Error(), testCase.expected) || !isMissing(directory) {
			t.Errorf("with %q: Generate = %v, expected ErrInvalid with %q and no files", testCase.replacement, err, testCase.expected)
		}
	}
}

func TestRangesAndProcessesExpandToNodes(t *testing.T) {
	d := must(generateText(`allow_shared_hosts: true
listen_host: 0.0.0.0
sites:
  - nodes: [{host: "A[08-11].east"}]
  - nodes: [{host: "10.1.0.[9-11]"}]
  - nodes: [{host: "c[1-3]", processes: 2}]
`, t.TempDir()))
	var actual []string
	for _, node := range d.GetNodes() {
		actual = append(actual, fmt.Sprint(node.Site, " ", node.Address, " ", node.Metadata))
	}
	expected := []string{
		"0 a08.east:7400 true", "0 a09.east:7400 true", "0 a10.east:7400 true", "0 a11.east:7400 false",
		"1 10.1.0.9:7400 true", "1 10.1.0.10:7400 true", "1 10.1.0.11:7400 true",
		"2 c1:7400 true", "2 c1:7402 false", "2 c2:7400 true", "2 c2:7402 false", "2 c3:7400 true", "2 c3:7402 false",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("nodes = %q, expected %q", actual, expected)
	}
	node := must(config.LoadNode(d.GetNodeConfigPath("c2-7402")))
	if node.Listen != "0.0.0.0:7402" || node.HTTPListen != "0.0.0.0:7403" || node.DataDirectory != "/var/lib/tierstore/7402" {
		t.Errorf("node c2-7402 has configuration %+v, expected port 7402 on all interfaces and its own directory", node)
	}
}

func TestSecondRunKeepsIdentitiesAndNeverReusesAnID(t *testing.T) {
	directory := t.TempDir()
	serial := must(must(generateText(sample, directory)).GetCredential("b1")).Current.Serial
	removeNode(must(Open(directory)), "c4")
	changed := strings.NewReplacer("{host: a3}", "{host: a3}, {host: a4, metadata: true}", ", {host: c4}", "").Replace(sample)
	d := must(generateText(changed, directory))
	if added := d.Members.Nodes[10]; added.Name != "a4" || added.ID != 11 || !added.Joined || !d.Members.Nodes[9].Removed || d.Members.Nodes[3].Joined {
		t.Errorf("members = %+v, expected a4 to join as 11 and c4 to be removed", d.Members.Nodes)
	}
	if actual := must(d.GetCredential("b1")).Current.Serial; actual != serial {
		t.Errorf("serial of b1 = %s, expected %s", actual, serial)
	}
	for _, text := range []string{sample, strings.Replace(changed, "host: b1", "host: b9, name: b1", 1)} {
		if _, err := generateText(text, directory); !errors.Is(err, object.ErrInvalid) {
			t.Errorf("Generate(%s) = %v, expected ErrInvalid", text, err)
		}
	}
}

func TestAdjacentStepsOfAnAuthorityRotationTrustEachOther(t *testing.T) {
	directory := t.TempDir()
	d := must(generateText(sample, directory))
	must(d.CreateCredential(security.Credential{Name: "reader", ReadOnly: true, Prefix: "r/"}, 0, time.Hour))
	verify := func(verifier, presented []byte) error {
		block, _ := pem.Decode(presented)
		_, err := must(security.ParseIdentity(verifier)).Verify([]*x509.Certificate{must(x509.ParseCertificate(block.Bytes))}, x509.ExtKeyUsageClientAuth)
		return err
	}
	original := must(os.ReadFile(d.getCredentialPath("a1")))
	previous := original
	for _, step := range []string{"", AuthorityAdd, AuthoritySwitch, AuthorityRetire} {
		must(must(Open(directory)).Rotate(step))
		current := must(os.ReadFile(d.getCredentialPath("a1")))
		if err := errors.Join(verify(previous, current), verify(current, previous)); err != nil {
			t.Errorf("after step %q: %v", step, err)
		}
		if _, err := must(Open(directory)).Rotate(step); step != "" && !errors.Is(err, object.ErrInvalid) {
			t.Errorf("repeating step %q = %v, expected ErrInvalid", step, err)
		}
		previous = current
	}
	if err := verify(previous, original); !errors.Is(err, object.ErrPermission) {
		t.Errorf("certificate of the retired authority: %v, expected ErrPermission", err)
	}
	if err := must(security.ParseIdentity(previous)).Check(must(security.ParseIdentity(original)).GetCredential()); !errors.Is(err, object.ErrPermission) {
		t.Errorf("open connection with a certificate of the retired authority: %v, expected ErrPermission", err)
	}
	if reader := must(d.GetCredential("reader")); !reader.Current.ReadOnly || reader.Current.Prefix != "r/" || time.Until(reader.Current.NotAfter) > 2*time.Hour || len(reader.Serials) != 6 {
		t.Errorf("rotated credential = %+v with %d serials, expected the same permissions and lifetime, and 6 serials", reader.Current, len(reader.Serials))
	}
}

func TestRemovedNodeGetsNoNewCertificate(t *testing.T) {
	directory := t.TempDir()
	d := must(generateText(sample, directory))
	if err := errors.Join(d.MarkRemoved(10), d.RecordRevocation(must(d.GetCredential("c4")))); err != nil {
		t.Fatal(err)
	}
	_, err := generateText(sample, directory)
	must(d.Rotate(""))
	if nodeCount := len(must(clientconfig.Load(d.GetClientConfigPath(0))).Nodes); !errors.Is(err, object.ErrInvalid) || !isMissing(d.getCredentialPath("c4")) || nodeCount != 9 {
		t.Errorf("Generate = %v and clients list %d nodes, expected ErrInvalid, 9 nodes and no certificate for c4", err, nodeCount)
	}
}

func TestClientsRefuseARevokedNodeCertificate(t *testing.T) {
	d := must(generateText(sample, t.TempDir()))
	must(d.CreateCredential(security.Credential{Name: "earlier"}, 0, time.Hour))
	running := must(security.LoadIdentity(d.getCredentialPath("earlier")))
	getChain := func(name string) []*x509.Certificate {
		block, _ := pem.Decode(must(os.ReadFile(d.getCredentialPath(name))))
		return []*x509.Certificate{must(x509.ParseCertificate(block.Bytes))}
	}
	chains := map[string][]*x509.Certificate{"a1": getChain("a1"), "b1": getChain("b1"), "c4": getChain("c4")}
	if err := errors.Join(d.RecordRevocation(must(d.GetCredential("c4"))), d.RecordRevocation(must(d.GetCredential("b1"))), running.Reload()); err != nil {
		t.Fatal(err)
	}
	must(d.CreateCredential(security.Credential{Name: "later"}, 0, time.Hour))
	identities := []*security.Identity{running}
	for range 2 {
		for _, name := range []string{"earlier", "later", clientName, adminName} {
			identities = append(identities, must(security.LoadIdentity(d.getCredentialPath(name))))
		}
		must(d.Rotate(""))
	}
	for _, identity := range identities {
		for name, expected := range map[string]error{"a1": nil, "b1": object.ErrPermission, "c4": object.ErrPermission} {
			if _, err := identity.Verify(chains[name], x509.ExtKeyUsageServerAuth); !errors.Is(err, expected) {
				t.Errorf("client %s verifies node %s = %v, expected %v", identity.GetCredential().Name, name, err, expected)
			}
		}
	}
}

func TestCreatedConfigurationsFollowTheMembers(t *testing.T) {
	d := must(generateText(sample, t.TempDir()))
	path := must(d.CreateCredential(security.Credential{Name: "reader"}, 2, time.Hour))
	if err := d.MarkRemoved(10); err != nil {
		t.Fatal(err)
	}
	if file := must(clientconfig.Load(path)); len(file.Nodes) != 9 || file.Site != 2 || file.CredentialFile != d.getCredentialPath("reader") {
		t.Errorf("configuration = %+v, expected 9 nodes, site 2 and the reader's credential", file)
	}
}

func TestNodeSettingsAreMergedOverTheGlobalOnes(t *testing.T) {
	text := strings.NewReplacer(
		"disk_cache: 0", "disk_cache: 1GiB, huge_pages: true, s3: {listen: ':9000', domain: d}, storage: {destage_age: 7d}",
		"host: a1", "host: a1, settings: &own {Disk_Cache: 0, huge_pages: false, s3: {listen: ':9001'}}",
		"host: a2", "host: a2, settings: *own",
		"host: a3", "host: a3, settings: {s3: null, storage: {collect_grace: 2m}}",
	).Replace(sample)
	d := must(generateText(text, t.TempDir()))
	loadSettings := func(name string) config.Settings { return must(config.LoadNode(d.GetNodeConfigPath(name))).Settings }

	expected := loadSettings("b1")
	require.Equal(t, int64(1<<30), expected.GetDiskCache())
	require.Equal(t, ":9000", expected.S3.Listen)
	*expected.DiskCache, expected.UsesHugePages, expected.S3.Listen = 0, false, ":9001"
	require.Equal(t, expected, loadSettings("a1"))
	require.Equal(t, expected, loadSettings("a2"))

	expected = loadSettings("b1")
	expected.S3, expected.Storage.Maintenance.CollectGrace = nil, 2*time.Minute
	require.Equal(t, expected, loadSettings("a3"))
}
