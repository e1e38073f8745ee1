package bench

import (
	"sync/atomic"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/workload"
)

func TestClientsAreDividedAmongTheGeneratorsAndPassTheCheck(t *testing.T) {
	const clientCount = 7
	target := startTarget(t)
	var connectedCount atomic.Int64
	connect := func(interfaceName string, site int) (driver.Site, error) {
		stores, err := target.connect(interfaceName, site)
		connectClients := stores.ConnectClients
		stores.ConnectClients = func(count int) (driver.Store, error) {
			connectedCount.Add(int64(count))
			return connectClients(count)
		}
		return stores, err
	}
	links := []*Link{StartGenerator(connect), StartGenerator(connect)}
	for _, link := range links {
		defer link.Close()
	}
	result, err := Run(t.Context(), target, links, Options{WorkloadText: []byte(testWorkload), ClientCount: clientCount})
	require.NoError(t, err)
	require.Zero(t, result.Violations)
	require.Equal(t, result.Offered, result.Succeeded)
	require.EqualValues(t, workload.SiteCount*clientCount, connectedCount.Load())
}

func TestClientsOfAnotherInterfaceAreRefused(t *testing.T) {
	link := StartGenerator(func(string, int) (driver.Site, error) { return driver.Site{}, nil })
	defer link.Close()
	_, err := Run(t.Context(), startTarget(t), []*Link{link}, Options{WorkloadText: []byte(testWorkload), ClientCount: 2})
	require.ErrorContains(t, err, "--clients needs")
}

func TestClientCountOutOfRangeIsRefused(t *testing.T) {
	for _, value := range []string{"0", "-1", "20001"} {
		var workloadFlags WorkloadFlags
		flags := pflag.NewFlagSet("bench", pflag.ContinueOnError)
		workloadFlags.Register(flags)
		require.NoError(t, flags.Set("clients", value))
		_, _, err := workloadFlags.Load("unread.yaml")
		require.ErrorIs(t, err, object.ErrInvalid)
		require.ErrorContains(t, err, "--clients is "+value)
	}
}
