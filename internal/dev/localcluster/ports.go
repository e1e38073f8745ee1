package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// A port is unbound while its node starts or is down, so a cluster reserves it with a lock on the
// byte of the null device at that offset. Every user can open that file, and the lock leaves nothing
// behind. Each process of the cluster has the lock as its standard input, so it lasts while any runs.

// portsPerNode covers the two ports of a topology node and one for a gateway.
const portsPerNode = 3

// assignPorts gives new nodes a block of free ports below the ephemeral range,
// so that no outgoing connection takes the port of a stopped node.
func (c *Cluster) assignPorts() error {
	// Linux starts the range at 32768 by default, and some hosts at 16384.
	const lowestPort, highestPort = 10000, 16384
	addedCount := c.Options.NodesPerSite - len(c.ports[0])
	portCount := addedCount * cluster.SiteCount * portsPerNode
	if portCount == 0 {
		return nil
	}
	for range 1000 {
		port := lowestPort + rand.IntN(highestPort-lowestPort-portCount)
		if !c.reservePorts(port, portCount) {
			continue
		}
		for site := range c.ports {
			for range addedCount {
				c.ports[site] = append(c.ports[site], port)
				port += portsPerNode
			}
		}
		return nil
	}
	return fmt.Errorf("found no %d consecutive free ports between %d and %d: %w", portCount, lowestPort, highestPort, object.ErrUnavailable)
}

func lockPorts(file *os.File, command int, lockType int16, firstPort, portCount int) error {
	return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: lockType, Start: int64(firstPort), Len: int64(portCount)})
}

// reservePorts reports whether the ports were neither reserved nor bound, and then keeps a shared lock on them.
func (c *Cluster) reservePorts(firstPort, portCount int) bool {
	// Nothing locks the ports of a cluster that is down.
	isOverlapping := func(assigned int) bool { return assigned < firstPort+portCount && firstPort < assigned+portsPerNode }
	if slices.ContainsFunc(slices.Concat(c.ports[:]...), isOverlapping) {
		return false
	}
	file, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	if lockPorts(file, unix.F_OFD_SETLK, unix.F_WRLCK, firstPort, portCount) != nil || !arePortsFree(firstPort, portCount) ||
		lockPorts(file, unix.F_OFD_SETLK, unix.F_RDLCK, firstPort, portCount) != nil {
		file.Close()
		return false
	}
	c.portLocks = append(c.portLocks, file)
	return true
}

// lockAssignedPorts returns the null device with a shared lock on the ports of every node.
func (c *Cluster) lockAssignedPorts() (*os.File, error) {
	file, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	for _, firstPort := range slices.Concat(c.ports[:]...) {
		if err := lockPorts(file, unix.F_OFD_SETLKW, unix.F_RDLCK, firstPort, portsPerNode); err != nil {
			file.Close()
			return nil, fmt.Errorf("reserve port %d: %w", firstPort, err)
		}
	}
	return file, nil
}

func arePortsFree(firstPort, portCount int) bool {
	for port := firstPort; port < firstPort+portCount; port++ {
		listener, err := net.Listen("tcp", net.JoinHostPort(loopbackHost, strconv.Itoa(port)))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}
