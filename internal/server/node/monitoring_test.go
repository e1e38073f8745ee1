package node_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

const deployDirectory = "../../../deploy"

// findProgram skips the test if the program is not installed.
func findProgram(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skip(err)
	}
	return path
}

// startProgram runs command until the test ends, and returns the first submatch
// of pattern in its output.
func startProgram(t *testing.T, command *exec.Cmd, pattern string) string {
	t.Helper()
	output, err := command.StdoutPipe()
	command.Stderr = command.Stdout
	require.NoError(t, errors.Join(err, command.Start()))
	t.Cleanup(func() { require.NoError(t, errors.Join(command.Process.Signal(os.Interrupt), command.Wait())) })
	var transcript []string
	for lines := bufio.NewScanner(output); lines.Scan(); transcript = append(transcript, lines.Text()) {
		if match := regexp.MustCompile(pattern).FindStringSubmatch(lines.Text()); match != nil {
			return match[1]
		}
	}
	t.Fatalf("%v printed %q, expected a match of %s", command, transcript, pattern)
	return ""
}

func TestAlertRules(t *testing.T) {
	if output, err := exec.Command(findProgram(t, "promtool"), "test", "rules", deployDirectory+"/monitoring/rules_test.yaml").CombinedOutput(); err != nil {
		t.Errorf("promtool test rules = %v: %s", err, output)
	}
}

// On a range query a stat panel shows the last sample that exists, so a series
// that ended with its nodes would keep its healthy value.
func TestDashboardStatPanelsShowThePresent(t *testing.T) {
	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct{ Instant bool }
		}
	}
	require.NoError(t, json.Unmarshal(readFile(t, deployDirectory+"/monitoring/dashboard.json"), &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			if target.Instant != (panel.Type == "stat") {
				t.Errorf("%s panel %q has instant=%t, expected instant queries in stat panels only", panel.Type, panel.Title, target.Instant)
			}
		}
	}
}

func TestSystemdUnit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tierstore.service")
	unit := strings.ReplaceAll(string(readFile(t, deployDirectory+"/systemd/tierstore.service")), "/usr/local/bin/tierstore", localclustertest.GetBinary(t))
	require.NoError(t, os.WriteFile(path, []byte(unit), 0o644))
	// An unknown key is only a warning.
	if output, err := exec.Command(findProgram(t, "systemd-analyze"), "verify", path).CombinedOutput(); err != nil || strings.Contains(string(output), "tierstore.service") {
		t.Errorf("systemd-analyze verify = %v: %s", err, output)
	}
}

func TestMonitoring(t *testing.T) {
	c := localclustertest.Start(t, localcluster.Options{})
	configPath := runCommand(t, "credential", "create", "prometheus", "--read-only", "--dir", c.Directory)
	writeObjects(t, openClient(t, c.GetClientConfigPath(0)), "monitored/", objectCount)
	waitUntilRedundant(t, c)

	t.Run("rules and dashboard name existing metrics", func(t *testing.T) {
		_, metrics := fetchPath(t, c, c.GetAdminCredentialPath(), "/metrics")
		for _, name := range []string{"rules.yaml", "dashboard.json"} {
			for _, metric := range regexp.MustCompile(`\b(tierstore|process)_\w+`).FindAllString(string(readFile(t, deployDirectory+"/monitoring/"+name)), -1) {
				if !regexp.MustCompile(`(?m)^` + metric + `[ {]`).MatchString(metrics) {
					t.Errorf("%s uses %s, which a node does not export", name, metric)
				}
			}
		}
	})

	t.Run("every dashboard query has data in Prometheus", func(t *testing.T) {
		address := startPrometheus(t, c)
		queries := []string{"tierstore:survives_site_plus_node == 1", "sum(up) == 9"}
		for _, match := range regexp.MustCompile(`"expr": "(.*)"`).FindAllSubmatch(readFile(t, deployDirectory+"/monitoring/dashboard.json"), -1) {
			queries = append(queries, strings.NewReplacer("$__rate_interval", "1m", `\"`, `"`).Replace(string(match[1])))
		}
		for _, query := range queries {
			waitUntil(t, query+" has data", func() error { return checkQueryHasData(address, query) })
		}
	})

	t.Run("top", func(t *testing.T) {
		defer startLoad(t, c)()
		output := runCommand(t, "top", "--nodes", "--count", "1", "--interval", "1s", "--config", configPath)
		if !regexp.MustCompile(`(?s)s2n2 .*total +[1-9]\d* +\d+\.\d+ `).MatchString(output) {
			t.Errorf("top printed no node rows or no read rate with its latency:\n%s", output)
		}
	})

	t.Run("status page in a browser", func(t *testing.T) {
		browser := findProgram(t, "chromium")
		address := startProgram(t, exec.Command(localclustertest.GetBinary(t), "status", "--web", "--config", configPath), `^(http://.*)`)
		waitUntilPageShows(t, browser, address, `Serving: <strong class="yes">`, `node: <strong class="yes">`, "Site 2", ">s2n2</td>", "Durable reads", " 0 block copies under")
		localclustertest.InjectFault(t, c, localcluster.ActionWipe, "site:1")
		waitUntilPageShows(t, browser, address, `Serving: <strong class="yes">`, `node: <strong class="NO">`, "0 of 3 nodes", `Risk: 3\+0\+3 voters`, `[1-9]\d* (block copies under|repaired)`)
		require.NoError(t, c.Heal(t.Context()))
		waitUntilPageShows(t, browser, address, `node: <strong class="yes">`, ` 0 block copies under`, `[1-9]\d* repaired`)
	})
}

// startPrometheus follows the instructions in prometheus.yaml, and returns the server's address.
func startPrometheus(t *testing.T, c *localcluster.Cluster) string {
	program, directory := findProgram(t, "prometheus"), t.TempDir()
	text := string(readFile(t, deployDirectory+"/monitoring/prometheus.yaml"))
	require.NoError(t, errors.Join(
		os.WriteFile(directory+"/prometheus.yaml", []byte(strings.ReplaceAll(text, "interval: 10s", "interval: 1s")), 0o600),
		exec.Command("cp", deployDirectory+"/monitoring/rules.yaml", c.Directory+"/ca.crt", c.Directory+"/credentials/prometheus.pem", c.Directory+"/prometheus-targets.yaml", directory).Run(),
	))
	server := exec.Command(program, "--config.file=prometheus.yaml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0")
	server.Dir = directory
	return startProgram(t, server, `Listening on.*address=(127\.0\.0\.1:[1-9]\d*)`)
}

func checkQueryHasData(address, query string) error {
	response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []any }
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || len(answer.Data.Result) > 0 {
		return err
	}
	return fmt.Errorf("the result is empty, with error %q", answer.Error)
}

// waitUntilPageShows loads address in the browser until the document matches all patterns.
func waitUntilPageShows(t *testing.T, browser, address string, patterns ...string) {
	t.Helper()
	arguments := strings.Fields("--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update --disable-sync --dump-dom")
	arguments = append(arguments, "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir="+t.TempDir(), address)
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	waitUntil(t, "the page shows the expected state", func() error {
		document, err := exec.CommandContext(t.Context(), browser, arguments...).Output()
		require.NoError(t, err)
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).Match(document) {
				return fmt.Errorf("page lacks %q:\n%s", pattern, document)
			}
		}
		return nil
	})
}
