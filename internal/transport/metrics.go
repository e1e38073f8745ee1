package transport

import (
	"strconv"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"tierstore.example/tierstore/internal/cluster"
)

type trafficCounters struct {
	byteCount, writeCount atomic.Uint64
}

func (t *trafficCounters) recordWrite(byteCount int) {
	t.byteCount.Add(uint64(byteCount))
	t.writeCount.Add(1)
}

func (n *Network) registerMetrics(registerer prometheus.Registerer) {
	for site := range n.sentCounters {
		labels := prometheus.Labels{"to": "local"}
		switch {
		case site == cluster.SiteCount:
			labels["to"] = "client"
		case site != n.self.Site:
			labels["to"] = "site" + strconv.Itoa(site)
		}
		counters := &n.sentCounters[site]
		registerer.MustRegister(
			prometheus.NewCounterFunc(prometheus.CounterOpts{
				Name: "tierstore_transport_sent_bytes_total", Help: "Frame bytes sent, by destination.", ConstLabels: labels,
			}, func() float64 { return float64(counters.byteCount.Load()) }),
			prometheus.NewCounterFunc(prometheus.CounterOpts{
				Name: "tierstore_transport_writes_total", Help: "Socket writes, by destination.", ConstLabels: labels,
			}, func() float64 { return float64(counters.writeCount.Load()) }),
		)
	}
	registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierstore_transport_accepted_connections", Help: "Open connections that nodes and clients have dialled.",
	}, func() float64 {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return float64(len(n.accepted))
	}))
}
