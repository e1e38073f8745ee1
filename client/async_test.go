package client_test

import (
	"testing"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/client/clienttest"
)

func TestTryReadManyMakesOneAttempt(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	store := cluster.NewClient(t, 0)
	version, err := store.PutBytes(t.Context(), "present", []byte("content"))
	if err != nil {
		t.Fatal(err)
	}
	type result struct {
		objects []client.Object
		err     error
	}
	results := make(chan result, 1)
	done := func(objects []client.Object, err error) { results <- result{objects, err} }
	if store.TryReadMany([]client.ReadRequest{{Key: "present", Length: client.ToEnd}}, done) {
		t.Error("TryReadMany accepted a read whose content it may have to fetch")
	}
	requests := []client.ReadRequest{{Key: "absent"}, {Key: "present", Length: 100, IsOptional: true}}
	if !store.TryReadMany(requests, done) {
		t.Fatal("TryReadMany refused with an idle node")
	}
	if actual := <-results; actual.err != nil || actual.objects[0].Exists() || actual.objects[1].Version != version {
		t.Errorf("TryReadMany = %+v, expected an absent key and version %d", actual, version)
	}
	cluster.SetPaused(0, true)
	defer cluster.SetPaused(0, false)
	if store.TryReadMany(requests, done) {
		if actual := <-results; actual.err == nil {
			t.Errorf("TryReadMany on a paused node = %+v, expected an error", actual)
		}
	}
}
