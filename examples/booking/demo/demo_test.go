package main

import (
	"testing"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

func TestEachSeatIsSoldOnceThroughSiteLoss(t *testing.T) {
	for name, usesMount := range map[string]bool{"mount": true, "client": false} {
		t.Run(name, func(t *testing.T) {
			cluster := localclustertest.Start(t, localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips, Mount: usesMount})
			if err := runDemo(t.Context(), cluster, 150, t.Output()); err != nil {
				t.Fatal(err)
			}
		})
	}
}
