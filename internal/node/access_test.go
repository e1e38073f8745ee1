package node_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/config"
	"tierstore.example/tierstore/internal/localcluster"
	"tierstore.example/tierstore/internal/localcluster/localclustertest"
)

// fetchPath requests path from node s0n0 as Prometheus would: with ordinary host
// name verification, and the certificate of credentialPath unless that is empty.
func fetchPath(t *testing.T, c *localcluster.Cluster, credentialPath, path string) (int, string) {
	t.Helper()
	node, err := config.LoadNode(c.GetNodeConfigPath("s0n0"))
	requireSuccess(t, err)
	trusted, err := os.ReadFile(filepath.Join(c.Directory, "ca.crt"))
	requireSuccess(t, err)
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
	tlsConfig.RootCAs.AppendCertsFromPEM(trusted)
	if credentialPath != "" {
		certificate, err := tls.LoadX509KeyPair(credentialPath, credentialPath)
		requireSuccess(t, err)
		tlsConfig.Certificates = []tls.Certificate{certificate}
	}
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	response, err := httpClient.Get("https://" + node.HTTPListen + path)
	requireSuccess(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireSuccess(t, err)
	return response.StatusCode, string(body)
}

func TestAccess(t *testing.T) {
	c := localclustertest.Start(t, localcluster.Options{})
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
			if !errors.Is(err, client.ErrPermission) {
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

	t.Run("monitoring files name existing metrics", func(t *testing.T) {
		_, metrics := fetchPath(t, c, getCredentialPath(readerConfig), "/metrics")
		for _, name := range []string{"rules.yaml", "dashboard.json"} {
			content, err := os.ReadFile(filepath.Join("../../deploy/monitoring", name))
			requireSuccess(t, err)
			for _, metric := range regexp.MustCompile(`\b(tierstore|process)_\w+`).FindAllString(string(content), -1) {
				if !regexp.MustCompile(`(?m)^` + metric + `[ {]`).MatchString(metrics) {
					t.Errorf("%s uses %s, which a node does not export", name, metric)
				}
			}
		}
	})

	t.Run("status page in a browser", func(t *testing.T) { testStatusPage(t, readerConfig) })

	t.Run("revocation", func(t *testing.T) {
		checkObjects(t, tenant, "tenant/", 2)
		credential, err := os.ReadFile(getCredentialPath(tenantConfig))
		requireSuccess(t, err)
		absence := localclustertest.InjectFault(t, c, localcluster.ActionKill, "node:s2n2")
		runCommand(t, "credential", "revoke", "tenant", "--dir", c.Directory)
		waitUntil(t, "the open connections are refused", func() error {
			if _, err := tenant.Get(t.Context(), "tenant/1"); !errors.Is(err, client.ErrPermission) {
				return fmt.Errorf("Get = %w, expected ErrPermission", err)
			}
			return nil
		})
		requireSuccess(t, errors.Join(c.HealFault(t.Context(), absence), c.WaitUntilServing(t.Context())))
		pinnedConfig, err := client.LoadConfig(tenantConfig)
		requireSuccess(t, err)
		pinnedConfig.Credential, pinnedConfig.PinnedNodes = credential, []string{"s2n2"}
		pinned, err := client.New(pinnedConfig)
		requireSuccess(t, err)
		defer pinned.Close()
		if _, err := pinned.Get(t.Context(), "tenant/1"); !errors.Is(err, client.ErrPermission) {
			t.Errorf("Get on a node that was down during the revocation = %v, expected ErrPermission", err)
		}
	})

	t.Run("rotation under load", func(t *testing.T) {
		defer startLoad(t, c)()
		for _, step := range []string{"add", "switch", "retire"} {
			runCommand(t, "credential", "rotate", "--authority", step, "--dir", c.Directory)
			waitUntil(t, "every node uses its new certificate", func() error { return checkSerials(t, c) })
		}
		checkObjects(t, openClient(t, readerConfig), "tenant/", 2)
	})

	t.Run("logs hold no secret", func(t *testing.T) {
		secret, err := os.ReadFile(filepath.Join(c.Directory, "secret"))
		requireSuccess(t, err)
		for _, node := range c.Nodes {
			if log, err := os.ReadFile(c.GetLogPath(node.Name)); err != nil || strings.Contains(string(log), string(secret)) || strings.Contains(string(log), "PRIVATE KEY") {
				t.Errorf("log of %s is unreadable or holds a secret: %v", node.Name, err)
			}
		}
	})
}

func checkSerials(t *testing.T, c *localcluster.Cluster) error {
	status, err := c.GetStatus(t.Context())
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		issued, err := c.GetCredential(node.Name)
		requireSuccess(t, err)
		if node.Status == nil || node.Status.CertificateSerial != issued.Current.Serial {
			return fmt.Errorf("node %s reports %+v %s, expected serial %s", node.Name, node.Status, node.Error, issued.Current.Serial)
		}
	}
	return nil
}

func testStatusPage(t *testing.T, configPath string) {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip(err)
	}
	server := exec.Command(localclustertest.GetBinary(t), "status", "--web", "--config", configPath)
	output, err := server.StdoutPipe()
	requireSuccess(t, errors.Join(err, server.Start()))
	defer func() { requireSuccess(t, errors.Join(server.Process.Signal(os.Interrupt), server.Wait())) }()
	url, err := bufio.NewReader(output).ReadString('\n')
	requireSuccess(t, err)
	arguments := strings.Fields("--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update --disable-sync --dump-dom")
	arguments = append(arguments, "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir="+t.TempDir(), strings.TrimSpace(url))
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	document, err := exec.CommandContext(t.Context(), browser, arguments...).Output()
	requireSuccess(t, err)
	for _, expected := range []string{`Serving: <strong class="yes">`, "Site 2", ">s2n2</td>", "Durable reads", "under-replicated"} {
		if !strings.Contains(string(document), expected) {
			t.Errorf("page lacks %q:\n%s", expected, document)
		}
	}
}
