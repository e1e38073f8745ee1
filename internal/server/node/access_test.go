package node_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/server/config"
	"tierstore.example/tierstore/internal/server/node"
)

// fetchPath requests path from node s0n0 as Prometheus would: with ordinary host
// name verification, and the certificate of credentialPath unless that is empty.
func fetchPath(t *testing.T, c *localcluster.Cluster, credentialPath, path string) (int, string) {
	t.Helper()
	node, err := config.LoadNode(c.GetNodeConfigPath("s0n0"))
	require.NoError(t, err)
	trusted := readFile(t, filepath.Join(c.Directory, "ca.crt"))
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
	tlsConfig.RootCAs.AppendCertsFromPEM(trusted)
	if credentialPath != "" {
		certificate, err := tls.LoadX509KeyPair(credentialPath, credentialPath)
		require.NoError(t, err)
		tlsConfig.Certificates = []tls.Certificate{certificate}
	}
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	response, err := httpClient.Get("https://" + node.HTTPListen + path)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}

func TestAccess(t *testing.T) {
	c := localclustertest.Start(t, localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips, Settings: config.Settings{LogLevel: slog.LevelDebug}})
	readerConfig := runCommand(t, "credential", "create", "reader", "--read-only", "--dir", c.Directory)
	tenantConfig := runCommand(t, "credential", "create", "tenant", "--prefix", "tenant/", "--dir", c.Directory)
	getCredentialPath := func(configPath string) string { return strings.TrimSuffix(configPath, ".yaml") + ".pem" }
	reader, tenant := openClient(t, readerConfig), openClient(t, tenantConfig)
	writeObjects(t, tenant, "tenant/", 2)

	t.Run("scope", func(t *testing.T) {
		checkObjects(t, reader, "tenant/", 2)
		_, readOnlyErr := reader.PutBytes(t.Context(), "tenant/0", nil)
		_, prefixErr := tenant.Get(t.Context(), "other")
		_, reservedErr := openClient(t, c.GetClientConfigPath(0)).Delete(t.Context(), ".tierstore/admin/revocations")
		for _, err := range []error{readOnlyErr, prefixErr, reservedErr} {
			if !errors.Is(err, clientcore.ErrPermission) {
				t.Errorf("request outside the credential's scope = %v, expected ErrPermission", err)
			}
		}
	})

	t.Run("HTTPS", func(t *testing.T) {
		for path, expected := range map[string][4]int{
			"/healthz": {200, 200, 200, 200}, "/readyz": {200, 200, 200, 200}, "/metrics": {401, 403, 200, 200},
			"/": {401, 403, 200, 200}, "/debug/pprof/heap": {401, 403, 403, 200},
		} {
			for index, credentialPath := range []string{"", getCredentialPath(tenantConfig), getCredentialPath(readerConfig), c.GetAdminCredentialPath()} {
				if actual, _ := fetchPath(t, c, credentialPath, path); actual != expected[index] {
					t.Errorf("GET %s with credential %q = %d, expected %d", path, credentialPath, actual, expected[index])
				}
			}
		}
	})

	t.Run("administration", func(t *testing.T) {
		for _, configPath := range []string{readerConfig, tenantConfig, c.GetClientConfigPath(0)} {
			if output, err := tryCommand(t, "fsck", "--config", configPath); err == nil || !strings.Contains(output, "permission denied") {
				t.Errorf("fsck with %s = %q, %v, expected a refusal", configPath, output, err)
			}
		}
	})

	t.Run("mount", func(t *testing.T) { testMountAccess(t, c, readerConfig) })

	t.Run("foreign node and client", func(t *testing.T) { testForeignCredentials(t, c) })

	t.Run("a certificate in use is not invalidated", func(t *testing.T) {
		// The nodes do not read this copy, so its new certificates are never deployed.
		copied := t.TempDir()
		require.NoError(t, exec.Command("cp", "-a", c.GetNodeDirectory(""), filepath.Join(c.Directory, "issued"), copied).Run())
		for _, name := range []string{"ca.pem", "ca.crt", "members.yaml", "admin.yaml", "admin.pem"} {
			require.NoError(t, os.WriteFile(filepath.Join(copied, name), readFile(t, filepath.Join(c.Directory, name)), 0o600))
		}
		runCommand(t, "credential", "rotate", "--authority", "add", "--dir", copied)
		for _, arguments := range []string{"rotate --authority switch", "rotate --authority switch --offline", "revoke --superseded s1n1"} {
			if output, err := tryCommand(t, append([]string{"credential", "--dir", copied}, strings.Fields(arguments)...)...); err == nil || !strings.Contains(output, "to its host first") {
				t.Errorf("credential %s = %q, %v, expected a refusal", arguments, output, err)
			}
		}
	})

	t.Run("revocation", func(t *testing.T) {
		checkObjects(t, tenant, "tenant/", 2)
		credential := readFile(t, getCredentialPath(tenantConfig))
		absence := localclustertest.InjectFault(t, c, localcluster.ActionKill, "node:s2n2")
		runCommand(t, "credential", "revoke", "tenant", "--dir", c.Directory)
		waitUntilRefused(t, tenant)
		require.NoError(t, errors.Join(c.HealFault(t.Context(), absence), c.WaitUntilServing(t.Context())))
		if _, err := openPinnedClient(t, tenantConfig, credential, "s2n2").Get(t.Context(), "tenant/1"); !errors.Is(err, clientcore.ErrPermission) {
			t.Errorf("Get on a node that was down during the revocation = %v, expected ErrPermission", err)
		}
	})

	t.Run("rotation under load", func(t *testing.T) {
		defer startLoad(t, c)()
		// A pinned client keeps its first certificate, and the connection that it has opened.
		connectWithFixedCertificate := func() *clientcore.Client {
			fixed := openPinnedClient(t, readerConfig, readFile(t, getCredentialPath(readerConfig)), "s1n1")
			checkObjects(t, fixed, "tenant/", 1)
			return fixed
		}
		rotate := func(step string) {
			runCommand(t, "credential", "rotate", "--authority", step, "--dir", c.Directory)
			waitUntil(t, "every node uses its new certificate", func() error { return checkSerials(t, c) })
		}
		superseded := connectWithFixedCertificate()
		rotate("")
		arguments := []string{"credential", "revoke", "--superseded", "--dir", c.Directory, "admin", "client", "reader"}
		for _, node := range c.Nodes {
			arguments = append(arguments, node.Name)
		}
		runCommand(t, arguments...)
		waitUntilRefused(t, superseded)
		retired := connectWithFixedCertificate()
		for _, step := range []string{"add", "switch", "retire"} {
			rotate(step)
		}
		waitUntilRefused(t, retired)
		checkObjects(t, openClient(t, readerConfig), "tenant/", 2)
	})

	t.Run("secrets", func(t *testing.T) { checkSecretsArePrivate(t, c) })
}

