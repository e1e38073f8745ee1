package bench

import (
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"slices"
	"sync"
	"testing"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/bench/load"
	"tierstore.example/tierstore/internal/dev/workload"
)

func startGenerators(t *testing.T, connect load.Connect, roles ...load.Role) (links []*Link) {
	for _, role := range roles {
		near, far := net.Pipe()
		var server sync.WaitGroup
		server.Go(func() { ServeGenerator(t.Context(), far, role, connect, t.Logf) })
		link := &Link{client: rpc.NewClient(near), wait: server.Wait}
		t.Cleanup(link.Close)
		links = append(links, link)
	}
	return links
}

func TestGeneratorsOfTwoSitesShareTheLoadByWeight(t *testing.T) {
	target := startTarget(t)
	var interfaces sync.Map
	connect := func(interfaceName string, site int) (driver.Site, error) {
		interfaces.Store(interfaceName, site)
		return target.connect(interfaceName, site)
	}
	links := startGenerators(t, connect, load.Role{Site: 0, Weight: 7}, load.Role{Site: 2, Weight: 4},
		load.Role{Site: 2, Weight: 1, Interface: workload.InterfaceMount})
	var loggedCount int
	logProgress := func(format string, arguments ...any) {
		_, _ = fmt.Sscanf(fmt.Sprintf(format, arguments...), "1 s: %d succeeded", &loggedCount)
	}
	options := Options{WorkloadText: []byte(testWorkload), LogsEverySecond: true, LogProgress: logProgress}
	result, err := Run(t.Context(), target, links, options)
	if err != nil {
		t.Fatal(err)
	}
	if result.Violations != 0 || result.Succeeded != 1500 || result.Sites[1].Offered != 0 {
		t.Errorf("counts = %v, site 1 = %v, violations = %v, expected 1500 successes and none in site 1",
			result.Counts, result.Sites[1].Counts, result.ViolationExamples)
	}
	if !slices.Equal(result.Check.AuditedSites, []int{0, 2}) {
		t.Errorf("audited sites = %v, expected 0 and 2", result.Check.AuditedSites)
	}
	mountSite, _ := interfaces.Load(workload.InterfaceMount)
	if count := result.OwnInterface.Offered; mountSite != 2 || count < 120 || count > 180 {
		t.Errorf("%d operations used the mount of site %v, expected about 150 in site 2", count, mountSite)
	}
	if loggedCount == 0 {
		t.Error("no progress line counts the operations of the first second")
	}
}

func TestGeneratorsMustCoverTwoSites(t *testing.T) {
	target := startTarget(t)
	for _, otherSite := range []int{0, load.AllSites} {
		links := startGenerators(t, target.connect, load.Role{Weight: 1}, load.Role{Site: otherSite, Weight: 1})
		_, err := Run(t.Context(), target, links, Options{WorkloadText: []byte(testWorkload)})
		if !errors.Is(err, object.ErrInvalid) {
			t.Errorf("generators of sites 0 and %d: error = %v, expected ErrInvalid", otherSite, err)
		}
	}
}
