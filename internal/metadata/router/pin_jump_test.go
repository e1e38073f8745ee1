package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	metadata "tierstore.example/tierstore/internal/metadata/service"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestPinOutlastsJumpOfLogTime(t *testing.T) {
	services, routers := startServices(t, metadata.Tuning{Partitions: 1})
	r, pin := routers[0], object.Policy{Kind: object.PolicyPin}.NewMutation(object.Put, "pin")
	for _, router := range routers {
		router.config.Network.(*transport.Network).RaiseClusterVersion(protocol.V6)
	}
	applyEverywhere(t, services, r, pin, pin.Key)
	partition, err := services[0].GetReplica().GetOpenExecutor(cluster.Partition{Count: 1})
	require.NoError(t, err)
	policies := partition.GetPolicies()
	require.Len(t, policies.GetPolicies(object.PolicyPin), 1)

	logTime := r.GetLogTime().Add(10 * object.PinLifetime)
	for _, service := range services {
		service.GetReplica().ObserveLogTime(logTime)
	}
	waitUntil(t, "the pins are checked", func() bool { return r.deleteExpiredPins(t.Context(), policies) == nil })
	var record *object.Record
	waitUntil(t, "the pin is read", func() bool {
		record, _, err = object.Lookup(t.Context(), r, pin.Key, 0)
		return err == nil
	})
	require.NotNil(t, record)
}
