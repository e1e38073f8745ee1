package faulttest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
)

// ClientResult is a reply with its error, whose Message is empty on success.
type ClientResult struct {
	Reply   reply
	Message string
	// ErrorIndex is the error's index in explicitErrors, or -1.
	ErrorIndex int
}

// ClientApplication passes requests to a Go client.
type ClientApplication struct{ driver clientDriver }

func (a *ClientApplication) connect(encodedConfig string) (err error) {
	var config clientcore.Config
	err = json.Unmarshal([]byte(encodedConfig), &config)
	if err == nil {
		a.driver.Client, err = clientcore.New(config)
	}
	return err
}

// Execute is safe for concurrent use.
func (a *ClientApplication) Execute(r ApplicationRequest, result *ClientResult) error {
	var err error
	result.Reply, err = a.driver.execute(context.Background(), request(r))
	if err != nil {
		result.Message = err.Error()
		result.ErrorIndex = slices.IndexFunc(explicitErrors, func(sentinel error) bool { return errors.Is(err, sentinel) })
	}
	return nil
}

// clientProcess is a driver for reads through a Go client that can be paused and
// killed, and whose connections pass through proxies that can hold back its input.
type clientProcess struct {
	*os.Process
	application *rpc.Client
	// inputGate is locked while the client receives nothing.
	inputGate sync.RWMutex
}

func startClientProcess(t *testing.T, config clientcore.Config) *clientProcess {
	p := new(clientProcess)
	config.Nodes = slices.Clone(config.Nodes)
	for index, node := range config.Nodes {
		config.Nodes[index].Address = p.startProxy(t, node.Address)
	}
	encodedConfig, err := json.Marshal(config)
	require.NoError(t, err)
	p.application, p.Process = startApplication(t, clientConfigVariable, string(encodedConfig))
	return p
}

func (p *clientProcess) execute(ctx context.Context, r request) (reply, error) {
	var result ClientResult
	call := p.application.Go("ClientApplication.Execute", ApplicationRequest(r), &result, nil)
	select {
	case <-ctx.Done():
		return reply{}, errSkipped
	case <-call.Done:
	}
	switch {
	case call.Error != nil:
		return reply{}, fmt.Errorf("%w: client process has ended: %w", clientcore.ErrUnavailable, call.Error)
	case result.Message == "":
		return result.Reply, nil
	case result.ErrorIndex < 0:
		return reply{}, errors.New(result.Message)
	}
	return reply{}, fmt.Errorf("%w: %s", explicitErrors[result.ErrorIndex], result.Message)
}

// cutInput delays replies, grants and invalidations by up to duration. The client
// goes on reading and asking for renewals.
func (p *clientProcess) cutInput(duration time.Duration) {
	p.inputGate.Lock()
	defer p.inputGate.Unlock()
	time.Sleep(duration)
}

type gatedWriter struct {
	io.Writer
	gate *sync.RWMutex
}

func (w gatedWriter) Write(data []byte) (int, error) {
	w.gate.RLock()
	defer w.gate.RUnlock()
	return w.Writer.Write(data)
}

// startProxy returns an address that forwards to nodeAddress.
func (p *clientProcess) startProxy(t *testing.T, nodeAddress string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			go p.forwardConnection(accepted, nodeAddress)
		}
	}()
	return listener.Addr().String()
}

func (p *clientProcess) forwardConnection(accepted net.Conn, nodeAddress string) {
	defer accepted.Close()
	node, err := net.Dial("tcp", nodeAddress)
	if err != nil {
		return
	}
	go func() {
		defer node.Close()
		_, _ = io.Copy(node, accepted)
	}()
	_, _ = io.Copy(gatedWriter{accepted, &p.inputGate}, node)
}