func testMountAccess(t *testing.T, c *localcluster.Cluster, readerConfig string) {
	localclustertest.SkipWithoutFUSE(t)
	startMount := func(configPath string) string {
		return startProgram(t, exec.Command(localclustertest.GetBinary(t), "mount", "--config", configPath, t.TempDir()), `^mounted (.*)`)
	}
	readOnly, confined := startMount(readerConfig), startMount(runCommand(t, "credential", "create", "mounter", "--prefix", "tenant/", "--dir", c.Directory))
	require.NoError(t, os.WriteFile(confined+"/file", []byte("content"), 0o644))
	if actual := readFile(t, readOnly+"/tenant/file"); string(actual) != "content" {
		t.Errorf("file under the credential's prefix holds %q, expected what the mount wrote at its root", actual)
	}
	if err := os.Remove(readOnly + "/tenant/file"); !errors.Is(err, syscall.EROFS) {
		t.Errorf("Remove with a read-only credential = %v, expected EROFS", err)
	}
	runCommand(t, "credential", "revoke", "mounter", "--dir", c.Directory)
	waitUntil(t, "the mount refuses", func() error {
		if _, err := os.ReadFile(confined + "/file"); !errors.Is(err, syscall.EACCES) {
			return fmt.Errorf("ReadFile = %w, expected EACCES", err)
		}
		return nil
	})
}

// testForeignCredentials starts a node that has the cluster's files, except for its credential.
func testForeignCredentials(t *testing.T, c *localcluster.Cluster) {
	foreign, err := localcluster.Create(t.TempDir(), localclustertest.GetBinary(t), localcluster.Options{})
	require.NoError(t, err)
	if _, err := openPinnedClient(t, c.GetAdminConfigPath(), readFile(t, foreign.GetAdminCredentialPath()), "s0n0").Get(t.Context(), "tenant/1"); !errors.Is(err, clientcore.ErrPermission) {
		t.Errorf("Get with another cluster's credential = %v, expected ErrPermission", err)
	}
	configuration, err := config.LoadNode(c.GetNodeConfigPath("s0n1"))
	require.NoError(t, err)
	configuration.Listen, configuration.HTTPListen, configuration.S3 = "127.0.0.1:0", "", nil
	configuration.DataDirectory, configuration.CredentialFile = t.TempDir(), c.GetAdminCredentialPath()
	if _, err := node.Start(configuration, node.Environment{}, io.Discard); !errors.Is(err, clientcore.ErrInvalid) {
		t.Fatalf("Start with the administrator's credential = %v, expected ErrInvalid", err)
	}
	// It trusts the cluster, so that only the cluster's own check can refuse it.
	configuration.CredentialFile = filepath.Join(foreign.GetNodeDirectory("s0n1"), "node.pem")
	require.NoError(t, os.WriteFile(configuration.CredentialFile, append(readFile(t, configuration.CredentialFile), readFile(t, filepath.Join(c.Directory, "ca.crt"))...), 0o600))
	foreignNode, err := node.Start(configuration, node.Environment{}, io.Discard)
	require.NoError(t, err)
	defer foreignNode.Close()
	waitUntil(t, "the cluster refuses the foreign node", func() error {
		if log := string(readFile(t, c.GetLogPath("s0n0"))); !strings.Contains(log, `\"s0n1\" is not valid in this cluster`) {
			return errors.New("s0n0 has logged no refusal")
		}
		return nil
	})
	if foreignNode.IsServing() {
		t.Error("the foreign node serves")
	}
}

