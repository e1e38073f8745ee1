package faulttest

import (
	"flag"
	"net"
	"strings"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3"
)

var (
	configFlag   = flag.String("config", "", "administrator's client configuration of the empty cluster for TestDeployedCluster")
	mountsFlag   = flag.String("mounts", "", "comma-separated mount points of that cluster, each near the nodes that it uses")
	s3PortFlag   = flag.String("s3-port", "", "port on which its nodes serve S3 over HTTP")
	durationFlag = flag.Duration("duration", time.Minute, "time for which TestDeployedCluster offers load")
)

// TestDeployedCluster checks a cluster on other machines while something else
// injects faults, such as power loss. Every fault must end within -duration.
func TestDeployedCluster(t *testing.T) {
	if *configFlag == "" {
		t.Skip("needs -config")
	}
	config, err := clientcore.LoadConfig(*configFlag)
	if err != nil {
		t.Fatal(err)
	}
	store, err := clientcore.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	e := endpoints{configPath: *configFlag, mountPaths: strings.FieldsFunc(*mountsFlag, func(r rune) bool { return r == ',' }), s3URLs: map[string]string{}}
	e.s3AccessKey, err = s3.CreateAccessKey(t.Context(), store, bucketName, clientcore.Access{})
	if err != nil {
		t.Fatal(err)
	}
	hasEndpoint := map[int]bool{}
	for _, node := range config.Nodes {
		if host, _, _ := net.SplitHostPort(node.Address); *s3PortFlag != "" && !hasEndpoint[node.Site] {
			e.s3URLs[node.Name], hasEndpoint[node.Site] = "http://"+net.JoinHostPort(host, *s3PortFlag), true
		}
	}
	o := newObserver(t, e)
	o.startOpenLoop()
	o.expectedErrors = append(o.expectedErrors, errClockSkew)
	o.offerTrees(probeInterval)
	time.Sleep(*durationFlag)
	o.waitForProgress(append(o.pinned, o.failover...)...)
	o.auditSessions(o.pinned)
}
