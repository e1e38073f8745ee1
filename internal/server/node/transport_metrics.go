package node

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func registerTransportMetrics(registerer prometheus.Registerer, network *transport.Network, localSite int) {
	for site := range cluster.SiteCount + 1 {
		labels := prometheus.Labels{"to": "local"}
		switch {
		case site == cluster.SiteCount:
			labels["to"] = "client"
		case site != localSite:
			labels["to"] = "site" + strconv.Itoa(site)
		}
		registerer.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "tierstore_transport_sent_bytes_total", Help: "Frame bytes sent, by destination.", ConstLabels: labels,
		}, func() float64 {
			byteCount, _ := network.GetSentCounts(site)
			return float64(byteCount)
		}))
		registerer.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "tierstore_transport_writes_total", Help: "Socket writes, by destination.", ConstLabels: labels,
		}, func() float64 {
			_, writeCount := network.GetSentCounts(site)
			return float64(writeCount)
		}))
	}
	registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierstore_transport_queue_delay_seconds", Help: "Time by which congestion lengthens the round trips of reads on slow links.",
	}, func() float64 { return transport.GetQueueDelay().Seconds() }))
	registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierstore_transport_accepted_connections", Help: "Open connections that nodes and clients have dialled.",
	}, func() float64 { return float64(network.GetAcceptedCount()) }))
	registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierstore_transport_relayed_connections", Help: "Connections that this node relays between the other two sites.",
	}, func() float64 { return float64(network.GetForwardedCount()) }))
}
