package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/bench"
	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/bench/target"
	"tierstore.example/tierstore/internal/rpc/security"
)

const (
	startTimeout    = time.Minute
	maxRequestBytes = 16 << 20
)

var sitePairs = [3][2]int{{0, 1}, {0, 2}, {1, 2}}

// etcdCluster is one member per site, each a process, with mutual TLS on every
// connection. Every write is fsynced and every read is linearizable. The leader
// starts in site 0, and the members collect garbage a quarter as often as by
// default. The delay proxies run in this process, so they count as client CPU.
type etcdCluster struct {
	directory     string
	tlsConfig     *tls.Config
	listeners     []net.Listener
	members       [cluster.SiteCount]member
	hasKeyPerSeat bool

	mutex            sync.Mutex
	killedCPUSeconds float64
}

type member struct {
	peerAddress, clientAddress, proxyAddress string
	// command is nil while the member is down.
	command *exec.Cmd
}

// getPeerHost is not an IP address, because Go never proxies loopback addresses.
func getPeerHost(site int) string { return fmt.Sprintf("site%d.localhost", site) }

func getEchoHost(site int) string { return getPeerHost(site) + ":7" }

func (c *etcdCluster) getPeerEndpoint(site int) string {
	_, port, _ := net.SplitHostPort(c.members[site].peerAddress)
	return net.JoinHostPort(getPeerHost(site), port)
}

func startCluster(ctx context.Context, roundTrips [3]time.Duration) (c *etcdCluster, err error) {
	c = &etcdCluster{}
	if c.directory, err = os.MkdirTemp("", "etcdbench-"); err != nil {
		return nil, err
	}
	if err = c.writeCertificates(); err == nil {
		err = c.startProxies(roundTrips)
	}
	for site := 0; site < cluster.SiteCount && err == nil; site++ {
		err = c.startMember(site)
	}
	if err == nil {
		err = c.moveLeaderToFirstSite(ctx)
	}
	if err != nil {
		c.close()
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	return c, nil
}

func (c *etcdCluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *etcdCluster) writeCertificates() error {
	authority, err := security.NewAuthority("etcdbench")
	if err != nil {
		return err
	}
	bundle, err := authority.Issue(security.Credential{Name: "etcd", Node: 1}, 24*time.Hour, "127.0.0.1", getPeerHost(0), getPeerHost(1), getPeerHost(2))
	if err := errors.Join(err, os.WriteFile(c.getPath("member.pem"), bundle, 0o600), os.WriteFile(c.getPath("ca.pem"), authority.GetCertificatePEM(), 0o600)); err != nil {
		return err
	}
	c.tlsConfig, err = transport.TLSInfo{CertFile: c.getPath("member.pem"), KeyFile: c.getPath("member.pem"), TrustedCAFile: c.getPath("ca.pem")}.ClientConfig()
	return err
}

func (c *etcdCluster) startProxies(roundTrips [3]time.Duration) error {
	for range 1 + 3*cluster.SiteCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		c.listeners = append(c.listeners, listener)
	}
	echo, routes := c.listeners[0], [cluster.SiteCount]map[string]route{{}, {}, {}}
	go serveEcho(echo)
	for site := range c.members {
		listeners := c.listeners[1+3*site:]
		c.members[site] = member{peerAddress: listeners[0].Addr().String(), clientAddress: listeners[1].Addr().String(), proxyAddress: listeners[2].Addr().String()}
		if err := errors.Join(listeners[0].Close(), listeners[1].Close()); err != nil {
			return err
		}
	}
	for index, pair := range sitePairs {
		for end, to := range pair {
			routes[pair[1-end]][c.getPeerEndpoint(to)] = route{c.members[to].peerAddress, roundTrips[index] / 2}
			routes[pair[1-end]][getEchoHost(to)] = route{echo.Addr().String(), roundTrips[index] / 2}
		}
	}
	for site := range c.members {
		go serveProxy(c.listeners[3+3*site], routes[site])
	}
	return nil
}

