package service

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/router"
)

func TestIdleLogAdvancesWhileThereIsAWindow(t *testing.T) {
	c := startServices(t)
	for id, service := range c.services {
		t.Cleanup(router.New(router.Config{Self: id, Initial: c.networks.Map, Network: c.networks.GetNetwork(id), GetReplica: service.GetReplica}).Close)
	}
	coordinator := c.services[1].GetReplica()
	var version object.Timestamp
	c.waitUntil("the window is set", func() bool {
		window := object.Policy{Kind: object.PolicyWindow, Duration: time.Hour}.NewMutation(object.Put, "window")
		results := make(chan object.Outcome, 1)
		coordinator.Submit(&object.Transaction{
			ID: object.NewTransactionID(), Deadline: coordinator.GetLogTime().Add(2 * time.Second), Mutations: []object.Mutation{window},
		}, func(outcome object.Outcome, _ error) { results <- outcome })
		version = (<-results).Version
		return version != 0
	})
	c.waitUntil("the log has a later batch", func() bool {
		for _, service := range c.services {
			if e, _, err := service.GetReplica().GetExecutor(cluster.AllSlots); err == nil && e.GetApplied() > version.Add(3*time.Second) {
				return true
			}
		}
		return false
	})
}
