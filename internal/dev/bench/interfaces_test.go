package bench

import (
	"bufio"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/frontend/mount"
	"tierstore.example/tierstore/internal/frontend/s3"
)

// assertInterfacePasses runs testWorkload through one endpoint for all sites.
func assertInterfacePasses(t *testing.T, target testTarget, interfaceName string, endpoints driver.Endpoints) {
	endpoints.ConfigPath = target.WriteConfig(0)
	link := StartGenerator(endpoints.Connect)
	defer link.Close()
	result, err := Run(t.Context(), target, []*Link{link}, Options{WorkloadText: []byte(testWorkload + "interface: " + interfaceName), KeyRoot: "bucket/"})
	if err != nil {
		t.Fatal(err)
	}
	if result.Violations != 0 || result.Succeeded != 1500 {
		t.Errorf("counts = %v, errors = %v, violations = %v, expected 1500 successes", result.Counts, result.Errors, result.ViolationExamples)
	}
}

func TestEveryOperationThroughS3(t *testing.T) {
	target := startTarget(t)
	store := target.NewClient(t, 0)
	key, err := s3.CreateAccessKey(t.Context(), store, "test", clientcore.Access{})
	if err != nil {
		t.Fatal(err)
	}
	server, err := s3.Start(store, s3.Config{Listen: "127.0.0.1:0"}, slog.Default(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	assertInterfacePasses(t, target, "s3", driver.Endpoints{S3URLs: []string{server.GetURL()}, S3AccessKeyID: key.ID, S3SecretAccessKey: key.Secret})
}

func TestEveryOperationThroughTheMount(t *testing.T) { testMountInterface(t, "mount") }

func TestEveryOperationThroughDirectCalls(t *testing.T) { testMountInterface(t, "mount-direct") }

func testMountInterface(t *testing.T, interfaceName string) {
	if err := mount.CheckAvailable(); err != nil {
		t.Skipf("FUSE is unavailable: %v", err)
	}
	target, directory := startTarget(t), t.TempDir()
	command := exec.Command(localclustertest.GetBinary(t), "mount", "--supervise=false", "--config", target.WriteConfig(0), directory)
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
	}()
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		t.Fatalf("wait for the mount: %v", err)
	}
	assertInterfacePasses(t, target, interfaceName, driver.Endpoints{MountPaths: []string{directory}})
}