func (c *etcdCluster) startMember(site int) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	var peers []string
	for other, node := range c.GetNodes() {
		peers = append(peers, node.Name+"=https://"+c.getPeerEndpoint(other))
	}
	m, name := &c.members[site], c.GetNodes()[site].Name
	command := exec.Command(binary, "--name="+name, "--data-dir="+c.getPath(name), "--initial-cluster="+strings.Join(peers, ","),
		"--listen-peer-urls=https://"+m.peerAddress, "--initial-advertise-peer-urls=https://"+c.getPeerEndpoint(site),
		"--listen-client-urls=https://"+m.clientAddress, "--advertise-client-urls=https://"+m.clientAddress,
		// With HTTP on another socket, gRPC is served natively, which is faster.
		"--listen-client-http-urls=http://127.0.0.1:0", "--enable-grpc-gateway=false",
		"--quota-backend-bytes=8589934592", fmt.Sprint("--max-txn-ops=", object.MaxOperationCount), fmt.Sprint("--max-request-bytes=", maxRequestBytes), "--log-level=error")
	for _, prefix := range []string{"--", "--peer-"} {
		command.Args = append(command.Args, prefix+"client-cert-auth", prefix+"cert-file="+c.getPath("member.pem"),
			prefix+"key-file="+c.getPath("member.pem"), prefix+"trusted-ca-file="+c.getPath("ca.pem"))
	}
	command.Env = append(os.Environ(), memberVariable+"=1", "GOGC=400", "HTTPS_PROXY=http://"+m.proxyAddress, "NO_PROXY=", "no_proxy=")
	log, err := os.OpenFile(c.getPath(name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stderr = log
	if err := command.Start(); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m.command = command
	return nil
}

func (c *etcdCluster) killMember(site int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if command := c.members[site].command; command != nil {
		_ = command.Process.Kill()
		_ = command.Wait() // It reports the signal.
		c.killedCPUSeconds += (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds()
		c.members[site].command = nil
	}
}

func (c *etcdCluster) close() {
	for site := range c.members {
		c.killMember(site)
	}
	for _, listener := range c.listeners {
		_ = listener.Close()
	}
	_ = os.RemoveAll(c.directory)
}

func (c *etcdCluster) newClient(site int) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{
		Endpoints: []string{"https://" + c.members[site].clientAddress}, TLS: c.tlsConfig, Logger: zap.NewNop(), MaxCallSendMsgSize: maxRequestBytes,
	})
}

// waitUntilServing returns the member's status once it answers a linearizable read.
func (c *etcdCluster) waitUntilServing(ctx context.Context, client *clientv3.Client, site int) (*clientv3.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		_, err := client.Get(ctx, "ready")
		if err == nil {
			return client.Status(ctx, client.Endpoints()[0])
		}
		if ctx.Err() != nil {
			log, _ := os.ReadFile(c.getPath(c.GetNodes()[site].Name + ".log"))
			return nil, fmt.Errorf("wait for site %d: %w; its log has: %.2000s", site, err, log)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// moveLeaderToFirstSite picks the site with the shortest default round trips.
func (c *etcdCluster) moveLeaderToFirstSite(ctx context.Context) error {
	var firstID uint64
	for site := range c.members {
		client, err := c.newClient(site)
		if err != nil {
			return err
		}
		status, err := c.waitUntilServing(ctx, client, site)
		if err == nil && site == 0 {
			firstID = status.Header.MemberId
		} else if err == nil && status.Leader == status.Header.MemberId {
			_, err = client.MoveLeader(ctx, firstID)
		}
		if err := errors.Join(err, client.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (c *etcdCluster) connect(_ string, site int) (driver.Site, error) {
	client, err := c.newClient(site)
	store := &etcdStore{client: client, hasKeyPerSeat: c.hasKeyPerSeat}
	return driver.Site{Load: store, Isolated: store, Setup: store, Close: func() {
		if client != nil {
			_ = client.Close()
		}
	}}, err
}

func (c *etcdCluster) GetName() string { return "etcd " + version.Version }

func (c *etcdCluster) GetNodes() (nodes []cluster.Node) {
	for site := range cluster.SiteCount {
		nodes = append(nodes, cluster.Node{Name: fmt.Sprintf("s%dn0", site), Site: site, Metadata: true})
	}
	return nodes
}

func (c *etcdCluster) Settle(context.Context) ([]string, error) { return nil, nil }

func (c *etcdCluster) InjectFault(_ context.Context, action, targetName string) (fault bench.Fault, err error) {
	var site int
	if _, err := fmt.Sscanf(targetName, "site:%d", &site); err != nil || action != "kill" && action != "pause" || c.members[site].command == nil {
		return fault, fmt.Errorf("etcd takes only kill and pause of a running site: %w", object.ErrInvalid)
	}
	fault.Nodes = []string{c.GetNodes()[site].Name}
	fault.WaitUntilServing = func(ctx context.Context) error {
		client, err := c.newClient(site)
		if err != nil {
			return err
		}
		defer client.Close()
		_, err = c.waitUntilServing(ctx, client, site)
		return err
	}
	if action == "kill" {
		c.killMember(site)
		fault.Undo = func(context.Context) error { return c.startMember(site) }
		return fault, nil
	}
	process := c.members[site].command.Process
	fault.Undo = func(context.Context) error { return process.Signal(syscall.SIGCONT) }
	return fault, process.Signal(syscall.SIGSTOP)
}

func (c *etcdCluster) GetUsage(context.Context) (bench.Usage, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	usage := bench.Usage{CPUSeconds: c.killedCPUSeconds}
	for _, m := range c.members {
		if m.command != nil {
			seconds, err := target.GetProcessCPUSeconds(m.command.Process.Pid)
			if err != nil {
				return usage, err
			}
			usage.CPUSeconds += seconds
		}
	}
	return usage, nil
}

func (c *etcdCluster) MeasureRoundTrips(context.Context) (roundTrips [3]time.Duration) {
	for index, pair := range sitePairs {
		roundTrips[index], _ = measureRoundTrip(c.members[pair[0]].proxyAddress, getEchoHost(pair[1]))
	}
	return roundTrips
}