func openPinnedClient(t *testing.T, configPath string, credential []byte, nodeName string) *clientcore.Client {
	t.Helper()
	configuration, err := clientcore.LoadConfig(configPath)
	require.NoError(t, err)
	configuration.Credential, configuration.PinnedNodes = credential, []string{nodeName}
	return clienttest.Connect(t, configuration)
}

func waitUntilRefused(t *testing.T, reader *clientcore.Client) {
	t.Helper()
	waitUntil(t, "the open connections are refused", func() error {
		if _, err := reader.Get(t.Context(), "tenant/1"); !errors.Is(err, clientcore.ErrPermission) {
			return fmt.Errorf("Get = %w, expected ErrPermission", err)
		}
		return nil
	})
}

// checkSecretsArePrivate searches the logs and the status for the cluster's secret, an
// S3 key and every private key, and checks the modes of the files that hold them.
func checkSecretsArePrivate(t *testing.T, c *localcluster.Cluster) {
	accessKey, err := c.GetS3AccessKey(t.Context())
	require.NoError(t, err)
	secrets := []string{string(readFile(t, filepath.Join(c.Directory, "secret"))), accessKey.Secret, "PRIVATE KEY"}
	published := runCommand(t, "status", "--json", "--config", c.GetAdminConfigPath()) + runCommand(t, "credential", "list", "--dir", c.Directory)
	privatePaths := []string{filepath.Join(c.Directory, "ca.pem"), c.GetAdminCredentialPath()}
	for _, node := range c.Nodes {
		published += string(readFile(t, c.GetLogPath(node.Name)))
		credentialPath := filepath.Join(c.GetNodeDirectory(node.Name), "node.pem")
		_, key, _ := strings.Cut(string(readFile(t, credentialPath)), "BEGIN PRIVATE KEY-----\n")
		secrets = append(secrets, strings.Fields(key)[0])
		privatePaths = append(privatePaths, credentialPath, filepath.Join(c.GetNodeDirectory(node.Name), "secret"), c.GetDataDirectory(node.Name))
	}
	for index, secret := range secrets {
		if strings.Contains(published, secret) {
			t.Errorf("a log or the status holds secret %d", index)
		}
	}
	for _, path := range privatePaths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v, expected access by its owner only", path, info.Mode())
		}
	}
}

func checkSerials(t *testing.T, c *localcluster.Cluster) error {
	status, err := c.GetStatus(t.Context())
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		issued, err := c.GetCredential(node.Name)
		require.NoError(t, err)
		if node.Status == nil || node.Status.CertificateSerial != issued.Current.Serial {
			return fmt.Errorf("node %s reports %+v %s, expected serial %s", node.Name, node.Status, node.Error, issued.Current.Serial)
		}
	}
	return nil
}

func TestResumedSiteRefusesCredentialRevokedDuringItsPause(t *testing.T) {
	c := localclustertest.Start(t, localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips})
	configPath := runCommand(t, "credential", "create", "writer", "--dir", c.Directory)
	credential := readFile(t, strings.TrimSuffix(configPath, ".yaml")+".pem")
	pause := localclustertest.InjectFault(t, c, localcluster.ActionPause, "site:2")
	runCommand(t, "credential", "revoke", "writer", "--dir", c.Directory)
	time.Sleep(7 * time.Second)
	names := []string{"s2n0", "s2n1", "s2n2"}
	var writes sync.WaitGroup
	for _, name := range names {
		writer := openPinnedClient(t, configPath, credential, name)
		writes.Go(func() {
			if _, err := writer.PutBytes(t.Context(), name, nil); err == nil {
				t.Errorf("PutBytes on %s succeeded with a revoked credential", name)
			}
		})
	}
	time.Sleep(200 * time.Millisecond) // The connections then wait for the nodes to resume.
	require.NoError(t, errors.Join(c.HealFault(t.Context(), pause), c.WaitUntilServing(t.Context())))
	writes.Wait()
	for _, name := range names {
		_, err := openClient(t, c.GetClientConfigPath(0)).Get(t.Context(), name)
		require.ErrorIs(t, err, clientcore.ErrNotFound)
	}
}
