package mount

import (
	"bufio"
	"context"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/supervisor"
)

func TestSlowExitOfLastWorkerIsNoFailure(t *testing.T) {
	other := startMount(t, clienttest.Start(t, clienttest.Options{}).WriteConfig(0))
	other.write("f", "")
	output, input, err := os.Pipe()
	check(t, err)
	defer output.Close()
	defer input.Close()
	newWorker := func() *exec.Cmd {
		// Its exit sleeps in the close of f while the other mount is paused.
		worker := exec.Command("python3", "-uc", `
import os, signal, sys
os.open(sys.argv[1], os.O_WRONLY)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print(os.getpid()); signal.sigwait([signal.SIGTERM]); os._exit(0)`, other.getPath("f"))
		worker.Stdout = input
		return worker
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config, done := Config{Client: clienttest.New(t), Logger: slog.Default(), mountPoint: t.TempDir()}, make(chan error, 1)
	go func() { done <- supervisor.Run(ctx, config.getSupervision(), newWorker, func() {}) }()
	workerID := must(strconv.Atoi(strings.TrimSpace(must(bufio.NewReader(output).ReadString('\n')))))
	other.pauseProcess()
	cancel()
	waitUntil(t, "the worker's exit sleeps", func() bool { return callers.IsExitBlocked(uint32(workerID)) })
	// The supervisor notices that after 0.4 s.
	time.Sleep(time.Second)
	check(t, other.process.Signal(unix.SIGCONT))
	check(t, <-done)
}
