package router

import (
	"slices"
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
	applyToKeys(t, r, pin, pin.Key)
	var policies *object.PolicySet
	waitUntil(t, "an executor has the pin", func() bool {
		return slices.ContainsFunc(services, func(service *metadata.Service) bool {
			partition, err := service.GetReplica().GetOpenExecutor(cluster.Partition{Count: 1})
			if err == nil {
				policies = partition.GetPolicies()
			}
			return err == nil && len(policies.GetPolicies(object.PolicyPin)) == 1
		})
	})

	logTime := r.GetLogTime().Add(10 * object.PinLifetime)
	for _, service := range services {
		service.GetReplica().ObserveLogTime(logTime)
	}
	waitUntil(t, "the pins are checked", func() bool { return r.deleteExpiredPins(t.Context(), policies) == nil })
	var record *object.Record
	waitUntil(t, "the pin is read", func() bool {
		var err error
		record, _, err = object.Lookup(t.Context(), r, pin.Key, 0)
		return err == nil
	})
	require.NotNil(t, record)
}
