package bench

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/bench/load"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/rpc/security"
)

const (
	clockProbeCount = 32
	connectTimeout  = 10 * time.Second
)

// Link is a coordinator's connection to one generator, for one run.
type Link struct {
	name   string
	client *rpc.Client
	// local is the generator if it runs in this process.
	local *load.Generator
	// wait returns when the generator has ended.
	wait func()

	role  load.Role
	clock clockComparison
	// measureStart is the end of the warmup on the generator's clock.
	measureStart time.Duration
	// clockError bounds the error of the recorded times.
	clockError time.Duration
}

// clockComparison says that the generator's clock read remote at a moment
// within maxError of local.
type clockComparison struct {
	local            time.Time
	remote, maxError time.Duration
}

func (c clockComparison) convert(moment time.Time) time.Duration {
	return c.remote + moment.Sub(c.local)
}

// serveGenerator serves generator until connection closes, and then cancels it.
func serveGenerator(generator *load.Generator, cancel func(), connection io.ReadWriteCloser) {
	server := rpc.NewServer()
	if err := server.Register(generator); err != nil {
		panic(err)
	}
	server.ServeConn(cancellingConnection{connection, cancel})
	load.Close(generator)
}

// cancellingConnection ends the calls in progress, which net/rpc waits for.
type cancellingConnection struct {
	io.ReadWriteCloser
	cancel func()
}

func (c cancellingConnection) Read(buffer []byte) (int, error) {
	count, err := c.ReadWriteCloser.Read(buffer)
	if err != nil {
		c.cancel()
	}
	return count, err
}

// ServeGenerator runs a generator for the coordinator at the other end of connection.
func ServeGenerator(ctx context.Context, connection io.ReadWriteCloser, role load.Role, connect load.Connect, log load.Log) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	serveGenerator(load.NewGenerator(ctx, role, connect, log), cancel, connection)
}

// StartGenerator runs a generator for all sites in this process.
func StartGenerator(connect load.Connect) *Link {
	ctx, cancel := context.WithCancel(context.Background())
	generator := load.NewGenerator(ctx, load.Role{Site: load.AllSites, Weight: 1}, connect, load.DiscardLog)
	done := make(chan struct{})
	near, far := net.Pipe()
	go func() {
		defer close(done)
		serveGenerator(generator, cancel, far)
	}()
	return &Link{name: "in this process", client: rpc.NewClient(near), local: generator, wait: func() { <-done }}
}

// StartGeneratorProcess runs command, which must call ServeGenerator on the
// socket that is its standard input.
func StartGeneratorProcess(command *exec.Cmd) (*Link, error) {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("start a generator: %w", err)
	}
	near, far := os.NewFile(uintptr(descriptors[0]), "generator"), os.NewFile(uintptr(descriptors[1]), "coordinator")
	defer far.Close()
	command.Stdin, command.Stderr = far, os.Stderr
	if err := command.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("start a generator: %w", err), near.Close())
	}
	return &Link{name: fmt.Sprint("process ", command.Process.Pid), client: rpc.NewClient(near), wait: func() {
		defer time.AfterFunc(connectTimeout, func() { _ = command.Process.Kill() }).Stop()
		_ = command.Wait() // A failure has already ended a call.
	}}, nil
}

// requireAdministrator makes config accept only an administrator of the cluster.
func requireAdministrator(config *tls.Config, identity *security.Identity) *tls.Config {
	config.VerifyConnection = func(state tls.ConnectionState) error {
		credential, err := identity.Verify(state.PeerCertificates, x509.ExtKeyUsageClientAuth)
		if err == nil && !credential.Admin {
			return fmt.Errorf("credential %q is not an administrator's: %w", credential.Name, object.ErrPermission)
		}
		return err
	}
	return config
}

