package faulttest

import (
	"errors"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"testing"
)

// Each of these variables makes the test binary an application that serves
// requests on its standard input.
const (
	// mountRootVariable holds the path of a mount.
	mountRootVariable = "TIERSTORE_TEST_MOUNT_ROOT"
	// clientConfigVariable holds a client.Config as JSON.
	clientConfigVariable = "TIERSTORE_TEST_CLIENT_CONFIG"
)

type pipePair struct {
	io.ReadCloser
	io.Writer
}

func TestMain(m *testing.M) {
	var err error
	switch root, config := os.Getenv(mountRootVariable), os.Getenv(clientConfigVariable); {
	case root != "":
		application := &MountApplication{mountPath: root}
		err = errors.Join(application.openRoot(), rpc.Register(application))
	case config != "":
		application := new(ClientApplication)
		err = errors.Join(application.connect(config), rpc.Register(application))
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		panic(err)
	}
	rpc.ServeConn(pipePair{os.Stdin, os.Stdout})
}

// startApplication runs the test binary as a child process with variable set to value.
func startApplication(t *testing.T, variable, value string) (*rpc.Client, *os.Process) {
	executable, err := os.Executable()
	command := exec.Command(executable)
	command.Env, command.Stderr = append(os.Environ(), variable+"="+value), os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(err, inputErr, outputErr, command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Process.Kill()
		// A process that is in a file call exits once the mount has answered or has stopped.
		go func() { _ = command.Wait() }()
	})
	return rpc.NewClient(pipePair{output, input}), command.Process
}
