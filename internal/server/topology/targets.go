package topology

import (
	"net"
	"strconv"

	"tierstore.example/tierstore/internal/base/yamlfile"
)

const targetsFileName = "prometheus-targets.yaml"

// httpPortOffset is the distance from a node's port to its HTTPS port.
const httpPortOffset = 1

// targetGroup is an entry of a file that Prometheus reads through file_sd_configs.
type targetGroup struct {
	Targets []string `yaml:"targets"`
}

// writeMonitoringTargets lists the HTTPS address of every node for Prometheus.
func (d *Deployment) writeMonitoringTargets() error {
	var group targetGroup
	for _, node := range d.GetNodes() {
		host, portText, err := net.SplitHostPort(node.Address)
		if err != nil {
			return err
		}
		port, err := strconv.Atoi(portText)
		if err != nil {
			return err
		}
		group.Targets = append(group.Targets, formatAddress(host, port+httpPortOffset))
	}
	return yamlfile.Save(d.getPath(targetsFileName), []targetGroup{group})
}