// AcceptCoordinators serves one coordinator after another until ctx ends. Both
// ends prove with TLS that they administer the same cluster.
func AcceptCoordinators(ctx context.Context, listener net.Listener, identity *security.Identity, role load.Role, connect load.Connect, log load.Log) error {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		accepted, err := listener.Accept()
		if err != nil {
			if errors.Is(err, net.ErrClosed) {
				return nil
			}
			return err
		}
		connection := tls.Server(accepted, requireAdministrator(identity.NewServerConfig(), identity))
		handshakeCtx, cancel := context.WithTimeout(ctx, connectTimeout)
		err = connection.HandshakeContext(handshakeCtx)
		if err == nil {
			ServeGenerator(ctx, connection, role, connect, log)
		} else {
			log("%v", errors.Join(fmt.Errorf("coordinator at %v: %w", accepted.RemoteAddr(), err), accepted.Close()))
		}
		cancel()
	}
}

// DialGenerator connects to AcceptCoordinators at address.
func DialGenerator(ctx context.Context, address string, identity *security.Identity) (*Link, error) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: connectTimeout}, Config: requireAdministrator(identity.NewClientConfig(0), identity)}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("connect to generator %s: %w", address, err)
	}
	return &Link{name: address, client: rpc.NewClient(connection), wait: func() {}}, nil
}

// DialGenerators dials addresses in parallel. After an error it still returns the links to close.
func DialGenerators(ctx context.Context, addresses []string, identity *security.Identity) ([]*Link, error) {
	const maxDialCount = 32
	links := make([]*Link, len(addresses))
	var group errgroup.Group
	group.SetLimit(maxDialCount)
	for index, address := range addresses {
		group.Go(func() (err error) {
			links[index], err = DialGenerator(ctx, address, identity)
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(links, func(link *Link) bool { return link == nil }), err
}

// Close ends the generator's run. It is idempotent.
func (l *Link) Close() {
	_ = l.client.Close()
	l.wait()
}

func (l *Link) call(ctx context.Context, method string, argument, result any) (err error) {
	select {
	case <-ctx.Done():
		err = ctx.Err()
	case call := <-l.client.Go("Generator."+method, argument, result, nil).Done:
		err = call.Error
	}
	if err != nil {
		return fmt.Errorf("generator %s: %w", l.name, err)
	}
	return nil
}

// compareClocks keeps the probe with the shortest round trip.
func (l *Link) compareClocks(ctx context.Context) error {
	l.clock.maxError = math.MaxInt64
	for range clockProbeCount {
		var remote time.Duration
		sent := time.Now()
		if err := l.call(ctx, "ReadClock", true, &remote); err != nil {
			return err
		}
		if half := time.Since(sent) / 2; half < l.clock.maxError {
			l.clock = clockComparison{local: sent.Add(half), remote: remote, maxError: half + 1}
		}
	}
	return nil
}

// measureClockError sets clockError at the end of a run. The generator's
// times are off by at most the error of the first comparison of clocks, and by
// the end of the run also by the drift that a second comparison shows.
func (l *Link) measureClockError(ctx context.Context, measureStart time.Time) error {
	firstError := l.clock.maxError
	err := l.compareClocks(ctx)
	l.clockError = max(firstError, l.clock.maxError+(l.clock.convert(measureStart)-l.measureStart).Abs())
	return err
}

// mergeRecording adds the generator's recording to merged, and passes each sample to visit.
func (l *Link) mergeRecording(ctx context.Context, merged *load.Recording, visit func(*report.Sample)) (load.Summary, error) {
	var entries [][]history.Entry
	for {
		var encoded []byte
		err := l.call(ctx, "TakePart", true, &encoded)
		if err != nil {
			return load.Summary{}, err
		}
		part, err := load.DecodePart(encoded)
		if err != nil {
			return load.Summary{}, fmt.Errorf("decode the recording of generator %s: %w", l.name, err)
		}
		for index, sample := range part.Samples {
			visit(&part.Samples[index])
			merged.Samples.Append(sample)
		}
		entries = append(entries, part.History.Entries...)
		if part.Summary != nil {
			part.History.Entries = entries
			merged.History.Merge(part.History, 0, l.clockError)
			return *part.Summary, nil
		}
	}
}
